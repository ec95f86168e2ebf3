package dev.weft.membership.protocol;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * Whom a member's message speaks for. Controllers that have lost their disks may give a number out again, but with another session and era.
 *
 * @param session see {@link Ticket}
 * @param era the random name of the controllers' log that has admitted it
 */
public record Incarnation(long number, long session, long era) implements Writable {
    static Incarnation read(In in) {
        return new Incarnation(in.varint(), in.i64(), in.i64());
    }

    @Override
    public void write(Out out) {
        out.varint(number).i64(session).i64(era);
    }
}
