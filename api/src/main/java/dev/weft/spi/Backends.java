package dev.weft.spi;

import org.jspecify.annotations.Nullable;

/** Holds this process's one backend. */
public final class Backends {
    private static volatile @Nullable Backend current;

    private Backends() {}

    /** Sets the backend, or with null removes it. */
    public static void install(@Nullable Backend backend) {
        current = backend;
    }

    /** The installed backend. There is no fallback: running without a cluster is an explicit choice. */
    public static Backend current() {
        Backend backend = current;
        if (backend == null) {
            throw new IllegalStateException("Weft is not running in this process. Start the program with `weft run`.");
        }
        return backend;
    }
}
