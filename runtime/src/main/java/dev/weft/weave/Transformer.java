package dev.weft.weave;

import dev.weft.values.bytecode.Weaving;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.rewrite.Weaver;
import java.io.File;
import java.lang.instrument.ClassFileTransformer;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Weaves the classes of a user's own JVM, so that it can be a client of a cluster. */
public final class Transformer implements ClassFileTransformer {

    private static final String AGENT_OPTION = "-javaagent:";
    private static final ClassLoader SYSTEM = ClassLoader.getSystemClassLoader();

    private final Ancestors ancestors = new Ancestors();
    private final Map<ClassLoader, Weaver> weavers = new WeakHashMap<>();
    private final Set<String> jdkPackages = new HashSet<>();
    private final Set<String> agentsClasses = new HashSet<>();

    /** Scans the class path. The runtime calls its libraries under its own lock, so nothing in its jar is woven. */
    public Transformer(Path runtimeJar) {
        for (Module module : ModuleLayer.boot().modules()) {
            if (module.getName().startsWith("java.") || module.getName().startsWith("jdk.")) {
                jdkPackages.addAll(module.getPackages());
            }
        }
        agentsClasses.addAll(new ClassPath(List.of(runtimeJar)).names());
        agentsClasses.addAll(classesOfLaterAgents());
        List<Path> entries = Stream.of(System.getProperty("java.class.path", "").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(Path::of)
                .filter(path -> Files.isDirectory(path)
                        || (Files.exists(path) && path.toString().endsWith(".jar")))
                .toList();
        Hierarchy hierarchy = hierarchy(SYSTEM);
        hierarchy.scan(new ClassPath(entries));
        hierarchy.declareRenames(SYSTEM);
        weavers.put(SYSTEM, new Weaver(hierarchy));
        Weaving.byAgent((loader, bytes) -> seesRuntime(loader) ? weave(loader, bytes) : bytes);
    }

    /**
     * Such an agent may put calls of its own classes into the runtime's, so they must not call the runtime in turn. Its jar
     * is not on the class path yet, and a class that is there already belongs to the application.
     */
    private static List<String> classesOfLaterAgents() {
        List<Path> jars = ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith(AGENT_OPTION))
                .map(option -> Path.of(option.substring(AGENT_OPTION.length()).split("=", 2)[0]))
                .toList();
        return jars.stream()
                .skip(1)
                .flatMap(jar -> new ClassPath(List.of(jar)).names().stream())
                .filter(name -> SYSTEM.getResource(name + ".class") == null)
                .toList();
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String name,
            @Nullable Class<?> redefined,
            ProtectionDomain domain,
            byte[] bytes) {
        if (loader == null || name == null || !seesRuntime(loader) || !isWoven(name)) {
            return null;
        }
        return weave(loader, bytes);
    }

    private byte[] weave(ClassLoader loader, byte[] bytes) {
        Weaver weaver;
        synchronized (weavers) {
            weaver = weavers.computeIfAbsent(loader, _ -> new Weaver(hierarchy(loader)));
        }
        return weaver.weave(bytes);
    }

    private Hierarchy hierarchy(ClassLoader loader) {
        WeakReference<ClassLoader> weak = new WeakReference<>(loader);
        return new Hierarchy(
                name -> isWoven(name) ? Hierarchy.classFile(Objects.requireNonNull(weak.get()), name) : null,
                SYSTEM,
                ancestors,
                false);
    }

    private boolean isWoven(String name) {
        return !Names.isWeft(name)
                && !name.startsWith("jdk/")
                && !agentsClasses.contains(name)
                && !jdkPackages.contains(Names.dotted(name.substring(0, Math.max(0, name.lastIndexOf('/')))));
    }

    private static boolean seesRuntime(@Nullable ClassLoader loader) {
        return loader != null && (loader == SYSTEM || seesRuntime(loader.getParent()));
    }
}
