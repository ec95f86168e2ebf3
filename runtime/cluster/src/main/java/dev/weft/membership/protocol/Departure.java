package dev.weft.membership.protocol;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * The end of an incarnation.
 *
 * @param title such as "node n3"
 * @param reason completes "it was evicted because"
 */
public record Departure(long incarnation, String title, long epoch, String reason) implements Writable {
    public static Departure read(In in) {
        return new Departure(in.varint(), in.string(), in.varint(), in.string());
    }

    @Override
    public void write(Out out) {
        out.varint(incarnation).string(title).varint(epoch).string(reason);
    }

    @Override
    public String toString() {
        return title + " was evicted because " + reason;
    }
}
