package dev.weft.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** This process's limit on open files and sockets. */
public final class Descriptors {
    private static final String ROW = "Max open files";

    /** The soft limit, which the JVM has raised to the hard one at its start. */
    private static final int LIMIT = readLimit();

    private Descriptors() {}

    /** How many callers one port may keep in their handshakes. Strangers must leave the members and the disk enough. */
    public static int forHandshakes(int wanted) {
        return Math.min(wanted, LIMIT / 4);
    }

    private static int readLimit() {
        try {
            String limits = Files.readString(Path.of("/proc/self/limits"));
            String row = limits.substring(limits.indexOf(ROW) + ROW.length());
            return Integer.parseInt(row.strip().split(" ", 2)[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
