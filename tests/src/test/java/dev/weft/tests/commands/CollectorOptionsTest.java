package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Installation;
import dev.weft.tests.harness.Command;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With the options of nodes and clients, the collector clears no weak reference to a live object. */
class CollectorOptionsTest {
    @Test
    void aMethodTypeStaysInternedThoughItsLoaderHasFinalizers() throws Exception {
        Path conf = Installation.current().home().resolve("conf");
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + conf.resolve("common.options"),
                "@" + conf.resolve("member.options"),
                "-Xmx256m",
                "-cp",
                Path.of(Probe.classes().toURI()).toString(),
                Probe.class.getName());
        try (Command probe = Command.start(java)) {
            assertThat(probe.awaitSuccess().strip()).isEqualTo("one method type");
        }
    }

    /** Keeps a loader at the end of a long chain, so that the collector comes to it through a finalizer first. */
    public static final class Probe {
        private static final int CHAIN = 1_000_000;
        private static final int COLLECTIONS = 5;

        private static Object[] chain = {};

        private Probe() {}

        static URL classes() {
            return Probe.class.getProtectionDomain().getCodeSource().getLocation();
        }

        public static void main(String[] args) throws ReflectiveOperationException {
            hideCaller();
            for (int i = 0; i < COLLECTIONS; i++) {
                caller().run();
                System.gc();
            }
            caller().run();
            System.out.println("one method type");
        }

        private static void hideCaller() throws ReflectiveOperationException {
            ClassLoader loader = new URLClassLoader(new URL[] {classes()}, null);
            chain = new Object[] {
                loader.loadClass(Caller.class.getName()).getConstructor().newInstance()
            };
            IntStream.range(0, CHAIN).forEach(_ -> chain = new Object[] {chain});
        }

        private static Runnable caller() {
            Object link = chain;
            while (link instanceof Object[] next) {
                link = next[0];
            }
            return (Runnable) link;
        }
    }

    /** Between its calls, only the call site holds the method type. */
    public static final class Caller implements Runnable {
        @Override
        public void run() {
            MethodHandle handle = MethodHandles.empty(MethodType.methodType(void.class, Caller.class, long.class));
            try {
                handle.invokeExact(this, 1L);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }

        @Override
        @SuppressWarnings({"removal", "Finalize"})
        protected void finalize() {
            // The JVM ignores an empty finalizer.
            System.out.println("finalized");
        }
    }
}
