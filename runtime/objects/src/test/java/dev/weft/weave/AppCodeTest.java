package dev.weft.weave;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.weave.hierarchy.ClassPath;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppCodeTest {
    @TempDir
    Path dir;

    private Path jar(String name, long time, String classPath, String className) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Class-Path", classPath);
        Path jar = dir.resolve(name);
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            JarEntry entry = new JarEntry(className.replace('.', '/') + ".class");
            entry.setTime(time);
            out.putNextEntry(entry);
            out.write(ClassFile.of().build(ClassDesc.of(className), _ -> {}));
        }
        return jar;
    }

    private static String digest(Path jar) {
        return AppCode.load(List.of(jar)).digest();
    }

    @Test
    void digestsOnlyTheClasses() throws IOException {
        assertThat(digest(jar("a.jar", 1_000_000_000_000L, "", "app.A")))
                .isEqualTo(digest(jar("b.jar", 1_500_000_000_000L, "", "app.A")))
                .isNotEqualTo(digest(jar("c.jar", 1_000_000_000_000L, "", "app.B")));
    }

    @Test
    void readsAManifestsPathsAsTheJdkDoes() throws IOException {
        jar("lib[1].jar", 0, "", "lib.B");
        Path app = jar("app.jar", 0, "lib\\x.jar 100%.jar x.jar?v=1 file://host/x.jar lib[1].jar", "app.A");
        assertThat(ClassPath.ofLoader(List.of(app)).names()).containsExactly("app/A", "lib/B");
    }

    @Test
    void prefersTheApplicationsLibrariesButNeverItsCopyOfWeft() throws Exception {
        jar("my lib.jar", 0, "api.jar", "org.slf4j.Logger");
        jar("api.jar", 0, "app.jar", "dev.weft.Weft");
        ClassLoader loader = AppCode.load(List.of(jar("app.jar", 0, "absent.jar my%20lib.jar", "app.A")))
                .loader();
        assertThat(loader.loadClass("org.slf4j.Logger").getClassLoader()).isSameAs(loader);
        assertThat(loader.loadClass("dev.weft.Weft")).isSameAs(Weft.class);
    }

    @Test
    void refusesAClassThatIsTooLargeToWeave() throws IOException {
        Files.write(
                dir.resolve("Large.class"),
                ClassFile.of()
                        .build(
                                ClassDesc.of("Large"),
                                type -> type.withMethodBody(
                                        "run", ConstantDescs.MTD_void, ClassFile.ACC_STATIC, code -> {
                                            for (int i = 0; i < 20_000; i++) {
                                                code.invokestatic(
                                                        ClassDesc.of("java.lang.System"), "gc", ConstantDescs.MTD_void);
                                            }
                                            code.return_();
                                        })));
        ClassLoader loader = AppCode.load(List.of(dir)).loader();
        assertThatThrownBy(() -> Class.forName("Large", true, loader))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Large", "split it");
    }

    @Test
    void aFolderStandsForItsJarsAlsoThroughALink() throws Exception {
        Path folder = Files.createDirectories(dir.resolve("app/lib")).getParent();
        jar("app/app.jar", 0, "../outside.jar", "app.A");
        jar("app/lib/lib.jar", 0, "", "lib.B");
        Path outside = jar("outside.jar", 0, "", "lib.C");
        for (Path entry : List.of(folder, Files.createSymbolicLink(dir.resolve("current"), folder))) {
            ClassLoader loader = AppCode.load(List.of(entry)).loader();
            for (String name : List.of("app.A", "lib.B", "lib.C")) {
                assertThat(loader.loadClass(name).getClassLoader()).isSameAs(loader);
            }
        }
        assertThat(ClassPath.ofApplication(List.of(folder)).parts()).containsExactly(folder, outside);
    }

    @Test
    void refusesAnApplicationWithNoClassThatCouldLoad() throws IOException {
        assertThatThrownBy(() -> digest(dir)).hasMessageContaining("there is no class in");
        Path boot = jar("boot.jar", 0, "", "BOOT-INF.classes.app.A");
        assertThatThrownBy(() -> digest(boot)).hasMessageContaining("Give the plain jar");
    }

    @Test
    void namesAMissingOrBrokenJar() throws IOException {
        assertThatThrownBy(() -> digest(dir.resolve("absent.jar")))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("absent.jar does not exist");
        Path text = Files.writeString(dir.resolve("text.jar"), "not a jar");
        assertThatThrownBy(() -> digest(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("text.jar is not a readable jar");
    }
}
