package dev.weft.weave;

import dev.weft.objects.Embedded;
import dev.weft.spi.Backends;
import java.io.File;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.ref.WeakReference;
import java.net.URI;
import java.net.URL;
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

/** The {@code -javaagent}: weaves the classes of a user's own JVM, so that it can be a client of a cluster. */
public final class Agent implements ClassFileTransformer {
    /** The runtime calls these under its own lock, where woven code must not run. */
    private static final List<String> RUNTIME_LIBRARIES = List.of(
            "io/netty/",
            "it/unimi/dsi/fastutil/",
            "org/apache/ratis/",
            "org/slf4j/",
            "ch/qos/logback/",
            "org/apache/logging/");

    private static final ClassLoader SYSTEM = ClassLoader.getSystemClassLoader();

    private final Ancestors ancestors = new Ancestors();
    private final Map<ClassLoader, Weaver> weavers = new WeakHashMap<>();
    private final Set<String> jdkPackages = new HashSet<>();
    private final Set<String> runtimeClasses;

    private Agent() {
        for (Module module : ModuleLayer.boot().modules()) {
            if (module.getName().startsWith("java.") || module.getName().startsWith("jdk.")) {
                jdkPackages.addAll(module.getPackages());
            }
        }
        URL self = Agent.class.getProtectionDomain().getCodeSource().getLocation();
        runtimeClasses = new ClassPath(List.of(Path.of(URI.create(self.toString())))).names();
    }

    public static void premain(@Nullable String options, Instrumentation instrumentation) {

        Set<Module> runtime = Set.of(Agent.class.getModule());
        instrumentation.redefineModule(
                Object.class.getModule(),
                Set.of(),
                Map.of(),
                Map.of("java.lang", runtime, "java.lang.invoke", runtime, "jdk.internal.vm", runtime),
                Set.of(),
                Map.of());
        Agent agent = new Agent();
        List<Path> entries = Stream.of(System.getProperty("java.class.path", "").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(Path::of)
                .filter(path -> Files.isDirectory(path)
                        || (Files.exists(path) && path.toString().endsWith(".jar")))
                .toList();
        Hierarchy hierarchy = agent.hierarchy(SYSTEM);
        hierarchy.scan(new ClassPath(entries));
        agent.weavers.put(SYSTEM, new Weaver(hierarchy));
        instrumentation.addTransformer(agent);
        Backends.connectWith(Embedded::connect);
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
                ancestors);
    }

    private boolean isWoven(String name) {
        for (String library : RUNTIME_LIBRARIES) {
            if (name.startsWith(library)) {
                return false;
            }
        }
        return !Names.isWeft(name)
                && !name.startsWith("jdk/")
                && !(name.startsWith("dev/weft/") && runtimeClasses.contains(name))
                && !jdkPackages.contains(Names.dotted(name.substring(0, Math.max(0, name.lastIndexOf('/')))));
    }

    private static boolean seesRuntime(@Nullable ClassLoader loader) {
        return loader != null && (loader == SYSTEM || seesRuntime(loader.getParent()));
    }
}
