package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.weft.local.Installation;
import dev.weft.tests.harness.Command;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** The options of a crowded member rely on a habit of the optimising compiler, which a later JDK may drop. */
class CrowdedOptionsTest {
    /** The compiler can do without a lambda's object only if it would not make that through a native call. */
    @Test
    void aLambdaThatStaysInItsMethodIsNotAllocated() throws Exception {
        Path conf = Installation.current().home().resolve("conf");
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + conf.resolve("common.options"),
                "@" + conf.resolve("member.options"),
                "@" + conf.resolve("compiler.options"),
                "@" + conf.resolve("crowded.options"),
                "-Xmx256m",
                "-Xbatch",
                "-cp",
                Path.of(Probe.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toURI())
                        .toString(),
                Probe.class.getName());
        try (Command probe = Command.start(java)) {
            assertThat(probe.awaitSuccess().strip()).isEqualTo("0 bytes a call");
        }
    }

    public static final class Probe {
        private static final int CALLS = 200_000;

        private Probe() {}

        public static void main(String[] args) {
            var _ = bytesForCalls();
            System.out.println(bytesForCalls() / CALLS + " bytes a call");
        }

        private static long bytesForCalls() {
            ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < CALLS; ) {
                i = next(i);
            }
            return threads.getCurrentThreadAllocatedBytes() - before;
        }

        private static int next(int number) {
            IntSupplier next = () -> number + 1;
            return next.getAsInt();
        }
    }
}
