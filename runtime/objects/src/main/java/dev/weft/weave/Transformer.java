package dev.weft.weave;

import dev.weft.RefusedError;
import dev.weft.loop.CompleterPatch;
import dev.weft.loop.SocketPatch;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.values.bytecode.LoadedFile;
import dev.weft.values.bytecode.Weaving;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.hierarchy.ReachScan;
import dev.weft.weave.hierarchy.WovenCache;
import dev.weft.weave.rewrite.CachingWeaver;
import dev.weft.weave.rewrite.Weaver;
import java.lang.classfile.ClassFile;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Weaves what no {@link AppLoader} does: the classes of a user's own JVM, and those that an application defines itself. */
public final class Transformer implements ClassFileTransformer {

    private static final String AGENT_OPTION = "-javaagent:";
    private static final ClassLoader SYSTEM = ClassLoader.getSystemClassLoader();

    /** They write loaded classes again, so they must see them as they are. And the runtime's calls on a mock lead into them. */
    private static final List<String> MOCKING = List.of("org/mockito/", "net/bytebuddy/");

    /** It only loads the application's classes, and is given none of their objects. */
    private static final String BOOT_LAUNCHER = "org/springframework/boot/loader/";

    private final Ancestors ancestors = new Ancestors();
    private final ClassHashes hashes = new ClassHashes();
    private final Map<ClassLoader, Weaver> weavers = new WeakHashMap<>();
    private final Map<ClassLoader, CachingWeaver> cachingWeavers = new WeakHashMap<>();
    private final Set<String> jdkPackages = new HashSet<>();
    private final Set<String> agentsClasses = new HashSet<>();

    /** The classes that the scan at start has covered. */
    private final Set<String> listed = new HashSet<>();

    /** For the loaders whose classes cannot be listed: those in the working folder, and those compiled in memory. */
    private final Map<ClassLoader, ReachScan> reachScans = new WeakHashMap<>();

    /** False in Weft's own processes, whose class path is the runtime. */
    private final boolean weavesSystem;

    /** Null in Weft's own processes, and where no folder can hold it. */
    private @Nullable WovenCache cache;

    /** The jars and folders that the cache's name covers. */
    private final List<Path> cachedInputs = new ArrayList<>();

    private static boolean started;

    private Transformer(boolean weavesSystem) {
        this.weavesSystem = weavesSystem;
        SystemClasses.jdkModules().forEach(module -> jdkPackages.addAll(module.getPackages()));
        Guard.install();
    }

    /** Scans the class path. The runtime calls its libraries under its own lock, so nothing in its jar is woven. */
    public Transformer(Path runtimeJar) {
        this(true);
        agentsClasses.addAll(new ClassPath(List.of(runtimeJar)).names());
        agentsClasses.addAll(classesOfLaterAgents());
        List<Path> entries = SystemClasses.entries();
        ClassPath classPath = ClassPath.ofLoader(entries);
        Stream.of(List.of(runtimeJar), agentsJars(), entries, classPath.paths())
                .flatMap(List::stream)
                .distinct()
                .forEach(cachedInputs::add);
        cache = maybeCache(cachedInputs, classPath);
        Hierarchy hierarchy = hierarchy(SYSTEM, ancestors);
        if (cache == null) {
            hierarchy.scan(classPath);
        } else {
            hierarchy.scan(classPath, cache);
        }
        listed.addAll(classPath.names());
        hierarchy.scan(SystemClasses.inModules().stream().filter(listed::add).toList());
        if (SystemClasses.hasEmptyEntry()) {
            reachScans.put(SYSTEM, new ReachScan(hierarchy, listed::contains));
        }
        hierarchy.declareRenames(SYSTEM);
        weavers.put(SYSTEM, newWeaver(SYSTEM, hierarchy));
        var _ = hashes.dueIn(SYSTEM); // If this JDK does not allow it, that shows now and spoils no class.
        Weaving.byAgent(this::weave);
    }

    /** An empty entry of the class path is the working folder, which is not among the inputs, and nor is how modules are resolved. */
    private static @Nullable WovenCache maybeCache(List<Path> inputs, ClassPath classPath) {
        String folder = System.getProperty("weft.wovenCache", System.getProperty("user.home") + "/.cache/weft/woven");
        boolean hasOtherInputs = System.getProperty("jdk.module.path") != null
                || System.getProperty("java.system.class.loader") != null
                || SystemClasses.hasEmptyEntry();
        return hasOtherInputs || !Path.of(folder).isAbsolute()
                ? null
                : WovenCache.maybeOpen(Path.of(folder), inputs, classPath);
    }

    private Weaver newWeaver(ClassLoader loader, Hierarchy hierarchy) {
        Weaver weaver = new Weaver(hierarchy);
        if (SystemClasses.isSourceLauncher(loader)) {
            reachScans.put(loader, new ReachScan(hierarchy, listed::contains));
        }
        String name = maybeCachedName(loader);
        if (cache != null && name != null) {
            cachingWeavers.put(loader, new CachingWeaver(weaver, hierarchy, cache, name));
        }
        return weaver;
    }

    /** Null unless all the loader's class files are in the cache's inputs, as those nested in a Spring Boot jar are. */
    private @Nullable String maybeCachedName(ClassLoader loader) {
        if (loader == SYSTEM) {
            return "system";
        }
        if (loader.getParent() != SYSTEM || !(loader instanceof URLClassLoader withUrls) || cache == null) {
            return null;
        }
        List<String> urls = Stream.of(withUrls.getURLs()).map(URL::toString).toList();
        return !urls.isEmpty() && urls.stream().allMatch(this::isInsideCachedJar)
                ? WovenCache.checksum((loader.getClass().getName() + urls).getBytes(StandardCharsets.UTF_8))
                : null;
    }

    private boolean isInsideCachedJar(String url) {
        return cachedInputs.stream()
                .map(input -> ":" + input.toUri().getRawPath())
                .anyMatch(jar -> url.contains(jar + "!/") || url.contains(jar + "/!"));
    }

    /** An agent makes each switch of a virtual thread dearer, so Weft's own processes start one only when they need it. */
    static synchronized void start() {
        if (started) {
            return;
        }
        try {
            Instrumentation instrumentation = SocketPatch.instrumentation();
            CompleterPatch.install();
            Transformer transformer = new Transformer(false);
            instrumentation.addTransformer(transformer);
            Weaving.byAgent(transformer::weave);
            started = true;
        } catch (ReflectiveOperationException | URISyntaxException e) {
            throw new RefusedError("This JVM does not let Weft weave the classes that the application defines itself ("
                    + e + "). Put them in the application's jars.");
        }
    }

    /**
     * Such an agent may put calls of its own classes into the runtime's, so they must not call the runtime in turn. Its jar
     * is not on the class path yet, and a class that is there already belongs to the application.
     */
    private static List<String> classesOfLaterAgents() {
        return agentsJars().stream()
                .skip(1)
                .flatMap(jar -> new ClassPath(List.of(jar)).names().stream())
                .filter(name -> SYSTEM.getResource(name + ".class") == null)
                .toList();
    }

    private static List<Path> agentsJars() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith(AGENT_OPTION))
                .map(option -> Path.of(option.substring(AGENT_OPTION.length()).split("=", 2)[0]))
                .toList();
    }

    /** The JVM would define the class unchanged if this threw. */
    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String name,
            @Nullable Class<?> redefined,
            ProtectionDomain domain,
            byte[] bytes) {
        if (loader == null || (loader == SYSTEM && !weavesSystem)) {
            return null;
        }
        try {
            String own = name != null
                    ? name
                    : ClassFile.of().parse(bytes).thisClass().asInternalName();
            if (!isWoven(own) || (loader instanceof AppLoader app && app.isDefining(own))) {
                return null;
            }
            LoadedFile.note(loader, own, bytes);
            byte[] woven = maybeChanged(loader, own, bytes);
            hashes.expect(loader, Names.dotted(own));
            return woven;
        } catch (RuntimeException | Error e) {
            LoggerFactory.getLogger(Transformer.class)
                    .error("The class {} could not be woven, so it will not load", name, e);
            return new byte[1];
        }
    }

    /** The weaver reads through the loader, which may be woven. A thread's death in there would ruin the class for all. */
    private byte @Nullable [] maybeChanged(ClassLoader loader, String name, byte[] bytes) {
        ClassInits.begin(Names.dotted(name));
        try {
            byte[] woven = loader instanceof AppLoader app ? app.weave(bytes) : weave(loader, name, bytes);
            return Arrays.equals(woven, bytes) ? null : woven;
        } finally {
            ClassInits.end();
        }
    }

    /** One of these classes, all loaded before the agent began, that is the application's and needed weaving. */
    public Optional<String> firstMissed(Class<?>[] loaded) {
        Set<String> ofAgents = new ClassPath(agentsJars()).names();
        return Stream.of(loaded)
                .filter(type -> type.getClassLoader() == SYSTEM && !type.isArray() && !type.isHidden())
                .map(type -> type.getName().replace('.', '/'))
                .filter(name -> isWoven(name) && !ofAgents.contains(name) && !name.startsWith(BOOT_LAUNCHER))
                .filter(name -> {
                    byte[] bytes = Hierarchy.classFile(SYSTEM, name);
                    return bytes != null && maybeChanged(SYSTEM, name, bytes) != null;
                })
                .map(Names::dotted)
                .findFirst();
    }

    private byte[] weave(ClassLoader loader, byte[] hiddenClass) {
        return weave(loader, null, hiddenClass);
    }

    private byte[] weave(ClassLoader loader, @Nullable String name, byte[] bytes) {
        if (loader == SYSTEM && !weavesSystem) {
            return bytes;
        }
        ClassLoader root = maybeRoot(loader);
        if (root == null) {
            return Guard.add(bytes);
        }
        Weaver weaver = weaverOf(loader, root);
        CachingWeaver caching;
        ReachScan reach;
        synchronized (weavers) {
            caching = cachingWeavers.get(loader);
            reach = reachScans.get(loader);
        }
        if (reach != null && name != null) {
            reach.scanFrom(name);
        }
        return caching == null || name == null ? weaver.weave(bytes) : caching.weave(name, bytes);
    }

    /** A scan runs the loader's own code, so it holds no lock. Threads that meet a new loader together each scan it. */
    private Weaver weaverOf(ClassLoader loader, ClassLoader root) {
        synchronized (weavers) {
            Weaver known = weavers.get(loader);
            if (known != null) {
                return known;
            }
        }
        Hierarchy hierarchy = hierarchy(loader, root instanceof AppLoader app ? app.ancestors() : ancestors);
        if (weavesSystem && loader instanceof URLClassLoader withUrls) {
            scan(withUrls, hierarchy);
        }
        synchronized (weavers) {
            return weavers.computeIfAbsent(loader, _ -> newWeaver(loader, hierarchy));
        }
    }

    private void scan(URLClassLoader loader, Hierarchy hierarchy) {
        ClassPath classPath = ClassPath.ofLoader(loader);
        String name = maybeCachedName(loader);
        try {
            if (cache == null || name == null) {
                hierarchy.scan(classPath);
            } else {
                hierarchy.scanNested(classPath, cache, name);
            }
        } finally {
            classPath.close();
        }
        hierarchy.declareRenames(loader);
    }

    private Hierarchy hierarchy(ClassLoader loader, Ancestors known) {
        WeakReference<ClassLoader> weak = new WeakReference<>(loader);
        WovenCache used = maybeCachedName(loader) == null ? null : cache;
        return new Hierarchy(
                name -> maybeWovenFile(Objects.requireNonNull(weak.get()), name, used), SYSTEM, known, false);
    }

    private byte @Nullable [] maybeWovenFile(ClassLoader loader, String name, @Nullable WovenCache used) {
        String file = name + ".class";
        URL runtimes = weavesSystem ? null : SYSTEM.getResource(file);
        if (!isWoven(name)
                || (runtimes != null && runtimes.toString().equals(String.valueOf(loader.getResource(file))))) {
            return null;
        }
        byte[] bytes = Hierarchy.classFile(loader, name);
        return used == null
                ? bytes
                : used.checked(
                        name, bytes, loader != SYSTEM && isInsideCachedJar(String.valueOf(loader.getResource(file))));
    }

    private boolean isWoven(String name) {
        return !Names.isWeft(name)
                && !name.startsWith("jdk/")
                && !agentsClasses.contains(name)
                && (name.equals("org/mockito/internal/matchers/Same")
                        || MOCKING.stream().noneMatch(name::startsWith))
                && !jdkPackages.contains(Names.dotted(name.substring(0, Math.max(0, name.lastIndexOf('/')))));
    }

    /** The loader, or that parent of it, through which it sees the runtime. */
    private static @Nullable ClassLoader maybeRoot(@Nullable ClassLoader loader) {
        return loader == null || loader == SYSTEM || loader instanceof AppLoader
                ? loader
                : maybeRoot(loader.getParent());
    }
}
