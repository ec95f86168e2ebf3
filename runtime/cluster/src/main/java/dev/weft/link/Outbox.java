package dev.weft.link;

import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one lane. It keeps every byte until it is acknowledged, in chunks.
 *
 * <p>Invariant: {@code start <= acked <= sent <= end}, and {@code sent - acked <= WINDOW_BYTES}. Each new connection
 * starts again from {@code acked}, so the receiver may see bytes twice but never a gap.
 */
final class Outbox {
    private final ArrayDeque<Out> chunks = new ArrayDeque<>(2);

    /** An acknowledged chunk, kept to be filled again. */
    private @Nullable Out spare;

    /** The offset of the first chunk. */
    private long start;

    private long acked;
    private long sent;
    private long end;
    private long endAtLastTrim;

    void add(long epoch, Writable message) {
        write(epoch, message, 0);
    }

    /** The huge rest becomes a chunk, which is too large to be added to or filled again. */
    void add(long epoch, Writable start, Out rest) {
        write(epoch, start, rest.size());
        chunks.add(rest);
        end += rest.size();
    }

    private void write(long epoch, Writable message, int restBytes) {
        Out tail = chunks.peekLast();
        if (tail == null || tail.size() >= Wire.FRAGMENT_BYTES) {
            tail = spare != null ? spare : new Out(tail == null ? 256 : Wire.FRAGMENT_BYTES + 4_096);
            spare = null;
            chunks.add(tail);
        }
        int before = tail.size();
        Wire.writeMessage(tail, epoch, message, restBytes);
        end += tail.size() - before;
    }

    long backlog() {
        return end - acked;
    }

    boolean canSend() {
        return sent < end && sent - acked < Wire.WINDOW_BYTES;
    }

    /** Writes the next DATA entry. Requires {@link #canSend}. */
    void sendFragment(Out frame, int lane) {
        long skip = sent - start;
        for (Out chunk : chunks) {
            if (skip < chunk.size()) {
                long room = Math.min(Wire.FRAGMENT_BYTES, acked + Wire.WINDOW_BYTES - sent);
                int length = (int) Math.min(chunk.size() - skip, room);
                frame.u8(Wire.DATA + lane).varint(sent).varint(length).raw(chunk.array(), (int) skip, length);
                sent += length;
                return;
            }
            skip -= chunk.size();
        }
        throw new IllegalStateException("nothing to send at " + sent + " of " + end);
    }

    /** Returns whether that is news. */
    boolean acknowledge(long offset) {
        if (offset > end) {
            throw new IllegalStateException("the peer acknowledged " + offset + " bytes of " + end);
        }
        boolean news = offset > acked;
        acked = Math.max(acked, offset);
        sent = Math.max(sent, acked);
        while (!chunks.isEmpty() && start + chunks.getFirst().size() <= acked) {
            Out chunk = chunks.removeFirst();
            start += chunk.size();
            if (chunk.array().length <= 2 * Wire.FRAGMENT_BYTES) {
                chunk.truncate(0);
                spare = chunk;
            }
        }
        return news;
    }

    void rewind() {
        sent = acked;
    }

    /** Gives back memory, unless a message has been added since the last call. Returns whether it still has some. */
    boolean trim() {
        if (end == endAtLastTrim) {
            spare = null;
        }
        endAtLastTrim = end;
        return spare != null;
    }
}
