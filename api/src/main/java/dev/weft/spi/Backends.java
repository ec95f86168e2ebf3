package dev.weft.spi;

import dev.weft.Session;
import dev.weft.TestSession;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds this process's one backend. */
public final class Backends {
    private static volatile @Nullable Backend current;
    private static volatile @Nullable Function<Path, Session> connector;
    private static volatile Supplier<TestSession> inProcess = InProcess::start;

    private Backends() {}

    /** Sets the backend, or with null removes it. */
    public static void install(@Nullable Backend backend) {
        current = backend;
    }

    /** The installed backend. There is no fallback: running without a cluster is an explicit choice. */
    public static Backend current() {
        Backend backend = current;
        if (backend == null) {
            throw new IllegalStateException("Weft is not running in this process. Start the program with `weft run`,"
                    + " or call Weft.connect(clusterDir), or in a unit test Weft.runInProcess().");
        }
        return backend;
    }

    /** Called by the agent, which alone can make this JVM's classes fit for a cluster. */
    public static void provide(Function<Path, Session> cluster, Supplier<TestSession> wovenInProcess) {
        connector = cluster;
        inProcess = wovenInProcess;
    }

    /** See {@link dev.weft.Weft#connect}. */
    public static synchronized Session connect(Path clusterDir) {
        requireNone();
        Function<Path, Session> agent = connector;
        if (agent == null) {
            throw new IllegalStateException("Weft.connect needs Weft's agent, which adapts classes as they load."
                    + " Start this JVM with -javaagent:PATH/weft-agent.jar.");
        }
        return agent.apply(clusterDir);
    }

    /** See {@link dev.weft.Weft#runInProcess}. */
    public static synchronized TestSession runInProcess() {
        requireNone();
        return inProcess.get();
    }

    /** Removes the backend, unless another has taken its place. */
    public static synchronized void remove(Backend backend) {
        if (current == backend) {
            current = null;
        }
    }

    private static void requireNone() {
        if (current != null) {
            throw new IllegalStateException("Weft is already running in this process. Close that session first.");
        }
    }
}
