package dev.weft.membership.protocol;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * Names one attempt to join, so that repeats of it give one incarnation.
 *
 * @param session random, and fixed for the life of the process
 * @param attempt rises each time that the process gives up an incarnation
 */
public record Ticket(long session, int attempt) implements Writable {
    public static Ticket read(In in) {
        return new Ticket(in.i64(), in.count());
    }

    @Override
    public void write(Out out) {
        out.i64(session).varint(attempt);
    }
}
