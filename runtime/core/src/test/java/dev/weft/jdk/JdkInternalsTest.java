package dev.weft.jdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkInternalsTest {
    @TempDir
    Path patches;

    @Test
    void thisJdkHasEveryName() {
        assertThatCode(JdkInternals::requireAll).doesNotThrowAnyException();
    }

    @Test
    void oneErrorNamesAllThatAChangedJdkLacksAndItsVersion() throws Exception {
        patch("java/util/concurrent/Phaser", withoutField("state"));
        patch(
                "java/util/SplittableRandom",
                withoutField("gamma")
                        .andThen(ClassTransform.endHandler(type -> type.withField("gamma", ConstantDescs.CD_int, 0))));
        patch(
                "sun/nio/ch/Poller",
                ClassTransform.dropping(part -> part instanceof MethodModel method
                        && method.methodName().equalsString("poll")));

        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--limit-modules=java.base",
                        "--patch-module=java.base=" + patches,
                        "--class-path=" + System.getProperty("java.class.path"),
                        Start.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
                .containsOnlyOnce(Runtime.version() + ") lacks")
                .contains(
                        "the class sun.instrument.InstrumentationImpl",
                        "the field long java.util.concurrent.Phaser.state",
                        "the field long java.util.SplittableRandom.gamma",
                        "the method sun.nio.ch.Poller.poll(");
        assertThat(jvm.waitFor()).isEqualTo(1);
    }

    static final class Start {
        void main() {
            JdkInternals.requireAll();
        }
    }

    private static ClassTransform withoutField(String name) {
        return ClassTransform.dropping(
                part -> part instanceof FieldModel field && field.fieldName().equalsString(name));
    }

    private void patch(String className, ClassTransform change) throws IOException {
        Path file = patches.resolve(className + ".class");
        Files.createDirectories(file.getParent());
        try (InputStream in = Object.class.getModule().getResourceAsStream(className + ".class")) {
            Files.write(file, ClassFile.of().transformClass(ClassFile.of().parse(in.readAllBytes()), change));
        }
    }
}
