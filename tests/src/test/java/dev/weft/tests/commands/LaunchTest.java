package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The settings with which a process's JVM starts. */
class LaunchTest {
    @TempDir
    Path dir;

    @Test
    void everyLineOfTheOptionsCounts() throws Exception {
        String options = "\n-Da=1\n  -Db=2\t-Dc=*\r\n\r\n-Xmx200m\r\n-XshowSettings:properties\n";
        assertThat(weft(options, "--version")).contains(" a = 1\n", " b = 2\n", " c = *\n");
    }

    /** By default a JVM remembers an address for 30 s, and the lack of one for 10 s. */
    @Test
    void aNamesNewAddressIsSeenWithinALease() throws Exception {
        Path app = Programs.compile(dir.resolve("app"), "Lookup", """
                import java.net.*;
                import java.nio.file.*;

                public class Lookup {
                    public static void main(String[] args) throws Exception {
                        Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
                        Files.writeString(hosts, "127.0.0.2 moved gone");
                        System.out.println(find("moved") + find("late") + find("gone"));
                        Files.writeString(hosts, "127.0.0.3 moved late");
                        Thread.sleep(1_500);
                        System.out.println(find("moved") + find("late") + find("gone"));
                    }

                    static String find(String name) {
                        return new InetSocketAddress(name, 0).getAddress() + ";";
                    }
                }
                """);
        String hosts = "-Djdk.net.hosts.file=" + Files.createFile(dir.resolve("hosts"));
        String fresh = "moved/127.0.0.3;late/127.0.0.3;gone/127.0.0.2;";
        assertThat(weft(hosts, "run", "--single", "--app", app.toString(), "Lookup"))
                .contains(fresh);

        String java = System.getProperty("java.home") + "/bin/java";
        String agent = "-javaagent:" + Installation.current().app("weft-agent");
        try (Command embedded =
                Command.start(new ProcessBuilder(java, agent, hosts, "-cp", app.toString(), "Lookup"))) {
            assertThat(embedded.awaitSuccess()).contains(fresh);
        }
    }

    private static String weft(String options, String... args) throws InterruptedException {
        ProcessBuilder builder = Installation.current().command(Role.TOOL, List.of(), List.of(args));
        builder.environment().put("WEFT_OPTS", options);
        try (Command command = Command.start(builder)) {
            return command.awaitSuccess();
        }
    }
}
