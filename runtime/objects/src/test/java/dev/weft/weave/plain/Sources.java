package dev.weft.weave.plain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.slf4j.Logger;

/** Makes small applications from source text. */
final class Sources {
    private Sources() {}

    static String sample(String name) throws IOException {
        try (InputStream in = Sources.class.getResourceAsStream("/plain/" + name + ".java.txt")) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Gives the folder of the classes. */
    static Path compile(Path dir, String name, String source) throws IOException {
        Path file = Files.writeString(dir.resolve(name + ".java"), source);
        Path classes = dir.resolve("classes");
        String classPath = System.getProperty("java.class.path");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-nowarn",
                                "-cp",
                                classPath,
                                "-d",
                                classes.toString(),
                                file.toString()))
                .as("javac's exit code")
                .isZero();
        return classes;
    }

    /** With SLF4J among its libraries. */
    static AppLoader load(Path classes) {
        try {
            Path logging = Path.of(Logger.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            return (AppLoader) AppCode.load(List.of(classes, logging)).loader();
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }
}
