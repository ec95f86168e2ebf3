package dev.weft.tests.harness;

import dev.weft.local.Installation;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.AssertionFailedError;

/**
 * Before the first test, makes the installation that all of them use: the built one, with AssertJ among its libraries so
 * that the application can use it unwoven.
 */
public final class TestInstallation implements BeforeAllCallback {
    private static boolean made;

    @Override
    public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
        makeOnce();
    }

    private static synchronized void makeOnce() throws IOException, InterruptedException {
        if (made) {
            return;
        }
        Path home = TestCluster.APP.resolveSibling("weft");
        Folders.delete(home);
        Folders.copy(Installation.current().home(), home);
        for (Class<?> library : List.of(Assertions.class, AssertionFailedError.class)) {
            Path jar = TestCluster.locationOf(library);
            Files.copy(jar, home.resolve("lib").resolve(jar.getFileName()));
        }
        System.setProperty("weft.home", home.toString());
        made = true;
        // Processes then start from the cache of classes, as a user's do. A few chosen tests would not repay making it.
        if (System.getProperty("test") == null) {
            Command.weft("prepare").awaitSuccess();
        }
    }
}
