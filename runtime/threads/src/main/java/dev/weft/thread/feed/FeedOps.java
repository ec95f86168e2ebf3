package dev.weft.thread.feed;

import dev.weft.Change;
import dev.weft.replication.DeletedKeys;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Operations;
import dev.weft.thread.feed.FeedPage.Outcome;
import dev.weft.thread.feed.FeedPage.Part;
import dev.weft.thread.feed.ShardReader.Found;
import dev.weft.thread.message.Op;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of a feed. It makes one page of the changes in its shards: it reads them, waits until they are saved, and shows them to the
 * application's {@link Viewer}. It remembers no reader, and no write waits for one.
 */
public final class FeedOps {
    /** The request is a {@link #request}, and the reply a {@link FeedPage}. It goes to a node, so that no unserved shard holds up the others. */
    public static final Op PAGE = Op.onMember(42);

    /** Reading ends after this many bytes, and so does viewing. */
    private static final int PAGE_BYTES = 256 * 1024;

    /** And each of the two after this long. */
    private static final long STAGE_NANOS = 100 * Limits.MILLI;

    /** How long a shard that is slow to save holds up those that have saved. */
    private static final long PATIENCE_NANOS = 200 * Limits.MILLI;

    /** How much longer a page that has nothing yet waits for states that are on disk. */
    private static final long DISK_NANOS = 500 * Limits.MILLI;

    private final LocalMember local;
    private final Application app;
    private final RecordSets sets;
    private final Migration migration;
    private final LongSupplier nowMillis;
    private final FailedReads failedReads = new FailedReads();

    public FeedOps(LocalMember local, Application app, RecordSets sets, Migration migration, LongSupplier nowMillis) {
        this.local = local;
        this.app = app;
        this.sets = sets;
        this.migration = migration;
        this.nowMillis = nowMillis;
    }

    public void register(Operations operations) {
        operations.onServedShard(
                PAGE, request -> new Making(new In(request)).page().toBytes());
    }

    /** The shards are read in that order, for as long as the page has room. */
    static byte[] request(String type, byte[] viewersRequest, List<Integer> shards, IntFunction<Position> positions) {
        Out out = new Out().string(type).bytes(viewersRequest);
        shards.forEach(shard -> positions.apply(shard).write(out.varint(shard)));
        return out.toBytes();
    }

    private final class Making {
        private final ThreadSegment segment = Objects.requireNonNull(ThreadSegments.of(Thread.currentThread()));
        private final Viewer viewer;
        private final List<ShardReader> readers = new ArrayList<>();

        /** Of the shards that are not to be viewed. Guarded by the loop lock until the wait for saves is over. */
        private final Map<ShardReader, Outcome> leftOut = new HashMap<>();

        private final List<Change<byte[]>> changes = new ArrayList<>();
        private @Nullable String refusal;
        private int room = PAGE_BYTES;
        private long untilNanos;
        private int unsaved;
        private boolean isAnySaved;
        private boolean awaitsSaves;

        Making(In request) {
            String type = request.string();
            viewer = app.invoking().viewer(type, request.bytes());
            while (request.remaining() > 0) {
                readers.add(new ShardReader(local, type, request.count(), Position.read(request)));
            }
        }

        FeedPage page() {
            beginStage();
            for (ShardReader reader : readers) {
                read(reader);
                if (refusal != null) {
                    return FeedPage.refusing(refusal);
                }
            }
            awaitSaves();
            beginStage();
            List<Part> parts = new ArrayList<>();
            for (ShardReader reader : readers) {
                Outcome outcome = leftOut.get(reader);
                parts.add(outcome == null ? view(reader) : new Part(reader.shard, outcome, reader.from));
            }
            return new FeedPage(parts, changes, null);
        }

        private void beginStage() {
            room = PAGE_BYTES;
            untilNanos = local.loop.nanoTime() + STAGE_NANOS;
        }

        private boolean isFull() {
            return room <= 0 || local.loop.nanoTime() - untilNanos > 0;
        }

        // Reading

        /** The first shard is read however late it is, so that every page makes progress. */
        private void read(ShardReader reader) {
            if (isFull() && !reader.equals(readers.getFirst())) {
                leftOut.put(reader, Outcome.HAS_MORE);
                return;
            }
            do {
                segment.await(() -> step(reader));
                if (local.loop.sliceUsed()) {
                    Thread.yield();
                }
            } while (refusal == null && !leftOut.containsKey(reader) && !reader.isAtEnd() && !isFull());
        }

        private boolean step(ShardReader reader) {
            if (!reader.isServed()) {
                leftOut.put(reader, Outcome.ELSEWHERE);
                return true;
            }
            if (!reader.hasBegun()) {
                refusal = reader.begin(DeletedKeys.hour(nowMillis.getAsLong()));
            }
            if (refusal == null && !reader.isAtEnd()) {
                if (reader.hasFetchFailed() && failsForGood(reader)) {
                    leftOut.put(reader, Outcome.UNREADABLE);
                    return true;
                }
                try {
                    room -= reader.readSome(room, segment::wake);
                } catch (UncheckedIOException _) {
                    // The store fetches that value from another copy.
                    leftOut.put(reader, failsForGood(reader) ? Outcome.UNREADABLE : Outcome.ELSEWHERE);
                    return true;
                }
            }
            return !reader.awaitsDisk()
                    || room <= 0
                    || segment.wakeAt(untilNanos + (room < PAGE_BYTES ? 0 : DISK_NANOS));
        }

        private boolean failsForGood(ShardReader reader) {
            return failedReads.note(reader.shard, reader.type, reader.place(), local.loop.nanoTime());
        }

        // Waiting

        private void awaitSaves() {
            long start = local.loop.nanoTime();
            try (var _ = local.loop.lock()) {
                awaitsSaves = true;
                readers.stream().filter(reader -> !leftOut.containsKey(reader)).forEach(this::askForSave);
            }
            segment.awaitApart(() -> {
                awaitsSaves =
                        unsaved > 0 && !segment.wakeAt(start + (isAnySaved ? PATIENCE_NANOS : Limits.SEARCH_NANOS));
                return !awaitsSaves;
            });
        }

        private void askForSave(ShardReader reader) {
            if (reader.mustBeSaved() == 0) {
                isAnySaved = true;
                return;
            }
            unsaved++;
            leftOut.put(reader, Outcome.UNSAVED);
            sets.whenSavedAtHome(reader.shard, reader.mustBeSaved(), isSaved -> {
                if (awaitsSaves) {
                    leftOut.compute(reader, (_, _) -> isSaved ? null : Outcome.ELSEWHERE);
                    if (--unsaved == 0 || (isSaved && !isAnySaved)) {
                        segment.wake();
                    }
                    isAnySaved |= isSaved;
                }
            });
        }

        // Viewing

        /** A page never ends among the changes of one place, since the next could then begin with the same ones for ever. */
        private Part view(ShardReader reader) {
            long place = -1;
            for (Found next : reader.found) {
                if (next.place() != place && !changes.isEmpty() && isFull()) {
                    return new Part(
                            reader.shard, Outcome.HAS_MORE, place < 0 ? reader.from : reader.before(next.place()));
                }
                place = next.place();
                view(reader.shard, next);
            }
            return new Part(reader.shard, reader.isAtEnd() ? Outcome.CAUGHT_UP : Outcome.HAS_MORE, reader.end());
        }

        private void view(int shard, Found found) {
            byte[] state = found.state();
            if (state != null) {
                migration.requireOpenable(shard, found.ref(), state);
            }
            byte[] result = state == null
                    ? viewer.viewOfDeletion(found.ref())
                    : Objects.requireNonNull(viewer.view(found.ref(), state), "a feed has no filter");
            changes.add(new Change<>(found.ref().key(), found.version(), state == null, result));
            room -= found.ref().bytes().length + result.length;
        }
    }
}
