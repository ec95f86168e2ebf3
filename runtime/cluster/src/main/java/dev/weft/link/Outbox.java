package dev.weft.link;

import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one lane. It keeps every byte until it is acknowledged, in chunks.
 *
 * <p>Invariant: {@code start <= acked <= sent <= end}, and {@code sent - acked <= WINDOW_BYTES}. Each new connection
 * starts again from {@code acked}, so the receiver may see bytes twice but never a gap.
 */
final class Outbox {
    /** An overloaded peer acknowledges several chunks at once. */
    private static final int MOST_SPARES = 3;

    private static final class Chunk {
        final Out bytes;

        @Nullable
        Chunk next;

        Chunk(Out bytes) {
            this.bytes = bytes;
        }
    }

    private @Nullable Chunk first;
    private @Nullable Chunk last;

    /** Acknowledged chunks, kept to be filled again. */
    private @Nullable Chunk spare;

    private int spares;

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
        append(new Chunk(rest));
        end += rest.size();
    }

    private void write(long epoch, Writable message, int restBytes) {
        Chunk tail = last;
        if (tail != null && tail == first) {
            dropAcknowledged(tail.bytes);
        }
        if (tail == null || tail.bytes.size() >= Wire.FRAGMENT_BYTES) {
            tail = emptyChunk(tail == null ? 256 : Wire.FRAGMENT_BYTES + 4_096);
            append(tail);
        }
        int before = tail.bytes.size();
        Wire.writeMessage(tail.bytes, epoch, message, restBytes);
        end += tail.bytes.size() - before;
    }

    private Chunk emptyChunk(int capacityIfNew) {
        Chunk chunk = spare;
        if (chunk == null) {
            return new Chunk(new Out(capacityIfNew));
        }
        spare = chunk.next;
        spares--;
        chunk.next = null;
        return chunk;
    }

    /**
     * A busy lane always has a few bytes that are not acknowledged. Moving those to the front keeps it to one small array, whose lines stay in
     * the cache. No more bytes are moved than are dropped.
     */
    private void dropAcknowledged(Out only) {
        long kept = end - acked;
        if (acked - start > kept && isReusable(only)) {
            System.arraycopy(only.array(), (int) (acked - start), only.array(), 0, (int) kept);
            only.truncate((int) kept);
            start = acked;
        }
    }

    /** A chunk that was nearly full may have taken a message of a fragment's size, and doubled for it. */
    private static boolean isReusable(Out chunk) {
        return chunk.array().length <= 4 * Wire.FRAGMENT_BYTES;
    }

    private void append(Chunk chunk) {
        if (last == null) {
            first = chunk;
        } else {
            last.next = chunk;
        }
        last = chunk;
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
        for (Chunk each = first; each != null; each = each.next) {
            Out chunk = each.bytes;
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
        while (first != null && start + first.bytes.size() <= acked) {
            Chunk chunk = first;
            first = chunk.next;
            if (first == null) {
                last = null;
            }
            start += chunk.bytes.size();
            if (spares < MOST_SPARES && isReusable(chunk.bytes)) {
                chunk.bytes.truncate(0);
                chunk.next = spare;
                spare = chunk;
                spares++;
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
            spares = 0;
        }
        endAtLastTrim = end;
        return spare != null;
    }
}
