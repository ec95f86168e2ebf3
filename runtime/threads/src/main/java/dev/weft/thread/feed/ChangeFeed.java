package dev.weft.thread.feed;

import dev.weft.Change;
import dev.weft.ThreadFailedError;
import dev.weft.jdk.JdkAccess;
import dev.weft.membership.View;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.api.RefusedCursorException;
import dev.weft.thread.base.Limits;
import dev.weft.thread.feed.FeedPage.Outcome;
import dev.weft.thread.feed.FeedPage.Part;
import dev.weft.thread.feed.Rota.Turn;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reader's side of a feed; see {@link FeedOps}. It asks each node for a page in turn, and only while it is being polled. So a feed that is
 * dropped holds at most the pages that were on their way. A page that a fault has failed is simply asked for again.
 */
public final class ChangeFeed implements ChangeStream {
    /** What a feed needs of its process. */
    public interface Cluster {
        long id();

        /** Throws {@link ThreadFailedError} once the process has left the cluster for good, and IllegalStateException once that refuses it. */
        View view();

        /** Performs {@link FeedOps#PAGE} on a thread of its own. A fault fails it with {@link ThreadFailedError}. */
        CompletableFuture<byte[]> ask(long node, byte[] request);
    }

    /** The pause between two pages of a node that has no more, while changes come and while none do. */
    private static final long BUSY_PAUSE_NANOS = 20 * Limits.MILLI;

    private static final long QUIET_PAUSE_NANOS = 50 * Limits.MILLI;
    private static final long QUIET_AFTER_NANOS = 1_000 * Limits.MILLI;

    /** In a large cluster the pause grows, so that a reader which has caught up makes at most 2,000 calls a second. */
    private static final long PAUSE_FOR_A_NODE_NANOS = Limits.MILLI / 2;

    /** How long a feed's first poll waits for the other nodes. Else a reader that makes a feed for each poll would hear only the fastest. */
    private static final long FIRST_ROUND_NANOS = 1_000 * Limits.MILLI;

    private static final int MOST_PAGES_AT_ONCE = 64;

    /** Past so many pages on their way to this process, each feed has one at a time. A dropped feed's pages count until they have come. */
    private static final int MOST_PAGES_OF_ALL_FEEDS = 4 * MOST_PAGES_AT_ONCE;

    /** A poll takes no further page once it has this much. */
    private static final int POLL_BYTES = 4 << 20;

    private static final AtomicInteger PAGES_OF_ALL_FEEDS = new AtomicInteger();

    /** What has come of asking for those shards, after that step of the cluster's restores. */
    private record Answer(List<Integer> shards, long restoreStep, CompletableFuture<byte[]> reply) {}

    private static final Answer CLOSED = new Answer(List.of(), 0, new CompletableFuture<>());

    private final Cluster cluster;
    private final String type;
    private final byte[] request;
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private final AtomicBoolean isPolled = new AtomicBoolean();
    private volatile FeedCursor cursor;
    private volatile boolean isClosed;

    // Only the thread that polls uses these.
    private @Nullable Rota rota;
    private int pagesAskedFor;
    private long lastChangeNanos = System.nanoTime();
    private boolean hasReturned;

    /** @param request is for the nodes' viewer */
    public ChangeFeed(Cluster cluster, String type, byte[] request, @Nullable String text) {
        this.cluster = cluster;
        this.type = type;
        this.request = request;
        this.cursor = FeedCursor.of(cluster.id(), type, text);
    }

    @Override
    public <R> List<R> poll(long nanos, Function<Change<byte[]>, R> decoder) throws InterruptedException {
        return poll(nanos, 0, decoder);
    }

    @Override
    public <R> List<R> pollEveryNode(long nanos, Function<Change<byte[]>, R> decoder) throws InterruptedException {
        return poll(nanos, FIRST_ROUND_NANOS, decoder);
    }

    private <R> List<R> poll(long nanos, long firstRoundsNanos, Function<Change<byte[]>, R> decoder)
            throws InterruptedException {
        if (isClosed) {
            throw new IllegalStateException("The feed is closed.");
        }
        if (!isPolled.compareAndSet(false, true)) {
            throw new IllegalStateException("Another thread is polling this feed. Give each thread a feed of its own.");
        }
        Poll poll = new Poll(nanos, firstRoundsNanos);
        try {
            poll.gather();
            List<R> decoded = new ArrayList<>(poll.changes.size());
            poll.changes.forEach(change -> decoded.add(decoder.apply(change)));
            cursor = cursor.movedTo(poll.moves, poll.shards, poll.restoreStep);
            hasReturned = true;
            return decoded;
        } finally {
            poll.taken.forEach(this::queue);
            isPolled.set(false);
        }
    }

    @Override
    public String cursor() {
        return cursor.text();
    }

    @Override
    public void close() {
        isClosed = true;
        answers.clear();
        answers.add(CLOSED);
    }

    private void queue(List<Part> parts) {
        Rota turns = Objects.requireNonNull(rota);
        long now = System.nanoTime();
        long pause = Math.max(
                now - lastChangeNanos < QUIET_AFTER_NANOS ? BUSY_PAUSE_NANOS : QUIET_PAUSE_NANOS,
                turns.groups() * PAUSE_FOR_A_NODE_NANOS);
        parts.forEach(part -> turns.add(part.shard(), part.outcome() == Outcome.UNSAVED, now + pause));
        parts.stream()
                .filter(part -> part.outcome() == Outcome.HAS_MORE)
                .forEach(part -> turns.hurry(part.shard(), now));
    }

    /** One call of {@link #poll}. If it throws, its pages are dropped, and their shards are read again from the cursor. */
    private final class Poll {
        final List<Change<byte[]>> changes = new ArrayList<>();
        final Map<Integer, Position> moves = new HashMap<>();

        /** The parts of the pages with changes. Their shards are not asked for again until the caller has those. */
        final List<List<Part>> taken = new ArrayList<>();

        int shards;
        long restoreStep;

        private final long startNanos = System.nanoTime();
        private final long limitNanos;
        private final long firstRoundsLimitNanos;
        private long firstChangeNanos;
        private int bytes;

        /** The shards that have a primary, and of which no answer has come in a feed's first poll. */
        private final BitSet unheard = new BitSet();

        Poll(long limitNanos, long firstRoundsNanos) {
            this.limitNanos = limitNanos;
            this.firstRoundsLimitNanos = Math.max(limitNanos, firstRoundsNanos);
        }

        void gather() throws InterruptedException {
            do {
                long untilNextTurn = askThoseDue();
                Answer answer = answers.poll(Math.min(untilNextTurn, leftNanos()), TimeUnit.NANOSECONDS);
                for (; answer != null && !isClosed; answer = bytes < POLL_BYTES ? answers.poll() : null) {
                    take(answer);
                }
            } while (leftNanos() > 0 && !isClosed);
        }

        private long leftNanos() {
            long now = System.nanoTime();
            long left = (unheard.isEmpty() ? limitNanos : firstRoundsLimitNanos) - (now - startNanos);
            if (changes.isEmpty()) {
                return left;
            }
            return unheard.isEmpty() || bytes >= POLL_BYTES
                    ? 0
                    : Math.min(left, FIRST_ROUND_NANOS - (now - firstChangeNanos));
        }

        /** Returns how long it may wait before it looks again. */
        private long askThoseDue() {
            Rota turns = look();
            if (turns == null) {
                return QUIET_PAUSE_NANOS;
            }
            for (Turn turn; mayAsk() && (turn = turns.next()) != null; ) {
                long early = turn.dueNanos() - System.nanoTime();
                if (early > 0) {
                    return Math.min(early, QUIET_PAUSE_NANOS);
                }
                turns.take(turn);
                ask(turn);
            }
            return QUIET_PAUSE_NANOS;
        }

        /** Follows the cluster's view. Returns null while no shard can be read. */
        private @Nullable Rota look() {
            View view = cluster.view();
            if (view.shards().count() == 0) {
                return null;
            }
            if (view.restoration().step() != restoreStep && !moves.isEmpty()) {
                cursor.movedTo(moves, shards, restoreStep)
                        .requireFit(shards, view.restoration().step());
            }
            boolean isFirstLook = shards == 0;
            shards = view.shards().count();
            restoreStep = view.restoration().step();
            cursor.requireFit(shards, restoreStep);
            if (view.restoration().isUnderWay()) {
                return null;
            }
            rota = rota == null ? new Rota(view.shards(), System.nanoTime()) : rota;
            rota.follow(view.shards());
            for (int shard = 0; isFirstLook && !hasReturned && shard < shards; shard++) {
                unheard.set(shard, view.shards().primary(shard) != 0);
            }
            return rota;
        }

        private boolean mayAsk() {
            return pagesAskedFor == 0
                    || (pagesAskedFor < MOST_PAGES_AT_ONCE && PAGES_OF_ALL_FEEDS.get() < MOST_PAGES_OF_ALL_FEEDS);
        }

        private void ask(Turn turn) {
            FeedCursor from = cursor;
            byte[] question =
                    FeedOps.request(type, request, turn.shards(), shard -> moves.getOrDefault(shard, from.in(shard)));
            Answer answer = new Answer(
                    turn.shards(), restoreStep, cluster.ask(turn.group().node(), question));
            pagesAskedFor++;
            PAGES_OF_ALL_FEEDS.incrementAndGet();
            var _ = answer.reply.whenComplete((_, _) -> {
                PAGES_OF_ALL_FEEDS.decrementAndGet();
                if (!isClosed) {
                    answers.add(answer);
                }
            });
        }

        private void take(Answer answer) {
            pagesAskedFor--;
            answer.shards.forEach(unheard::clear);
            FeedPage page = null;
            try {
                page = pageOf(answer);
            } finally {
                if (page == null) {
                    queue(answer.shards.stream()
                            .map(shard -> new Part(shard, Outcome.ELSEWHERE, Position.START))
                            .toList());
                }
            }
            if (page != null) {
                take(page);
            }
        }

        /** Null if it is to be asked for again. */
        private @Nullable FeedPage pageOf(Answer answer) {
            if (answer.reply.isCompletedExceptionally()) {
                Throwable thrown = answer.reply.exceptionNow();
                if (thrown instanceof ThreadFailedError) {
                    return null;
                }
                throw JdkAccess.unchecked(thrown);
            }
            byte[] reply = answer.reply.resultNow();
            FeedPage page = FeedPage.read(new In(reply));
            if (page.refusal() != null) {
                throw new RefusedCursorException(page.refusal());
            }
            for (Part part : page.parts()) {
                if (part.outcome() == Outcome.UNREADABLE) {
                    throw new IllegalStateException("The feed cannot go on: a state of " + type + " in shard "
                            + part.shard() + " is on disk, and no copy of that can be read. See the nodes' logs.");
                }
            }
            bytes += page.changes().isEmpty() ? 0 : reply.length;
            return answer.restoreStep == restoreStep && shards > 0 ? page : null;
        }

        private void take(FeedPage page) {
            page.parts().forEach(part -> moves.put(part.shard(), part.position()));
            if (page.changes().isEmpty()) {
                queue(page.parts());
                return;
            }
            lastChangeNanos = System.nanoTime();
            firstChangeNanos = changes.isEmpty() ? lastChangeNanos : firstChangeNanos;
            changes.addAll(page.changes());
            taken.add(page.parts());
        }
    }
}
