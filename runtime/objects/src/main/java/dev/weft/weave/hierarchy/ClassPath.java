package dev.weft.weave.hierarchy;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The class files of some jars and folders, and of those that their manifests name. The first of a name wins. */
public final class ClassPath {
    private static final String SUFFIX = ".class";
    private static final Pattern NOT_IN_URIS = Pattern.compile("[\\\\\\[\\]{}|^\"<>`]");

    private final Map<Path, Root> roots = new LinkedHashMap<>();
    private final Map<String, Root> classes = new TreeMap<>();
    private final List<JarFile> opened = new ArrayList<>();

    /** True for what a JVM's own loader reads, which passes over what cannot be opened. */
    private final boolean isLenient;

    /** A jar, which stays open so that replacing the file changes nothing here, or else a folder. */
    public record Root(
            Path path,
            URL url,
            @Nullable JarFile jar,
            @Nullable Manifest manifest) {
        public byte[] read(String name) {
            try (InputStream in = jar == null
                    ? Files.newInputStream(path.resolve(name + SUFFIX))
                    : jar.getInputStream(jar.getJarEntry(name + SUFFIX))) {
                return in.readAllBytes();
            } catch (IOException e) {
                throw broken(path, e);
            }
        }
    }

    /** An entry that is missing or broken is an IllegalArgumentException. */
    public ClassPath(List<Path> entries) {
        this(false);
        for (Path entry : entries) {
            if (!Files.exists(entry)) {
                throw new IllegalArgumentException("the application jar " + entry + " does not exist");
            }
            add(entry.toAbsolutePath().normalize());
        }
    }

    private ClassPath(boolean isLenient) {
        this.isLenient = isLenient;
    }

    /**
     * An application as its user names it, where a folder also stands for the jars in it. One that no node could run is
     * an IllegalArgumentException, so that a cluster never starts without its classes.
     */
    public static ClassPath ofApplication(List<Path> entries) {
        ClassPath classPath =
                new ClassPath(entries.stream().flatMap(AppFolders::withJars).toList());
        classPath.classes.forEach((name, root) -> {
            if (name.startsWith("BOOT-INF/classes/") || name.startsWith("WEB-INF/classes/")) {
                throw new IllegalArgumentException(
                        root.path() + " keeps its classes where only Spring Boot or a servlet"
                                + " container finds them. Give the plain jar, and its libraries or their folder.");
            }
        });
        if (!entries.isEmpty() && classPath.classes.isEmpty()) {
            throw new IllegalArgumentException("there is no class in " + entries + ". Give the application's jars, a"
                    + " folder of them, or a folder of compiled classes.");
        }
        return classPath;
    }

    /** What one of the JDK's loaders finds in these entries. */
    public static ClassPath ofLoader(List<Path> entries) {
        ClassPath classPath = new ClassPath(true);
        entries.forEach(classPath::add);
        return classPath;
    }

    /** What the loader finds on this machine, also in nested jars. */
    public static ClassPath ofLoader(URLClassLoader loader) {
        ClassPath classPath = new ClassPath(true);
        for (URL url : loader.getURLs()) {
            try {
                classPath.add(url);
            } catch (IOException | RuntimeException _) {
                // A shared class that no scan has seen is still checked when it loads.
            }
        }
        return classPath;
    }

    private void add(URL url) throws IOException {
        if (url.getProtocol().equals("file")) {
            // The JDK's loader also takes a URL with spaces, which is no URI.
            add(Path.of(URLDecoder.decode(url.getPath().replace("+", "%2B"), StandardCharsets.UTF_8)));
        } else if (url.toString().matches("jar:(file|nested):.*")
                && url.openConnection() instanceof JarURLConnection connection) {
            JarFile jar = connection.getJarFile();
            index(
                    new Root(Path.of(jar.getName()), url, jar, null),
                    entriesOf(jar).map(JarEntry::getName));
        }
    }

    private static Stream<JarEntry> entriesOf(JarFile nested) {
        try {
            return nested.versionedStream();
        } catch (IllegalStateException _) {
            return nested.stream(); // Spring Boot's older loader has closed the JDK's part of its jars
        }
    }

    /** Closes the jars that it has opened. A nested one is its loader's, and stays open. */
    public void close() {
        for (JarFile jar : opened) {
            try {
                jar.close();
            } catch (IOException _) {
                // It has only been read.
            }
        }
    }

    /** The fewest jars and folders that hold all of it, in their order. They need none of the manifests' paths. */
    public List<Path> parts() {
        Set<Path> inFolders = roots.keySet().stream()
                .flatMap(path -> AppFolders.withJars(path).skip(1))
                .collect(Collectors.toSet());
        return roots.keySet().stream().filter(path -> !inFolders.contains(path)).toList();
    }

    private void add(Path path) {
        if (roots.containsKey(path)) {
            return;
        }
        try {
            if (Files.isDirectory(path)) {
                index(new Root(path, path.toUri().toURL(), null, null), filesIn(path).stream());
            } else {
                addJar(path);
            }
        } catch (IOException e) {
            if (!isLenient) {
                throw broken(path, e);
            }
        }
    }

    /** Follows links, as a loader does. One that leads back up has no further classes. */
    private List<String> filesIn(Path folder) throws IOException {
        List<String> files = new ArrayList<>();
        Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            private final Set<Path> followed = new HashSet<>();

            // A working folder may hold a maze of links, so only the first to each place is followed.
            @Override
            public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) throws IOException {
                return isLenient && Files.isSymbolicLink(inner) && !followed.add(inner.toRealPath())
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (!isLenient || (attributes.isRegularFile() && Files.isReadable(file))) {
                    files.add(folder.relativize(file).toString());
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (!isLenient && !(failure instanceof FileSystemLoopException)) {
                    throw failure;
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return files;
    }

    private void addJar(Path path) throws IOException {
        JarFile jar = new JarFile(path.toFile(), false, ZipFile.OPEN_READ, Runtime.version());
        opened.add(jar);
        Manifest manifest = jar.getManifest();
        index(
                new Root(path, path.toUri().toURL(), jar, manifest),
                jar.versionedStream().map(JarEntry::getName));
        String more = manifest == null ? null : manifest.getMainAttributes().getValue("Class-Path");
        if (more != null && !more.isBlank()) {
            for (String entry : more.strip().split("\\s+", -1)) {
                // The JDK follows a link on the class path itself, but not one that a manifest names. So both places
                // are tried.
                for (Path base : Files.isSymbolicLink(path)
                        ? List.of(path.toRealPath(), path)
                        : List.of(path, path.toRealPath())) {
                    Path named = maybeNamed(base, entry);
                    // As in the JDK, a manifest may name jars that are not there.
                    if (named != null && Files.exists(named)) {
                        add(named.normalize());
                        break;
                    }
                }
            }
        }
    }

    /** Null if a manifest's entry names no file. The JDK reads it as a URL, which may have characters that a URI may not. */
    private static @Nullable Path maybeNamed(Path base, String entry) {
        try {
            URI uri = base.toUri()
                    .resolve(NOT_IN_URIS
                            .matcher(entry)
                            .replaceAll(
                                    odd -> "%%%02X".formatted((int) odd.group().charAt(0))));
            return "file".equals(uri.getScheme()) ? Path.of(uri) : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private void index(Root root, Stream<String> files) {
        roots.put(root.path(), root);
        files.filter(file -> file.endsWith(SUFFIX) && !file.equals("module-info.class"))
                .forEach(file -> classes.putIfAbsent(file.substring(0, file.length() - SUFFIX.length()), root));
    }

    private static IllegalArgumentException broken(Path path, IOException cause) {
        return new IllegalArgumentException(
                path + " is not a readable jar (" + cause.getMessage() + "). Build or copy it again.", cause);
    }

    /** Internal names, sorted. */
    public Set<String> names() {
        return classes.keySet();
    }

    public @Nullable Root rootOf(String name) {
        return classes.get(name);
    }

    public byte @Nullable [] read(String name) {
        Root root = classes.get(name);
        return root == null ? null : root.read(name);
    }

    /** All its jars and folders. */
    public List<Path> paths() {
        return List.copyOf(roots.keySet());
    }

    public URL[] urls() {
        return roots.values().stream().map(Root::url).toArray(URL[]::new);
    }

    /** Names the classes' contents, whatever the jars' names, order of entries and timestamps. */
    public String digest() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            classes.forEach((name, root) -> digest.update(root.read(name)));
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
