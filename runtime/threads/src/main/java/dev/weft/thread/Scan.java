package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.jdk.JdkAccess;
import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.call.ScanCursor;
import dev.weft.thread.call.ScanOps;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of a scan; see {@link ScanOps}. A few shards' pages are on their way at a time, each on a thread of its own, and a further one is asked
 * for only when one has been taken. So a scan that is dropped leaves nothing to close. After {@link #hasNext} has thrown, the scan can go on.
 *
 * <p>A page's fault is its caller's fault. A caller that lived on with the error would leave its monitors as for any exception, and so save half a hold.
 */
public final class Scan implements Iterator<byte[]> {
    /** More would only crowd out the nodes' other threads. */
    private static final int PAGES_FOR_A_NODE = 2;

    private static final int MOST_PAGES_AT_ONCE = 64;

    /** Past so many pages on their way to this process, no scan reads ahead. A dropped scan's pages count until they have come. */
    private static final int MOST_PAGES_OF_ALL_SCANS = 2 * MOST_PAGES_AT_ONCE;

    private static final AtomicInteger PAGES_OF_ALL_SCANS = new AtomicInteger();

    /** Where a shard that has been begun is to go on. */
    private record Place(int shard, ScanCursor from) {}

    private record Fetch(int shard, ScanCursor from, CompletableFuture<In> page) {
        /** The same, with a page that says only where to go on. */
        Fetch emptied() {
            Out empty = new Out();
            from.write(empty);
            return new Fetch(shard, from, CompletableFuture.completedFuture(new In(empty.toBytes())));
        }
    }

    private final ProcessParts process;
    private final String type;
    private final byte[] request;
    private final List<Fetch> fetches = new ArrayList<>();
    private final Queue<Place> begun = new ArrayDeque<>();
    private In page = new In(Bytes.NONE);
    private final long width;
    private final Thread maker = Thread.currentThread();

    /** The segment that waits for a page. Guarded by the loop lock. */
    private @Nullable ThreadSegment waiting;

    private int nextShard;

    Scan(ProcessParts process, String type, byte[] request) {
        this.process = process;
        this.type = type;
        this.request = request;
        try (var _ = process.loop().lock()) {
            ShardMap map = process.membership().view().shards();
            long nodes = IntStream.range(0, map.count())
                    .mapToLong(map::primary)
                    .distinct()
                    .count();
            width = Math.clamp(PAGES_FOR_A_NODE * nodes, PAGES_FOR_A_NODE, MOST_PAGES_AT_ONCE);
        }
    }

    /** The share of the shards that have been read to their end. */
    public double progress() {
        return (nextShard - fetches.size() - begun.size()) / (double) Math.max(1, process.shardCount());
    }

    @Override
    public boolean hasNext() {
        while (page.remaining() == 0) {
            fetchMore(true);
            if (fetches.isEmpty()) {
                return false;
            }
            page = take(awaitAny());
        }
        return true;
    }

    @Override
    public byte[] next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return page.bytes();
    }

    /** Waits as a call does, so that the caller's death ends the wait. No failed page waits behind a slow one. */
    private Fetch awaitAny() {
        ThreadSegment segment = process.segment();
        segment.await(() -> {
            waiting = firstDone().isPresent() ? null : segment;
            return waiting == null;
        });
        return firstDone().orElseThrow();
    }

    private Optional<Fetch> firstDone() {
        return fetches.stream().filter(fetch -> fetch.page.isDone()).findFirst();
    }

    private In take(Fetch fetch) {
        if (fetch.page.isCompletedExceptionally()) {
            // One fault fails many pages, and is reported once.
            fetches.replaceAll(each -> each.page.isCompletedExceptionally() ? each.emptied() : each);
            Throwable thrown = fetch.page.exceptionNow();
            if (thrown instanceof ThreadFailedError) {
                failCaller("a page of its scan failed: " + thrown.getMessage());
            }
            throw JdkAccess.unchecked(thrown);
        }
        fetches.remove(fetch);
        In taken = fetch.page.resultNow();
        ScanCursor next = ScanCursor.read(taken);
        if (!next.isAtEnd()) {
            begun.add(new Place(fetch.shard, next));
            fetchMore(false);
        }
        return taken;
    }

    /** A worker of a parallel stream passes its error on to the thread whose stream that is. */
    private void failCaller(String reason) {
        ThreadSegment segment = process.segment();
        try (var _ = process.loop().lock()) {
            ThreadSegment leader = ForkJoinTask.inForkJoinPool() ? ThreadSegments.of(maker) : null;
            if (leader != null && leader.loop() == process.loop()) {
                leader.kill(reason);
            }
            segment.kill(reason);
        }
        segment.checkAlive();
    }

    /** A caller that is about to wait always gets one page. */
    private void fetchMore(boolean isAwaited) {
        // A cluster that has never been ready has no shards. The call on the first one waits for that.
        int shards = isAwaited ? Math.max(1, process.shardCount()) : 0;
        while ((!begun.isEmpty() || nextShard < shards)
                && fetches.size() < width
                && ((isAwaited && fetches.isEmpty()) || PAGES_OF_ALL_SCANS.get() < MOST_PAGES_OF_ALL_SCANS)) {
            Place place = begun.isEmpty() ? new Place(nextShard++, new ScanCursor()) : begun.remove();
            fetch(place.shard, place.from);
        }
    }

    private void fetch(int shard, ScanCursor from) {
        PAGES_OF_ALL_SCANS.incrementAndGet();
        CompletableFuture<In> asked = CompletableFuture.supplyAsync(
                () -> page(process, type, shard, request, from), Thread::startVirtualThread);
        fetches.add(new Fetch(shard, from, asked));
        var _ = asked.whenComplete((_, _) -> {
            PAGES_OF_ALL_SCANS.decrementAndGet();
            wakeCaller();
        });
    }

    private void wakeCaller() {
        try (var _ = process.loop().lock()) {
            if (waiting != null) {
                waiting.wake();
            }
        }
    }

    /** One page, with the next cursor ahead of its results. */
    static In page(ProcessParts process, String type, int shard, byte[] request, ScanCursor from) {
        Out payload = new Out().bytes(request);
        from.write(payload);
        while (true) {
            Reply reply = process.perform(ScanOps.SCAN, Ref.of(type, Integer.toString(shard)), payload.toBytes());
            if (reply.kind() != Reply.Kind.MOVED) { // only a node that asks itself gets this answer
                return new In(reply.payload());
            }
            process.segment().pause(Limits.MILLI);
        }
    }
}
