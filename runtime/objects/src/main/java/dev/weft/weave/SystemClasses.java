package dev.weft.weave;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleReader;
import java.lang.module.ResolvedModule;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Where the JVM's own loaders find the application's classes, and which modules are the JDK's. */
public final class SystemClasses {
    private SystemClasses() {}

    /** The jars and folders of the application's modules, and then those of the class path. */
    static List<Path> entries() {
        Stream<URI> modules = ModuleLayer.boot().configuration().modules().stream()
                .sorted(Comparator.comparing(ResolvedModule::name))
                .flatMap(module -> module.reference().location().stream())
                .filter(location -> "file".equals(location.getScheme()));
        return Stream.concat(modules.map(Path::of), classPath())
                .map(entry -> entry.toAbsolutePath().normalize())
                .filter(Files::exists)
                .toList();
    }

    /** An empty entry is the working folder. It is left out, since it is mostly a slip, and may be the whole disk. */
    private static Stream<Path> classPath() {
        return Stream.of(System.getProperty("java.class.path", "").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(Path::of);
    }

    /** An empty class path counts as one empty entry. */
    static boolean hasEmptyEntry() {
        return List.of(System.getProperty("java.class.path", "").split(File.pathSeparator, -1))
                .contains("");
    }

    /** The classes of the application's modules, with those of patches and of a runtime image, which no entry has. */
    static List<String> inModules() {
        return applicationModules().stream()
                .map(module -> ModuleLayer.boot()
                        .configuration()
                        .findModule(module.getName())
                        .orElseThrow())
                .flatMap(module -> filesOf(module).stream())
                .filter(file -> file.endsWith(".class"))
                .map(file -> file.substring(0, file.lastIndexOf('.')))
                .toList();
    }

    private static List<String> filesOf(ResolvedModule module) {
        try (ModuleReader reader = module.reference().open();
                Stream<String> files = reader.list()) {
            return files.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether this is the loader of a program that was started from its source file. */
    static boolean isSourceLauncher(ClassLoader loader) {
        return "jdk.compiler".equals(loader.getClass().getModule().getName());
    }

    public static List<Module> applicationModules() {
        return ModuleLayer.boot().modules().stream()
                .filter(module -> !isJdk(module))
                .toList();
    }

    /** The agent may have added the module that has {@code Timestamp}, in a layer of its own. */
    static Stream<Module> jdkModules() {
        return Stream.of(ModuleLayer.boot(), Timestamp.class.getModule().getLayer())
                .flatMap(layer -> layer.modules().stream())
                .filter(SystemClasses::isJdk);
    }

    private static boolean isJdk(Module module) {
        return module.getName().startsWith("java.") || module.getName().startsWith("jdk.");
    }
}
