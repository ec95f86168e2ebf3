package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Arrays;
import java.util.Locale;

/** What a logical thread is doing. The order is part of the wire format. */
public enum ThreadState implements Writable {
    /** Its head runs, or is ready to. */
    RUNNING,
    /** It queues for a shared object's monitor, or waits while another thread constructs or loads the object. */
    BLOCKED,
    /** It is in {@code wait} on a shared object. */
    WAITING,
    /** It sleeps, joins, or waits for something of its own process. */
    PARKED,
    /** It waits for the runtime: for a save, an object that is being moved, or a lease. */
    STALLED,
    /** Its head is on another member, or on its way. */
    CALLING,
    /** It has been declared dead, and is not yet fenced. */
    DEAD;

    public static ThreadState read(In in) {
        int ordinal = in.u8();
        if (ordinal >= values().length) {
            throw new IllegalArgumentException("unknown thread state " + ordinal);
        }
        return values()[ordinal];
    }

    /** Reads what {@link #toString} gives. */
    public static ThreadState parse(String text) {
        return Arrays.stream(values())
                .filter(state -> state.name().equalsIgnoreCase(text))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(
                        "\"" + text + "\" is not a state; there are " + Arrays.toString(values())));
    }

    @Override
    public void write(Out out) {
        out.u8(ordinal());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
