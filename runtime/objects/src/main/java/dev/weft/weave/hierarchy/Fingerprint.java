package dev.weft.weave.hierarchy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What some jars and folders held when this JVM started. It goes by contents, since reproducible builds give all files one time. */
final class Fingerprint {
    private static final String SUFFIX = ".class";

    /** No program can set the time of a file's last change back. */
    private static final String VERSION = "unix:fileKey,ctime";

    private final ClassPath classPath;
    private final List<Path> folders = new ArrayList<>();
    private final Map<Path, Map<String, Object>> jarVersions = new HashMap<>();

    /** Those of the class files in the folders, by their paths there. */
    private final Map<String, String> checksums = new HashMap<>();

    private final String name;

    Fingerprint(List<Path> inputs, ClassPath classPath) throws IOException {
        this.classPath = classPath;
        // The classes were listed a moment ago, and a scan goes by that list.
        StringBuilder all =
                new StringBuilder(Runtime.version() + " " + classPath.names().hashCode());
        for (Path input : inputs) {
            all.append('\n')
                    .append(input)
                    .append(' ')
                    .append(Files.isDirectory(input) ? addFolder(input) : addJar(input));
        }
        name = WovenCache.checksum(all.toString().getBytes(StandardCharsets.UTF_8));
    }

    private String addFolder(Path folder) throws IOException {
        folders.add(folder);
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : files.filter(one -> one.toString().endsWith(SUFFIX))
                    .filter(Files::isRegularFile)
                    .sorted()
                    .toList()) {
                String checksum = WovenCache.checksum(Files.readAllBytes(file));
                checksums.putIfAbsent(folder.relativize(file).toString(), checksum);
                all.append(' ').append(checksum);
            }
        }
        return all.toString();
    }

    private String addJar(Path jar) throws IOException {
        jarVersions.put(jar, Files.readAttributes(jar, VERSION));
        String checksum = WovenCache.checksum(WovenCache.map(jar));
        if (((FileTime) Files.getAttribute(jar, "unix:ctime")).toMillis()
                >= ManagementFactory.getRuntimeMXBean().getStartTime()) {
            throw new IOException(jar + " has changed, and this JVM may have opened it before");
        }
        return checksum;
    }

    String name() {
        return name;
    }

    /** Whether this class file, or null for none, is what a loader would have found at the start. */
    boolean covers(String className, byte @Nullable [] bytes, boolean isNested) {
        String file = className + SUFFIX;
        ClassPath.Root root = classPath.rootOf(className);
        JarFile jar = root == null ? null : root.jar();
        String checksum = checksums.get(file);
        if (bytes == null) {
            return root == null && checksum == null;
        }
        if (jar != null) {
            return (int) jar.getJarEntry(file).getCrc() == WovenCache.crc(ByteBuffer.wrap(bytes));
        }
        if (checksum != null) {
            return checksum.equals(WovenCache.checksum(bytes));
        }
        // Any other class is new, or comes from a place that is not among the inputs.
        return isNested
                && folders.stream().noneMatch(folder -> Files.exists(folder.resolve(file)))
                && jarVersions.keySet().stream().allMatch(this::isUnchanged);
    }

    private boolean isUnchanged(Path jar) {
        try {
            return Files.readAttributes(jar, VERSION).equals(jarVersions.get(jar));
        } catch (IOException _) {
            return false;
        }
    }
}
