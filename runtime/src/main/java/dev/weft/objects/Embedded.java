package dev.weft.objects;

import dev.weft.Session;
import java.nio.file.Path;

/** Makes a user's own JVM a client of a cluster. */
public final class Embedded {
    private Embedded() {}

    /** See {@link dev.weft.Weft#connect}. */
    public static Session connect(Path clusterDir) {
        return () -> {};
    }
}
