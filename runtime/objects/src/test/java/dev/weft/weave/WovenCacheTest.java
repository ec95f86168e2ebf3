package dev.weft.weave;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.hierarchy.WovenCache;
import dev.weft.weave.rewrite.CachingWeaver;
import dev.weft.weave.rewrite.Weaver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WovenCacheTest {
    @TempDir
    Path classes;

    @TempDir
    Path home;

    /** The class files that the last JVM's weaver has read. */
    private final List<String> read = new ArrayList<>();

    private Path folder() {
        return home.resolve("woven");
    }

    private void compile(String others) throws Exception {
        Path source = Files.writeString(
                home.resolve("App.java"), "class User { void set(Base base) { base.n = 1; } } " + others);
        String api = Path.of(Weft.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI())
                .toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-cp", api, "-d", classes.toString(), source.toString()))
                .isZero();
    }

    /** Weaves the classes in turn as a new JVM would, without a scan, and returns the last. */
    private byte[] weave(boolean cached, String... names) {
        return Stream.of(names).map(start(cached)).toList().getLast();
    }

    /** Returns how a JVM that starts now weaves a class. */
    private Function<String, byte[]> start(boolean cached) {
        ClassPath classPath = new ClassPath(List.of(classes));
        WovenCache cache = WovenCache.maybeOpen(folder(), List.of(classes), classPath);
        read.clear();
        Hierarchy hierarchy = new Hierarchy(
                name -> read.add(name) ? cache.checked(name, classPath.read(name)) : null,
                getClass().getClassLoader(),
                new Ancestors(),
                false);
        Weaver weaver = new Weaver(hierarchy);
        CachingWeaver caching = new CachingWeaver(weaver, hierarchy, cache, "test");
        return name -> cached ? caching.weave(name, classPath.read(name)) : weaver.weave(classPath.read(name));
    }

    @Test
    void aSecondStartWeavesNothing() throws Exception {
        compile("class Base { int n; }");
        byte[] first = weave(true, "User");
        assertThat(read).contains("Base");
        assertThat(weave(true, "User")).isEqualTo(first);
        assertThat(read).isEmpty();
    }

    @Test
    void anEditOfAnotherClassIsNoticed() throws Exception {
        compile("class Base { int n; }");
        byte[] first = weave(true, "User");
        compile("class Base { volatile int n; }");
        assertThat(weave(true, "User")).isNotEqualTo(first).isEqualTo(weave(false, "User"));
    }

    @Test
    void anEditWhileAJvmRunsIsForgottenOnceItIsUndone() throws Exception {
        compile("class Base { volatile int n; }");
        Function<String, byte[]> running = start(true);
        compile("class Base { int n; }");
        byte[] meanwhile = running.apply("User");
        compile("class Base { volatile int n; }");
        assertThat(weave(true, "User")).isNotEqualTo(meanwhile).isEqualTo(weave(false, "User"));
    }

    @Test
    void aBuildThatStoodInWhileAJvmRanIsForgotten() throws Exception {
        Path build = home.resolve("build");
        classes = build.resolve("classes");
        compile("class Base { volatile int n; }");
        Function<String, byte[]> running = start(true);
        Files.move(build, home.resolve("first"));
        compile("class Base { int n; }");
        byte[] meanwhile = running.apply("User");
        Files.move(build, home.resolve("second"));
        Files.move(home.resolve("first"), build);
        assertThat(weave(true, "User")).isNotEqualTo(meanwhile).isEqualTo(weave(false, "User"));
    }

    @Test
    void anAncestorThatTheFirstStartDidNotMeetIsNoticed() throws Exception {
        compile("class Base { int n; } @dev.weft.Shared class Dock extends Base {}");
        byte[] first = weave(true, "User");
        assertThat(weave(true, "Dock", "User")).isNotEqualTo(first).isEqualTo(weave(false, "Dock", "User"));
    }

    @Test
    void aDamagedFileIsBegunAgain() throws Exception {
        compile("class Base { int n; }");
        byte[] first = weave(true, "User");
        Path file = folder().toFile().listFiles()[0].toPath();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 20]++;
        Files.write(file, bytes);
        assertThat(weave(true, "User")).isEqualTo(first);
        assertThat(weave(true, "User")).isEqualTo(first);
        assertThat(read).isEmpty();
    }

    @Test
    void aFolderThatOthersMayWriteIsNotUsed() throws Exception {
        Files.setPosixFilePermissions(Files.createDirectory(folder()), PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThat(WovenCache.maybeOpen(folder(), List.of(classes), new ClassPath(List.of(classes))))
                .isNull();
    }

    @Test
    void aClassFromAnUnknownPlaceTurnsTheCacheOff() throws Exception {
        compile("class Base { int n; }");
        ClassPath classPath = new ClassPath(List.of(classes));
        WovenCache first = WovenCache.maybeOpen(folder(), List.of(classes), classPath);
        first.checked("Elsewhere", new byte[] {1});
        first.put("result", new byte[] {2});
        assertThat(WovenCache.maybeOpen(folder(), List.of(classes), classPath).get("result"))
                .isNull();
    }

    @Test
    void aManifestsPathsBeginAtTheRealJar() throws Exception {
        compile("class Base { int n; }");
        Path release = Files.createDirectories(home.resolve("release/lib")).getParent();
        Files.move(classes.resolve("Base.class"), release.resolve("lib/Base.class"));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Class-Path", "lib/");
        new JarOutputStream(Files.newOutputStream(release.resolve("app.jar")), manifest).close();
        Path link = Files.createSymbolicLink(home.resolve("app.jar"), release.resolve("app.jar"));
        assertThat(new ClassPath(List.of(link)).names()).containsExactly("Base");
    }
}
