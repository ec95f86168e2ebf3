package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.membership.Restoration;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.BackupOps;
import dev.weft.thread.call.DirectoryOps;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.CommittedStates;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The whole cluster's saved states, for a tool that is a member. It needs no application class. A method throws {@link
 * ThreadFailedError} if a failure or a shard's move got in its way, and may then be called again.
 */
public final class SavedStates {
    private static final Executor THREAD_EACH = Thread::startVirtualThread;

    private static final int PAGES_OF_A_SHARD = 64;

    private final ThreadRuntime runtime;

    public SavedStates(ThreadRuntime runtime) {
        this.runtime = runtime;
    }

    public int shards() {
        return map().count();
    }

    public boolean isEmpty() {
        return IntStream.range(0, shards())
                .allMatch(shard -> ask(BackupOps.IS_EMPTY, shard, Reply.EMPTY).yes());
    }

    /** Whether the nodes' application could use objects that are stored under this class name. One node is asked. */
    public boolean hasClass(String storedName) {
        return ask(BackupOps.HAS_CLASS, 0, storedName.getBytes(StandardCharsets.UTF_8))
                .yes();
    }

    /** How many pages {@link #keys} has. An object is always on the same one. */
    public int pagesOfKeys() {
        return shards() * PAGES_OF_A_SHARD;
    }

    /** Some keys of the objects that are stored under this class name, for a process that has no room for all. */
    public List<String> keys(String storedName, int page) {
        Ref shard = Ref.of(storedName, Integer.toString(page / PAGES_OF_A_SHARD));
        Out share = new Out().varint(page % PAGES_OF_A_SHARD).varint(PAGES_OF_A_SHARD);
        return DirectoryOps.listed(
                        new In(ask(DirectoryOps.LIST, shard, share.toBytes()).payload()), runtime::exists)
                .stream()
                .map(Ref::key)
                .toList();
    }

    /** Passes on every object as it was at one moment during the call; see {@link BackupExports}. One at a time. */
    public void export(Consumer<SavedState> sink) {
        cut();
        CommittedStates committed = new CommittedStates(sink);
        for (int shard = 0, shards = shards(); shard < shards; shard++) {
            byte[] page;
            do {
                page = ask(BackupOps.EXPORT, shard, Reply.EMPTY).payload();
                SavedState.readAll(page).forEach(committed);
            } while (page.length > 0);
        }
        committed.finish();
    }

    /**
     * Adds a page of one shard's objects and wake-ups, and returns when they are saved. Throws {@link RefusedError} if the
     * restore has gone past that step.
     */
    public void add(Restoration filling, int shard, byte[] page) {
        ask(
                BackupOps.IMPORT,
                shard,
                new Out().varint(filling.step()).bytes(page).toBytes());
    }

    private void cut() {
        ShardMap map = map();
        Map<Long, Integer> oneShardOfEachNode = new HashMap<>();
        IntStream.range(0, map.count()).forEach(shard -> oneShardOfEachNode.putIfAbsent(map.primary(shard), shard));
        Collection<Integer> shards = oneShardOfEachNode.values();
        askAtOnce(BackupOps.IS_EMPTY, shards); // so that no write is held back while a connection is made
        long[] atCut = stamps(askAtOnce(BackupOps.CUT, shards), map.count());
        long[] atResume = stamps(askAtOnce(BackupOps.RESUME, shards), map.count());
        if (!Arrays.equals(atCut, atResume) || Arrays.stream(atCut).anyMatch(stamp -> stamp == 0)) {
            throw new ThreadFailedError("a shard was moving, or a node was slow to answer");
        }
    }

    /** By shard; 0 where nobody answered for one, or two nodes did. */
    private static long[] stamps(List<Reply> replies, int shards) {
        long[] stamps = new long[shards];
        int[] answers = new int[shards];
        for (Reply reply : replies) {
            for (In in = new In(reply.payload()); in.remaining() > 0; ) {
                int shard = in.count();
                long stamp = in.varint();
                stamps[shard] = ++answers[shard] == 1 ? stamp : 0;
            }
        }
        return stamps;
    }

    private List<Reply> askAtOnce(Op op, Collection<Integer> shards) {
        List<CompletableFuture<Reply>> replies = shards.stream()
                .map(shard -> CompletableFuture.supplyAsync(() -> ask(op, shard, Reply.EMPTY), THREAD_EACH))
                .toList();
        try {
            // All of them end first, so that no late one runs into the next attempt.
            CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Error error ? error : new AssertionError(e);
        }
        return replies.stream().map(CompletableFuture::join).toList();
    }

    private Reply ask(Op op, int shard, byte[] payload) {
        return ask(op, Ref.of("", Integer.toString(shard)), payload);
    }

    private Reply ask(Op op, Ref shard, byte[] payload) {
        ThreadSegment segment = runtime.segment();
        Reply reply = CallParts.of(segment).calls().perform(segment, op, shard, payload);
        if (reply.kind() == Reply.Kind.FAILED) {
            throw new ThreadFailedError(reply.text());
        }
        if (reply.kind() == Reply.Kind.MOVED) { // only a node that asks itself gets this answer
            throw new ThreadFailedError("shard " + shard.key() + " is moving, or takes no writes");
        }
        return reply;
    }

    private ShardMap map() {
        LocalMember local = ThreadParts.of(runtime.segment()).local();
        try (var _ = local.loop.lock()) {
            return local.view().shards();
        }
    }
}
