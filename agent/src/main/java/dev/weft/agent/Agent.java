package dev.weft.agent;

import dev.weft.Session;
import dev.weft.config.ClusterConfig;
import dev.weft.inprocess.InProcessSession;
import dev.weft.jdk.JdkInternals;
import dev.weft.jdk.JdkMethod;
import dev.weft.loop.CompleterPatch;
import dev.weft.loop.JvmExit;
import dev.weft.loop.SocketPatch;
import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import dev.weft.member.Routes;
import dev.weft.model.Address;
import dev.weft.net.HostNames;
import dev.weft.spi.Backends;
import dev.weft.weave.AppCode;
import dev.weft.weave.SystemClasses;
import dev.weft.weave.Transformer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.lang.module.FindException;
import java.net.InetAddress;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Weaves the JVM's classes from its start, and provides {@link dev.weft.Weft#connect} and a faithful {@code runInProcess}. */
public final class Agent {
    private static final Duration JOIN_LIMIT = Duration.ofSeconds(30);

    /** The members of the sessions that have not been closed. */
    private static final Set<Member> CONNECTED = ConcurrentHashMap.newKeySet();

    private static final AtomicBoolean WATCHES_EXIT = new AtomicBoolean();

    private Agent() {}

    public static void premain(@Nullable String options, Instrumentation instrumentation) throws URISyntaxException {
        HostNames.cacheBriefly();
        requireJdk();
        open(instrumentation, Object.class.getModule(), Set.of("java.lang", "java.lang.invoke"));
        requireSqlTypes();
        for (Module module : SystemClasses.applicationModules()) {
            open(instrumentation, module, module.getPackages());
        }
        SocketPatch.agentmain(null, instrumentation);
        SocketPatch.install();
        CompleterPatch.install();
        // The build renames this property with the library, so the user's own logging is untouched.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
        URL jar = Agent.class.getProtectionDomain().getCodeSource().getLocation();
        Transformer transformer = new Transformer(Path.of(jar.toURI()));
        refuseCachedClasses(transformer, instrumentation);
        instrumentation.addTransformer(transformer);
        Backends.provide(Agent::connect, () -> InProcessSession.start(callersCode()));
    }

    private static void open(Instrumentation instrumentation, Module module, Set<String> packages) {
        // The API is a module of its own if it is on the module path.
        Set<Module> weft = Set.copyOf(List.of(Agent.class.getModule(), Session.class.getModule()));
        Map<String, Set<Module>> opens = new HashMap<>();
        packages.forEach(name -> opens.put(name, weft));
        instrumentation.redefineModule(module, Set.of(), Map.of(), opens, Set.of(), Map.of());
    }

    /** The codec knows them. A JVM that starts a module has only the modules which that one requires. */
    private static void requireSqlTypes() {
        try {
            JdkMethod.LOAD_MODULE.call("java.sql");
        } catch (FindException e) {
            exit("Weft needs the JDK's module java.sql, which this JVM lacks. Add it to the runtime image.");
        }
    }

    private static void requireJdk() {
        try {
            JdkInternals.requireAll();
        } catch (IllegalStateException e) {
            exit(e.getMessage());
        }
    }

    /** The JVM loads the linked classes of such a cache before any agent, and a loaded class cannot gain members. */
    private static void refuseCachedClasses(Transformer transformer, Instrumentation instrumentation) {
        if (ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .anyMatch(option -> option.contains("AOTCache=") || option.contains("SharedArchiveFile="))) {
            transformer
                    .firstMissed(instrumentation.getAllLoadedClasses())
                    .ifPresent(
                            name -> exit(
                                    "Weft cannot adapt " + name + ", which was loaded before its agent began, so"
                                            + " its writes to shared objects would be lost. Start the JVM without the AOT cache or class archive."));
        }
    }

    /** An exception that left {@code premain} would abort the JVM, and bury the reason in its report. */
    private static void exit(@Nullable String reason) {
        System.err.println(reason);
        System.exit(1);
    }

    private static Session connect(Path clusterDir) {
        Member member = Member.start(options(clusterDir));
        try {
            member.awaitJoined(JOIN_LIMIT);
        } catch (InterruptedException e) {
            member.close();
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while joining the cluster in " + clusterDir, e);
        } catch (RuntimeException e) {
            member.close();
            throw e;
        }
        CONNECTED.add(member);
        if (!WATCHES_EXIT.getAndSet(true)) {
            JvmExit.add(() -> CONNECTED.forEach(Member::awaitCancels));
        }
        return () -> {
            try {
                member.close();
            } finally {
                CONNECTED.remove(member);
            }
        };
    }

    /** The caller's context loader is the one that sees the application, also inside a Spring Boot jar. */
    private static AppCode callersCode() {
        ClassLoader loader = Objects.requireNonNullElse(
                Thread.currentThread().getContextClassLoader(), ClassLoader.getSystemClassLoader());
        return new AppCode(loader, "");
    }

    private static MemberOptions options(Path clusterDir) {
        try {
            ClusterConfig config = ClusterConfig.load(clusterDir);
            InetAddress host = Routes.facing(config);
            return MemberOptions.client(
                    config,
                    "client-" + ProcessHandle.current().pid(),
                    Routes.machine(host),
                    new Address(host.getHostAddress(), 0),
                    callersCode());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reach the cluster in " + clusterDir + ": " + e.getMessage(), e);
        }
    }
}
