package dev.weft.model;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A logical thread's identity on every member.
 *
 * @param origin the incarnation that started it
 * @param number counts that incarnation's threads
 */
public record ThreadId(long origin, long number) implements Writable {
    private static final Pattern TEXT = Pattern.compile("[0-9]{1,18}-[0-9]{1,18}");

    public static ThreadId read(In in) {
        return new ThreadId(in.varint(), in.varint());
    }

    /** Whether {@link #parse} takes the text. */
    public static boolean isId(String text) {
        return TEXT.matcher(text).matches();
    }

    /** Reads what {@link #toString} gives. */
    public static ThreadId parse(String text) {
        if (!isId(text)) {
            throw new IllegalArgumentException("a thread ID looks like 12-3456, not \"" + text + "\"");
        }
        int dash = text.indexOf('-');
        return new ThreadId(Long.parseLong(text.substring(0, dash)), Long.parseLong(text.substring(dash + 1)));
    }

    @Override
    public void write(Out out) {
        out.varint(origin).varint(number);
    }

    // Every call compares IDs, and a record's own methods are too deep for the compiler to inline there.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ThreadId id && number == id.number && origin == id.origin;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(origin) + Long.hashCode(number);
    }

    @Override
    public String toString() {
        return origin + "-" + number;
    }
}
