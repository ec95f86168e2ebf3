package dev.weft.config;

import java.net.URI;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.List;
import java.util.Objects;

/** Finds the jars, or the folders of classes, that the runtime's modules were loaded from. */
public final class RuntimeModules {
    /** Each module has this resource, which lists what the modules above it may use. */
    public static final String EXPORTS = "META-INF/weft/exports";

    private static final ClassLoader LOADER = Objects.requireNonNull(RuntimeModules.class.getClassLoader());

    /** A resource's URL is {@code FOLDER/NAME} or {@code jar:JAR!/NAME}; a class's source is {@code FOLDER/} or {@code JAR}. */
    private static final List<String> SOURCES = LOADER.resources(EXPORTS)
            .map(resource -> resource.toString().replaceAll("^jar:|(!/)?" + EXPORTS + "$", ""))
            .toList();

    private RuntimeModules() {}

    public static List<Path> paths() {
        return SOURCES.stream().map(source -> Path.of(URI.create(source))).toList();
    }

    public static boolean contains(Class<?> type) {
        CodeSource source = type.getProtectionDomain().getCodeSource();
        return type.getProtectionDomain() == RuntimeModules.class.getProtectionDomain()
                || (type.getClassLoader() == LOADER
                        && source != null
                        && SOURCES.contains(String.valueOf(source.getLocation())));
    }
}
