package dev.weft.warmup;

import dev.weft.config.RuntimeModules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/**
 * Initialises the protocols' classes before a member serves, those that only a fault needs among them.
 *
 * <p>Code that is compiled while a class that it names is uninitialised is thrown away when it first gets there. That
 * would otherwise happen at the first crash, when the survivors have least to spare.
 */
final class ProtocolClasses {
    private static final Pattern NAMES = Pattern.compile(
            "dev/weft/(thread|replication|store|placement|membership|link|model|objects/barrier)/[^-]*\\.class"
                    + "|dev/weft/values/identity/ObjectHeaders\\.class");

    private ProtocolClasses() {}

    /** It needs Weft's own jars, and is cheap only with the cache of classes, so an option asks for it. */
    static void initialiseIfWanted() {
        if (!Boolean.getBoolean("weft.initialiseProtocols")) {
            return;
        }
        try {
            for (Path module : RuntimeModules.paths()) {
                for (String file : files(module)) {
                    Class.forName(file.substring(0, file.lastIndexOf('.')).replace('/', '.'));
                }
            }
        } catch (IOException | ClassNotFoundException e) {
            throw new IllegalStateException("cannot read Weft's own classes", e);
        }
    }

    private static List<String> files(Path module) throws IOException {
        try (JarFile jar = new JarFile(module.toFile())) {
            return jar.stream()
                    .map(JarEntry::getName)
                    .filter(NAMES.asMatchPredicate())
                    .toList();
        }
    }
}
