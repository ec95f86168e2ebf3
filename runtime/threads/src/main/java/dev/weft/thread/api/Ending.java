package dev.weft.thread.api;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.nio.charset.StandardCharsets;

/**
 * How a submission or one of its steps has ended.
 *
 * @param bytes the application's saved value for the first two kinds, and a message for the others
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Ending(Kind kind, byte[] bytes) implements Writable {
    /** The order is stored. */
    public enum Kind {
        RETURNED,
        THREW,
        /** With {@code ThreadFailedError}. */
        FAILED,
        /** With {@code InterruptedException}. */
        INTERRUPTED,
        /** With {@code RefusedError}. */
        REFUSED
    }

    public static Ending of(Kind kind, String message) {
        return new Ending(kind, message.getBytes(StandardCharsets.UTF_8));
    }

    public static Ending read(In in) {
        return new Ending(Kind.values()[in.u8()], in.bytes());
    }

    @Override
    public void write(Out out) {
        out.u8(kind.ordinal()).bytes(bytes);
    }

    public String message() {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
