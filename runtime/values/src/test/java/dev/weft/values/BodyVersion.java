package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;

/** A class {@code Body} with the given members, compiled into a class loader of its own. */
class BodyVersion {
    final Codecs codecs;
    final Class<?> type;

    BodyVersion(Path folder, String members) throws Exception {
        Path dir = Files.createTempDirectory(folder, "v");
        Path source = Files.writeString(
                dir.resolve("Body.java"),
                "import java.util.*; import java.util.function.*; import java.util.concurrent.locks.*;"
                        + " public class Body { interface Op extends IntSupplier, java.io.Serializable {} "
                        + members + " }");
        assertThat(javax.tools.ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                System.getProperty("java.class.path"),
                                source.toString()))
                .isZero();
        ClassLoader loader = new java.net.URLClassLoader(
                new java.net.URL[] {dir.toUri().toURL()}, getClass().getClassLoader());
        codecs = new Codecs(loader);
        type = loader.loadClass("Body");
    }

    byte[] fresh() throws Exception {
        return codecs.codec.save(type.getConstructor().newInstance());
    }

    Object load(byte[] state) {
        return codecs.load(type, state);
    }

    byte[] resave(byte[] state) {
        return codecs.codec.save(load(state));
    }
}
