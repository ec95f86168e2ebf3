package dev.weft.tests.harness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.local.Installation;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.AssertionFailedError;

/**
 * Before the first test, makes the installation that all of them use: the built one, with AssertJ among its libraries so
 * that the application can use it unwoven. The test JVMs of one Maven run share it.
 */
public final class TestInstallation implements BeforeAllCallback {
    private static boolean ready;

    @Override
    public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
        setUpOnce();
    }

    private static synchronized void setUpOnce() throws IOException, InterruptedException {
        if (ready) {
            return;
        }
        Path built = Installation.current().home();
        Path home = TestCluster.APP.resolveSibling("weft");
        System.setProperty("weft.home", home.toString());
        Path stamp = home.resolve(
                "made-for-" + System.getProperty("build.id", UUID.randomUUID().toString()));
        try (FileChannel lock = FileChannel.open(home.resolveSibling("weft.lock"), CREATE, WRITE);
                var _ = lock.lock()) {
            if (!Files.exists(stamp)) {
                make(built, home);
                Files.createFile(stamp);
            }
        }
        Lane.enter();
        ready = true;
    }

    private static void make(Path built, Path home) throws IOException, InterruptedException {
        Folders.delete(home);
        Folders.copy(built, home);
        for (Class<?> library : List.of(Assertions.class, AssertionFailedError.class)) {
            Path jar = TestCluster.locationOf(library);
            Files.copy(jar, home.resolve("lib").resolve(jar.getFileName()));
        }
        // Processes then start from the cache of classes, as a user's do. A few chosen tests would not repay making it.
        String chosen = System.getProperty("test");
        if (chosen == null || chosen.startsWith("!")) {
            Command.weft("prepare").awaitSuccess();
        }
    }
}
