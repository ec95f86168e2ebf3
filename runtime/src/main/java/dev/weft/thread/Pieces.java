package dev.weft.thread;

import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Piece;
import dev.weft.thread.Message.PieceTaken;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;

/**
 * Sends large arguments and results ahead of their thread, a few pieces at a time. Whole, they would be copied under the
 * loop lock, and keep every other thread's calls and returns waiting in the lane behind them.
 *
 * <p>The head stays where it is meanwhile, so it can be interrupted. Its call or return then follows the pieces in their
 * lane, with an empty payload. A thread therefore has at most one such value on its way to a member.
 *
 * <p>While pieces move, the waiting threads count as getting on. When none does, their {@link Deadlines} run.
 */
final class Pieces {
    static final int PIECE_BYTES = 64 << 10;
    static final int LARGEST_WHOLE_BYTES = 4 * PIECE_BYTES;

    /** Pieces that one peer has not yet taken. It is twice a lane's window, so that the lane stays full. */
    static final int WINDOW = 8;

    private static final long STALLED_NANOS = 400 * Limits.MILLI;

    /** A value on its way out. */
    private static final class Sending {
        final Strand strand;
        final byte[] value;

        /** Its stream's {@code piecesSent} at which it would be done, had it the stream to itself. */
        final long due;

        int sent;

        Sending(Strand strand, byte[] value, long piecesSent) {
            this.due = piecesSent + value.length / PIECE_BYTES;
            this.strand = strand;
            this.value = value;
        }
    }

    /** What goes to one peer. A smaller value overtakes larger ones, but none waits for ever. */
    private static final class Stream {
        final PriorityQueue<Sending> waiting = new PriorityQueue<>(Comparator.comparingLong(sending -> sending.due));

        /** The threads whose pieces the peer may hold, and whose heads have not followed yet. */
        final List<Strand> ahead = new ArrayList<>();

        long piecesSent;
        int untaken;
        long movedNanos;
    }

    /** A value on its way in. */
    private static final class Receiving {
        final long from;
        final List<byte[]> pieces = new ArrayList<>();
        boolean headArrived;

        Receiving(long from) {
            this.from = from;
        }
    }

    private final Loop loop;
    private final Messenger messenger;
    private final Strands strands;
    private final LongPredicate isGone;
    private final Map<Long, Stream> streams = new LinkedHashMap<>();
    private final Map<ThreadId, Receiving> received = new LinkedHashMap<>();
    private boolean ticking;

    Pieces(Loop loop, Messenger messenger, Strands strands, LongPredicate isGone) {
        this.loop = loop;
        this.messenger = messenger;
        this.strands = strands;
        this.isGone = isGone;
    }

    // The sender

    /** Returns the payload for the call or return, once that may leave. On the strand's own thread, without the lock. */
    byte[] sendAhead(Strand strand, long to, Op op, byte[] value) {
        if (value.length > LARGEST_WHOLE_BYTES && op == Op.INVOKE) {
            send(strand, to, value);
            return Reply.EMPTY;
        }
        return value;
    }

    Reply sendAhead(Strand strand, long to, Op op, Reply reply) {
        return reply.payload().length <= LARGEST_WHOLE_BYTES
                ? reply
                : new Reply(reply.kind(), sendAhead(strand, to, op, reply.payload()));
    }

    private void send(Strand strand, long to, byte[] value) {
        Sending sending;
        try (var _ = loop.lock()) {
            Stream stream = streams.computeIfAbsent(to, this::open);
            sending = new Sending(strand, value, stream.piecesSent);
            stream.waiting.add(sending);
            stream.ahead.add(strand);
            pump(to, stream);
        }
        strand.await(() -> sending.sent == value.length);
    }

    private Stream open(long to) {
        messenger.expect(to, 1);
        startTicking();
        return new Stream();
    }

    private void pump(long to, Stream stream) {
        while (stream.untaken < WINDOW && !stream.waiting.isEmpty()) {
            Sending sending = stream.waiting.element();
            int from = sending.sent;
            sending.sent = Math.min(from + PIECE_BYTES, sending.value.length);
            byte[] bytes = Arrays.copyOfRange(sending.value, from, sending.sent);
            messenger.send(to, Lane.THREADS, new Piece(sending.strand.id, from == 0, bytes));
            stream.piecesSent++;
            stream.untaken++;
            stream.movedNanos = loop.nanoTime();
            if (sending.sent == sending.value.length) {
                stream.waiting.remove();
                sending.strand.wake();
            }
        }
    }

    void taken(long from) {
        Stream stream = streams.get(from);
        if (stream != null) {
            stream.untaken--;
            pump(from, stream);
        }
    }

    /** Returns whether the stream is over. */
    private boolean tend(long to, Stream stream) {
        stream.waiting.removeIf(sending -> sending.strand.death != null);
        stream.ahead.removeIf(strand -> {
            if (strand.death != null) {
                messenger.send(to, Lane.THREADS, new Piece(strand.id, true, Reply.EMPTY));
            }
            return strand.death != null || !strand.hasHead() || strands.get(strand.id) != strand;
        });
        boolean gone = isGone.test(to);
        if (gone) {
            for (Sending sending = stream.waiting.poll(); sending != null; sending = stream.waiting.poll()) {
                sending.sent = sending.value.length;
                sending.strand.wake();
            }
        } else if (loop.nanoTime() - stream.movedNanos > STALLED_NANOS) {
            stream.waiting.forEach(sending -> sending.strand.progress.stall(loop.nanoTime()));
        }
        return gone || (stream.untaken == 0 && stream.ahead.isEmpty());
    }

    // The receiver

    void receive(long from, Piece piece) {
        if (piece.bytes().length == 0) {
            received.computeIfPresent(
                    piece.thread(), (_, value) -> value.from == from && !value.headArrived ? null : value);
            return;
        }
        if (piece.first()) {
            received.put(piece.thread(), new Receiving(from));
            startTicking();
        }
        Receiving value = received.get(piece.thread());
        if (value != null) {
            value.pieces.add(piece.bytes());
        }
        messenger.send(from, Lane.THREADS, new PieceTaken());
    }

    /** The thread's call or return has come, whether or not anything will take it up. */
    void headArrived(ThreadId thread) {
        Receiving value = received.isEmpty() ? null : received.get(thread);
        if (value != null) {
            value.headArrived = true;
        }
    }

    /** The value for which a call's or return's payload stands. On the strand's own thread, without the lock. */
    byte[] whole(Strand strand, Op op, byte[] payload) {
        return payload.length == 0 && op == Op.INVOKE ? join(strand) : payload;
    }

    Reply whole(Strand strand, Op op, Reply reply) {
        return reply.payload().length > 0 || op != Op.INVOKE ? reply : new Reply(reply.kind(), join(strand));
    }

    private byte[] join(Strand strand) {
        Receiving value;
        try (var _ = loop.lock()) {
            strand.checkAlive(); // a dead thread's pieces may have been dropped
            value = received.remove(strand.id);
        }
        if (value == null) {
            return Reply.EMPTY;
        }
        ByteBuffer whole = ByteBuffer.allocate(
                value.pieces.stream().mapToInt(piece -> piece.length).sum());
        value.pieces.forEach(whole::put);
        return whole.array();
    }

    private boolean isOrphan(ThreadId thread, Receiving value) {
        Strand strand = strands.get(thread);
        return value.headArrived ? strand == null || strand.death != null : isGone.test(value.from);
    }

    private void startTicking() {
        if (!ticking) {
            ticking = true;
            loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        received.entrySet().removeIf(of -> isOrphan(of.getKey(), of.getValue()));
        streams.entrySet().removeIf(of -> {
            boolean over = tend(of.getKey(), of.getValue());
            if (over) {
                messenger.expect(of.getKey(), -1);
            }
            return over;
        });
        if (!streams.isEmpty() || !received.isEmpty()) {
            startTicking();
        }
    }
}
