package dev.weft.thread;

import dev.weft.jdk.JdkAccess;
import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.call.ScanCursor;
import dev.weft.thread.call.ScanOps;
import dev.weft.thread.message.Reply;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * The caller's side of a scan; see {@link ScanOps}. A few shards' pages are on their way at a time, each on a thread of its own, and a further one is asked
 * for only when one has been taken. So a scan that is dropped leaves nothing to close. After {@link #hasNext} has thrown, the scan can go on.
 */
public final class Scan implements Iterator<byte[]> {
    /** More would only crowd out the nodes' other threads. */
    private static final int PAGES_FOR_A_NODE = 2;

    private static final int MOST_PAGES_AT_ONCE = 64;

    private record Fetch(int shard, ScanCursor from, CompletableFuture<In> page) {}

    private final ProcessParts process;
    private final String type;
    private final byte[] request;
    private final Deque<Fetch> fetches = new ArrayDeque<>();
    private In page = new In(Bytes.NONE);
    private final long width;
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
        return (nextShard - fetches.size()) / (double) Math.max(1, process.shardCount());
    }

    @Override
    public boolean hasNext() {
        while (page.remaining() == 0) {
            // A cluster that has never been ready has no shards. The call on the first one waits for that.
            for (int shards = Math.max(1, process.shardCount()); nextShard < shards && fetches.size() < width; ) {
                fetch(nextShard++, new ScanCursor());
            }
            if (fetches.isEmpty()) {
                return false;
            }
            page = take(fetches.remove());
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

    private In take(Fetch fetch) {
        try {
            In taken = fetch.page.join();
            ScanCursor next = ScanCursor.read(taken);
            if (!next.isAtEnd()) {
                fetch(fetch.shard, next);
            }
            return taken;
        } catch (CompletionException e) {
            // This page says only where to go on.
            Out empty = new Out();
            fetch.from.write(empty);
            fetches.add(new Fetch(fetch.shard, fetch.from, CompletableFuture.completedFuture(new In(empty.toBytes()))));
            throw JdkAccess.unchecked(Objects.requireNonNull(e.getCause()));
        }
    }

    private void fetch(int shard, ScanCursor from) {
        fetches.add(new Fetch(
                shard,
                from,
                CompletableFuture.supplyAsync(
                        () -> page(process, type, shard, request, from), Thread::startVirtualThread)));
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
