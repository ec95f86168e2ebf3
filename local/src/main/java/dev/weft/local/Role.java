package dev.weft.local;

import java.util.Locale;

/** What a process does. Each role has its own JVM options, in {@code conf/}. */
public enum Role {
    CONTROLLER,
    NODE,
    CLIENT,
    CONSOLE,
    CHECK,
    TOOL;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
