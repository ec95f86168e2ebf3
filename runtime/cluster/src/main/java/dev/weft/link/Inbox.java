package dev.weft.link;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one lane. It drops bytes that it has had, joins fragments, and holds back a message from a newer
 * view, with all that follow it.
 *
 * <p>Invariant: {@code reported <= accepted <= received}. Bytes that arrive while a message is held back are not
 * accepted yet, so the sender's window bounds them.
 */
final class Inbox {
    /** Takes whole messages. */
    interface Sink {
        /** False if the message must wait for that epoch. */
        boolean offer(Links.Lane lane, long epoch, In content);
    }

    private final Links.Lane lane;
    private final Sink sink;

    /** Received and not delivered; it starts at a message. */
    private @Nullable Out pending;

    private long received;
    private long accepted;
    private long reported;

    Inbox(Links.Lane lane, Sink sink) {
        this.lane = lane;
        this.sink = sink;
    }

    void receive(long offset, byte[] bytes, int from, int length) {
        if (offset > received) {
            throw new IllegalStateException(lane + " has a gap from " + received + " to " + offset);
        }
        int seen = (int) Math.min(length, received - offset);
        received += length - seen;
        if (pending == null) {
            deliver(bytes, from + seen, length - seen);
        } else {
            pending.raw(bytes, from + seen, length - seen);
            resume();
        }
    }

    /** Delivers what has been held back, as far as it now can. */
    void resume() {
        if (pending != null) {
            deliver(pending.array(), 0, pending.size());
        }
    }

    long unreported() {
        return accepted - reported;
    }

    void writeAck(Out frame) {
        frame.u8(Wire.ACK + lane.ordinal()).varint(accepted);
        reported = accepted;
    }

    /** The last acknowledgements may have been lost with their connection. */
    void forgetReports() {
        reported = 0;
    }

    private void deliver(byte[] bytes, int from, int length) {
        int end = from + length;
        In message = new In(bytes);
        int next = from;
        int missing = 0;
        boolean held = false;
        while (end - next >= Integer.BYTES) {
            int size = Bytes.i32(bytes, next);
            int start = next + Integer.BYTES;
            if (size > end - start) {
                missing = size - (end - start);
                break;
            }
            message.reset(bytes, start, size);
            if (!sink.offer(lane, message.varint(), message)) {
                held = true;
                break;
            }
            next = start + size;
        }
        if (!held) {
            accepted = received;
        }
        int rest = end - next;
        if (rest == 0) {
            pending = null;
        } else if (pending == null || next > from) {
            // With room for the fragment that ends the message, a large one is copied only once.
            pending = new Out(rest + missing + Math.min(missing, Wire.FRAGMENT_BYTES)).raw(bytes, next, rest);
        }
    }
}
