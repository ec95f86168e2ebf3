package dev.weft.tests.embedded;

import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.springframework.boot.loader.launch.JarLauncher;

/** Packs classes as Spring Boot does, so that its own class loader finds them nested in the jar. */
final class BootJar {
    private BootJar() {}

    /** Makes the jar beside the folder of classes. Weft's API comes from the agent. */
    static void pack(Path classes, String main) throws IOException {
        pack(classes, main, TestCluster.locationOf(JarLauncher.class), JarLauncher.class.getName());
    }

    /** The same with the loader that Spring Boot had up to 3.1. */
    static void packAsBefore(Path classes, String main) throws IOException {
        pack(
                classes,
                main,
                TestCluster.APP.resolveSibling("older-boot/spring-boot-loader.jar"),
                "org.springframework.boot.loader.JarLauncher");
    }

    private static void pack(Path classes, String main, Path loader, String launcher) throws IOException {
        Path jar = Files.copy(loader, classes.resolveSibling(main + ".jar"));
        try (FileSystem zip = FileSystems.newFileSystem(jar);
                DirectoryStream<Path> files = Files.newDirectoryStream(classes, "*.class")) {
            Files.writeString(zip.getPath("META-INF/MANIFEST.MF"), """
                    Manifest-Version: 1.0
                    Main-Class: %s
                    Start-Class: %s
                    """.formatted(launcher, main));
            Path nested = Files.createDirectories(zip.getPath("BOOT-INF/classes"));
            for (Path file : files) {
                Files.copy(file, nested.resolve(file.getFileName().toString()));
            }
        }
    }
}
