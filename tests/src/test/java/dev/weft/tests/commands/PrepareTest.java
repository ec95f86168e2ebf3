package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cache of classes is used while it is right, and is never in the way. */
class PrepareTest {
    private static final String CACHED = "dev.weft.cli.Main source: shared objects file";
    private static final String FROM_JAR = "dev.weft.cli.Main source: file:";

    @TempDir
    Path temp;

    @Test
    void aCacheIsUsedOnlyWhileItSuits() throws IOException, InterruptedException {
        Installation weft = copy();
        assertThat(classLog(weft, Role.NODE)).contains(FROM_JAR);
        Path stray = Files.createDirectories(weft.home().resolve("cache/lost+found"));
        Path stale = Files.createDirectories(weft.home().resolve("cache/12345"));
        try (Command prepare = Command.start(weft.command(Role.TOOL, List.of(), List.of("prepare")))) {
            prepare.awaitSuccess(Duration.ofMinutes(5));
        }
        assertThat(stray).exists();
        assertThat(stale).doesNotExist();
        for (Role role : List.of(Role.NODE, Role.CLIENT, Role.CONTROLLER, Role.TOOL)) {
            assertThat(classLog(weft, role, "-Xmx1g")).as(role.toString()).contains(CACHED);
        }
        assertThat(flags(weft, Role.NODE)).containsPattern("AOTReplayTraining += false");
        assertThat(flags(weft, Role.CLIENT)).containsPattern("AOTReplayTraining += false");
        assertThat(flags(weft, Role.NODE, "-XX:TieredStopAtLevel=1")).containsPattern("AOTCompileEagerly += true");
        assertThat(flags(weft, Role.NODE, "-XX:-TieredCompilation")).containsPattern("AOTReplayTraining += false");
        assertThat(classLog(weft, Role.TOOL, "-Xshare:off")).contains(FROM_JAR);
        assertThat(classLog(weft, Role.TOOL, "-XX:-UseCompactObjectHeaders")).contains(FROM_JAR);

        Path damaged = find(weft, "controller.aot");
        Files.delete(damaged);
        Files.writeString(damaged, "not a cache");
        assertThat(classLog(weft, Role.CONTROLLER)).contains(FROM_JAR);

        try (FileSystem jar = FileSystems.newFileSystem(find(weft, "weft-cli-"))) {
            Files.writeString(jar.getPath("patched"), "");
        }
        assertThat(classLog(weft, Role.NODE, "-Xmx1g")).contains(FROM_JAR);
    }

    @Test
    void aClusterStartsThoughNoCacheCanBeMade() throws IOException, InterruptedException {
        Installation weft = copy();
        Files.writeString(weft.home().resolve("cache"), "in the way");
        try (Command demo = Command.start(weft.command(Role.TOOL, List.of(), List.of("demo")))) {
            assertThat(demo.awaitSuccess(Duration.ofMinutes(5))).contains("cannot prepare", "All answers are right");
        }
    }

    private Installation copy() throws IOException {
        Path home = Files.createDirectory(temp.resolve("my weft"));
        for (String part : List.of("bin", "lib", "conf", "apps")) {
            Folders.copy(Installation.current().home().resolve(part), home.resolve(part));
        }
        return new Installation(home);
    }

    private static Path find(Installation weft, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(weft.home())) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .findAny()
                    .orElseThrow();
        }
    }

    private static String flags(Installation weft, Role role, String... options)
            throws IOException, InterruptedException {
        List<String> all = Stream.concat(Stream.of("-XX:+PrintFlagsFinal"), Stream.of(options))
                .toList();
        try (Command version =
                Command.start(weft.command(role, all, List.of("--version")).redirectErrorStream(true))) {
            return version.awaitSuccess();
        }
    }

    /** Also requires that the process prints nothing about the cache. */
    private String classLog(Installation weft, Role role, String... options) throws IOException, InterruptedException {
        Path log = Files.createTempFile(temp, "classes", ".log");
        List<String> all = Stream.concat(Stream.of("-Xlog:class+load:" + log), Stream.of(options))
                .toList();
        try (Command version = Command.start(weft.command(role, all, List.of("--version")))) {
            assertThat(version.awaitSuccess().strip()).matches("weft \\S+");
        }
        return Files.readString(log);
    }
}
