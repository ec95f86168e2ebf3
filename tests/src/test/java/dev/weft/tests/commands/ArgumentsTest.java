package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.config.ClusterConfig;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that need no cluster. */
class ArgumentsTest {
    @TempDir
    Path dir;

    private static void assertRefused(String advice, Object... args) throws InterruptedException {
        Command command = Command.weft(args);
        assertThat(command.awaitExit()).isEqualTo(1);
        assertThat(command.output()).startsWith("weft: ").contains(advice).doesNotContain("\tat ");
    }

    @Test
    void mistakesAreNamedWithTheirFix() throws InterruptedException {
        Path app = TestCluster.APP;
        assertRefused("weft cluster up", "cluster", "status", "--dir", dir);
        assertRefused("missing.jar", "cluster", "up", "--dir", dir, "--nodes", 3, "--app", dir.resolve("missing.jar"));
        assertRefused("--nodes takes 1 to", "cluster", "up", "--dir", dir, "--nodes", 0, "--app", app);
        assertRefused("--single", "run", "--app", app, Note.class.getName());
        assertRefused("full name", "run", "--single", "--app", app, "Note");
        assertRefused("no main method", "run", "--single", "--app", app, "java.lang.String");
        assertRefused("3 or 5 controllers", "init", "--dir", dir, "--controllers", "127.0.0.1", "--nodes", 3);
        assertRefused("cannot use the host", "init", "--dir", dir, "--controllers", "a_1,b,c", "--nodes", 3);
        assertRefused("--rate", "bench", "plan");
        assertRefused("--objects", "bench", "peak", "--rate", 7700, "--objects", 1000);
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aPathThatTheLocaleCannotSpellIsRefusedAndNoOtherIsUsed() throws InterruptedException {
        for (String option : List.of("--dir=relative", "--dir=$PWD/absolute")) {
            ProcessBuilder init = Installation.current()
                    .command(Role.TOOL, List.of(), List.of("init", "--controllers=a,b,c", "--nodes=3"))
                    .directory(dir.toFile());
            String script =
                    "d=$(printf 'caf\\303\\251'); mkdir -p $d; cd $d; LC_ALL=C \"$@\" " + option + "; cd ..; rmdir $d";
            init.command().addAll(0, List.of("sh", "-c", script, "sh"));
            assertThat(Command.start(init).awaitSuccess()).contains("set LC_ALL");
            assertThat(dir).isEmptyDirectory();
        }
    }

    @Test
    void aKeyThatTheLocaleCannotSpellIsRefusedAndNoOtherIsLookedFor() throws InterruptedException {
        for (List<String> words : List.of(List.of("get"), List.of("locks", "--object"))) {
            ProcessBuilder look = Installation.current().command(Role.TOOL, List.of(), words);
            String script = "LC_ALL=C \"$@\" \"$(printf 'Depot[Z\\303\\274rich]')\" --dir=none";
            look.command().addAll(0, List.of("sh", "-c", script, "sh"));
            Command command = Command.start(look);
            assertThat(command.awaitExit()).isEqualTo(2);
            assertThat(command.output()).contains("set LC_ALL");
        }
    }

    @Test
    void aProgramIsNotRunWithAnArgumentThatTheLocaleCannotSpell() throws InterruptedException {
        ProcessBuilder run = Installation.current()
                .command(Role.TOOL, List.of(), List.of("run", "--single", "--app=" + dir, "Main"));
        run.command().addAll(0, List.of("sh", "-c", "LC_ALL=C \"$@\" \"$(printf 'M\\303\\274nster')\"", "sh"));
        Command command = Command.start(run);
        assertThat(command.awaitExit()).isEqualTo(2);
        assertThat(command.output()).contains("set LC_ALL");
    }

    @Test
    void rekeyKeepsTheClusterAndChangesEverySecret() throws Exception {
        Path fresh = dir.resolve("fresh");
        Command.weft("init", "--dir", dir, "--controllers", "a,b,c", "--nodes", 3)
                .awaitSuccess();
        Command.weft("rekey", "--dir", dir, "--out", fresh).awaitSuccess();

        assertThat(ClusterConfig.load(fresh))
                .usingRecursiveComparison()
                .ignoringFields("credentials")
                .isEqualTo(ClusterConfig.load(dir));
        for (String file : List.of("cluster.secret", "authority.pem", "member.key", "http.token", "dispatcher.token")) {
            assertThat(Files.mismatch(dir.resolve(file), fresh.resolve(file)))
                    .as(file)
                    .isNotNegative();
        }
    }

    @Test
    void aBusyPortIsNamed() throws Exception {
        Command.weft("init", "--dir", dir, "--controllers", "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3", "--nodes", 3)
                .awaitSuccess();
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            String listen = "127.0.0.1:" + taken.getLocalPort();
            assertRefused(
                    "is in use", "node", "--dir", dir, "--app", TestCluster.APP, "--name", "n", "--listen", listen);
        }
    }

    @Test
    void aConsoleRefusesAKeyThatOthersCanRead() throws Exception {
        Command.weft("init", "--dir", dir, "--controllers", "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3", "--nodes", 3)
                .awaitSuccess();
        Path key = Files.copy(dir.resolve("member.key"), dir.resolve("web.key"));
        Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
        assertRefused(
                "chmod 600 " + key,
                "console",
                "--dir",
                dir,
                "--listen",
                "127.0.0.1:0",
                "--cert",
                dir.resolve("member.pem"),
                "--key",
                key);
    }

    @Test
    void aProgramRunsAndEndsAsUnderJava() throws InterruptedException {
        assertThat(TestCluster.runSingle(Note.Echo.class, "--help", "--", "@file", "", "a b", "--dir")
                        .awaitSuccess())
                .isEqualTo("[--help, --, @file, , a b, --dir]");
        Command thrower = TestCluster.runSingle(Note.Echo.class);
        assertThat(thrower.awaitExit()).isEqualTo(1);
        assertThat(thrower.output())
                .contains("IllegalStateException: nothing to echo")
                .endsWith("[]");
    }

    @Test
    void classpathNamesTheApiJar() throws InterruptedException {
        Path jar = Path.of(Command.weft("classpath").awaitSuccess());
        assertThat(jar).isRegularFile();
        assertThat(jar.getFileName().toString()).startsWith("weft-api");
    }
}
