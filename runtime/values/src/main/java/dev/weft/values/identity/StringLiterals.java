package dev.weft.values.identity;

import org.jspecify.annotations.Nullable;

/**
 * A short string is read as the JVM's one instance of it, which every literal is too, even one whose class loads later. So
 * {@code phase.compareAndSet("idle", "busy")} and {@code phase == IDLE} still hold after a load.
 */
public final class StringLiterals {
    /** Longer strings are text, not names. */
    private static final int MAX_LENGTH = 64;

    /** Spares most strings the JVM's table. Threads race to fill it, and any string that they find in it is interned. */
    private static final @Nullable String[] RECENT = new String[1 << 12];

    private StringLiterals() {}

    /** The interned string, if the value is a short one, and else the value itself. */
    public static @Nullable Object canonical(@Nullable Object value) {
        if (!(value instanceof String text) || text.length() > MAX_LENGTH) {
            return value;
        }
        int place = text.hashCode() & (RECENT.length - 1);
        String known = RECENT[place];
        if (!text.equals(known)) {
            known = text.intern();
            RECENT[place] = known;
        }
        return known;
    }
}
