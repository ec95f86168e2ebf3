package dev.weft.thread.call;

import dev.weft.inspect.MethodName;
import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.CallMessages.Piece;
import dev.weft.thread.call.CallMessages.PieceTaken;
import dev.weft.thread.deadline.Deadlines;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.Bytes;
import dev.weft.wire.LargeArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends large arguments and results ahead of their thread, a few pieces at a time. Whole, they would be copied under
 * the loop lock, and keep every other thread's calls and returns waiting in the lane behind them.
 *
 * <p>The head stays where it is meanwhile, so it can be interrupted. Its call or return then follows the pieces in
 * their lane, with an empty payload. A thread therefore has at most one such value on its way to a member.
 *
 * <p>While pieces move, the waiting threads count as making progress. When none does, their {@link Deadlines} run.
 *
 * <p>A result is a copy, and thousands of threads may want one at once. So a method that has given a sizeable result waits
 * for {@linkplain ResultRoom room} before it runs and before its result is copied. Large results have their own, so that
 * the others do not wait for them.
 */
public final class LargeTransfers {
    public static final int PIECE_BYTES = 64 << 10;
    static final int LARGEST_WHOLE_BYTES = 4 * PIECE_BYTES;

    /** Pieces that one peer has not yet taken. It is twice a lane's window, so that the lane stays full. */
    public static final int WINDOW = 8;

    /** A value of this size is too large for each live thread to have a copy. */
    private static final int SIZEABLE_BYTES = 4 << 10;

    /** A lane that has this much in it takes no more sizeable results whole. */
    private static final long FULL_LANE_BYTES = 2 << 20;

    private static final long STALLED_NANOS = 400 * Limits.MILLI;

    /** A value on its way out. */
    private static final class Sending {
        final ThreadSegment segment;
        final byte[] value;

        /** Null for arguments. */
        final @Nullable ResultRoom room;

        /** Its stream's {@code piecesSent} at which it would be done, had it the stream to itself. */
        final long due;

        int sent;

        Sending(ThreadSegment segment, byte[] value, @Nullable ResultRoom room, long piecesSent) {
            this.due = piecesSent + value.length / PIECE_BYTES;
            this.segment = segment;
            this.value = value;
            this.room = room;
        }
    }

    /** What goes to one peer. A smaller value overtakes larger ones, but none waits for ever. */
    private static final class Stream {
        final PriorityQueue<Sending> waiting = new PriorityQueue<>(Comparator.comparingLong(sending -> sending.due));

        /** The threads whose pieces the peer may hold, and whose heads have not followed yet. */
        final List<ThreadSegment> ahead = new ArrayList<>();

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

    final IncomingArguments arguments;

    private final Loop loop;
    private final LocalMember local;
    private final ThreadSegments segments;
    private final LongPredicate isGone;
    private final Map<Long, Stream> streams = new LinkedHashMap<>();
    private final Map<ThreadId, Receiving> received = new LinkedHashMap<>();
    private final ResultRoom forLarge = new ResultRoom();
    private final ResultRoom forSizeable = new ResultRoom();

    /** By the largest result that each method has given. */
    private final Map<MethodName, ResultRoom> rooms = new ConcurrentHashMap<>();

    private boolean ticking;

    public LargeTransfers(Loop loop, LocalMember local, ThreadSegments segments, LongPredicate isGone) {
        this.loop = loop;
        this.local = local;
        this.segments = segments;
        this.isGone = isGone;
        arguments = new IncomingArguments(local);
        if (local.hasShards()) {
            local.shards().room().budget().count("results", () -> forLarge.bytes() + forSizeable.bytes());
        }
    }

    /** What a call's arguments count for in the heap. Small ones count for nothing. */
    public static long countedBytes(byte[] arguments) {
        return countedBytes(arguments.length);
    }

    public static long countedBytes(int length) {
        return length < SIZEABLE_BYTES ? 0 : MemoryBudget.footprint(length);
    }

    public void register(Inbox inbox) {
        inbox.on(Piece.TAG, (from, in) -> receive(from, Piece.read(in)));
        inbox.on(PieceTaken.TAG, (from, _) -> taken(from));
    }

    // The sender

    /**
     * Returns the payload for the call or return, once that may leave. On the segment's own thread, without the lock.
     */
    byte[] sendAhead(ThreadSegment segment, long to, Op op, byte[] value) {
        if (value.length > LARGEST_WHOLE_BYTES && op == Op.INVOKE) {
            send(segment, to, value, null);
            return Reply.EMPTY;
        }
        return value;
    }

    static boolean mayGoAhead(Reply reply) {
        return reply.payload().length >= SIZEABLE_BYTES;
    }

    /** For a reply that {@link #mayGoAhead}. */
    Reply sendAhead(Route call, long to, Reply reply) {
        int size = reply.payload().length;
        if (call.op != Op.INVOKE) {
            return reply;
        }
        boolean large = size > LARGEST_WHOLE_BYTES;
        ResultRoom room = large ? forLarge : forSizeable;
        MethodName method = call.frame == null ? null : call.frame.method();
        if (method != null && (large || !rooms.containsKey(method))) {
            rooms.put(method, room);
        }
        if (!large && !isFull(to)) {
            return reply;
        }
        send(call.segment, to, reply.payload(), room);
        return new Reply(reply.kind(), Reply.EMPTY);
    }

    private boolean isFull(long to) {
        try (var _ = loop.lock()) {
            return local.links.backlog(to, Lane.THREADS) > FULL_LANE_BYTES;
        }
    }

    /** On the segment's own thread, without the lock. */
    void awaitRoom(ThreadSegment segment, long caller, MethodName method) {
        ResultRoom room = forLarge.isFull() || forSizeable.isFull() ? rooms.get(method) : null;
        if (room != null && room.isFull()) {
            room.awaitTurn(segment, caller);
        }
    }

    private void send(ThreadSegment segment, long to, byte[] value, @Nullable ResultRoom room) {
        Sending sending;
        try (var _ = loop.lock()) {
            Stream stream = streams.computeIfAbsent(to, this::open);
            sending = new Sending(segment, value, room, stream.piecesSent);
            stream.waiting.add(sending);
            stream.ahead.add(segment);
            if (room != null) {
                room.take(to, value.length);
            }
            pump(to, stream);
        }
        segment.await(() -> sending.sent == value.length);
    }

    private Stream open(long to) {
        local.expect(to, 1);
        startTicking();
        return new Stream();
    }

    private void pump(long to, Stream stream) {
        while (stream.untaken < WINDOW && !stream.waiting.isEmpty()) {
            Sending sending = stream.waiting.element();
            int from = sending.sent;
            sending.sent = Math.min(from + PIECE_BYTES, sending.value.length);
            byte[] bytes = Bytes.copy(sending.value, from, sending.sent - from);
            local.send(to, Lane.THREADS, new Piece(sending.segment.id, from == 0, bytes));
            stream.piecesSent++;
            stream.untaken++;
            stream.movedNanos = loop.nanoTime();
            if (sending.sent == sending.value.length) {
                stream.waiting.remove();
                finish(to, sending);
            }
        }
    }

    private void finish(long to, Sending sending) {
        sending.sent = sending.value.length;
        if (sending.room != null) {
            sending.room.giveBack(to, sending.value.length);
        }
        sending.segment.wake();
    }

    private void taken(long from) {
        Stream stream = streams.get(from);
        if (stream != null) {
            stream.untaken--;
            pump(from, stream);
        }
    }

    /** Returns whether the stream is over. */
    private boolean tend(long to, Stream stream) {
        boolean gone = isGone.test(to);
        for (Sending sending : List.copyOf(stream.waiting)) {
            if (gone || sending.segment.death() != null) {
                stream.waiting.remove(sending);
                finish(to, sending);
            }
        }
        stream.ahead.removeIf(segment -> {
            if (segment.death() != null) {
                local.send(to, Lane.THREADS, new Piece(segment.id, true, Reply.EMPTY));
            }
            return segment.death() != null || !segment.hasHead() || !segments.has(segment);
        });
        if (loop.nanoTime() - stream.movedNanos > STALLED_NANOS) {
            stream.waiting.forEach(sending -> sending.segment.stallAt(loop.nanoTime()));
            forLarge.stall(to, loop.nanoTime());
            forSizeable.stall(to, loop.nanoTime());
        }
        return gone || (stream.untaken == 0 && stream.ahead.isEmpty());
    }

    // The receiver

    private void receive(long from, Piece piece) {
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
        local.send(from, Lane.THREADS, new PieceTaken());
    }

    /** The thread's call or return has come, whether or not anything will take it up. */
    void headArrived(ThreadId thread) {
        Receiving value = received.isEmpty() ? null : received.get(thread);
        if (value != null) {
            value.headArrived = true;
        }
    }

    /** The value for which a call's or return's payload stands. On the segment's own thread, without the lock. */
    byte[] whole(ThreadSegment segment, Op op, byte[] payload) {
        return payload.length == 0 && op == Op.INVOKE ? join(segment) : payload;
    }

    Reply whole(ThreadSegment segment, Op op, Reply reply) {
        return reply.payload().length > 0 || op != Op.INVOKE ? reply : new Reply(reply.kind(), join(segment));
    }

    /** Whether no part of the reply has come ahead of it. */
    boolean isWhole(ThreadId thread, Reply reply) {
        return reply.payload().length > 0 || !received.containsKey(thread);
    }

    private byte[] join(ThreadSegment segment) {
        Receiving value;
        try (var _ = loop.lock()) {
            segment.checkAlive(); // a dead thread's pieces may have been dropped
            value = received.remove(segment.id);
        }
        if (value == null) {
            return Reply.EMPTY;
        }
        ByteBuffer whole = ByteBuffer.wrap(LargeArrays.bytes(
                value.pieces.stream().mapToInt(piece -> piece.length).sum()));
        value.pieces.forEach(whole::put);
        return whole.array();
    }

    private boolean isOrphan(ThreadId thread, Receiving value) {
        ThreadSegment segment = segments.get(thread);
        return value.headArrived ? segment == null || segment.death() != null : isGone.test(value.from);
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
                local.expect(of.getKey(), -1);
            }
            return over;
        });
        if (!streams.isEmpty() || !received.isEmpty()) {
            startTicking();
        }
    }
}
