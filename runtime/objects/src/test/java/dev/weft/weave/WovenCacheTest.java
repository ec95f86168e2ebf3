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
        ClassPath classPath = new ClassPath(List.of(classes));
        read.clear();
        Hierarchy hierarchy = new Hierarchy(
                name -> read.add(name) ? classPath.read(name) : null,
                getClass().getClassLoader(),
                new Ancestors(),
                false);
        Weaver weaver = new Weaver(hierarchy);
        CachingWeaver caching =
                new CachingWeaver(weaver, hierarchy, WovenCache.maybeOpen(folder(), List.of(classes)), "test");
        byte[] last = null;
        for (String name : names) {
            last = cached ? caching.weave(name, classPath.read(name)) : weaver.weave(classPath.read(name));
        }
        return last;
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
        assertThat(WovenCache.maybeOpen(folder(), List.of(classes))).isNull();
    }
}
