package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.change.Decision;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.resident.ColdReads;
import dev.weft.thread.transaction.Decisions;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows a shard's saved states to the application's {@link Viewer}, a page at a time. It reads the primary's table, which has every acknowledged
 * write, also of an object that is on loan. It opens no object, and writes nothing.
 */
public final class ScanOps {
    /** The request is the viewer's, and a {@link ScanCursor}. The reply is the cursor that follows, and what the viewer has given. */
    public static final Op SCAN = Op.onShard(40);

    /** The reply has the name of each shared class, and the one under which it is stored. */
    public static final Op CLASSES = Op.onShard(41);

    /** A page ends once it has this many bytes, and so does one hold of the lock once it has read as many. */
    private static final int PAGE_BYTES = 256 * 1024;

    /** A page that finds little ends after this, so that its caller gets that, and can stop. */
    private static final long PAGE_NANOS = 200 * Limits.MILLI;

    private final LocalMember local;
    private final Application app;
    private final SaveTracker saveTracker;
    private final Decisions decisions;
    private final Migration migration;

    public ScanOps(
            LocalMember local, Application app, SaveTracker saveTracker, Decisions decisions, Migration migration) {
        this.local = local;
        this.app = app;
        this.saveTracker = saveTracker;
        this.decisions = decisions;
        this.migration = migration;
    }

    public void register(Operations operations) {
        operations.on(SCAN, (route, request) -> new Page(route, new In(request)).fill());
        operations.on(CLASSES, (_, _) -> classes());
    }

    private Reply classes() {
        Out out = new Out();
        app.lifecycle().storedNames().forEach((name, stored) -> out.string(name).string(stored));
        return Reply.done(out.toBytes());
    }

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Found(Ref ref, byte[] state) {}

    /** All of a page is read in one term, and is viewed once that has saved it. Otherwise the caller asks again, with its old cursor. */
    private final class Page {
        private final Route route;
        private final Viewer viewer;
        private final ScanCursor cursor;
        private final Deque<Found> found = new ArrayDeque<>();
        private final Out results = new Out();

        /** It is 0 until the first read. */
        private int term;

        private boolean hasMoved;

        Page(Route route, In request) {
            this.route = route;
            this.viewer = app.invoking().viewer(route.ref.type(), request.bytes());
            this.cursor = ScanCursor.read(request);
        }

        Reply fill() {
            long until = local.loop.nanoTime() + PAGE_NANOS;
            do {
                if (found.isEmpty()) {
                    readSaved(this::readSome);
                }
                if (!hasMoved && !found.isEmpty()) {
                    view(found.remove());
                }
            } while (!hasMoved
                    && !(found.isEmpty() && cursor.isAtEnd())
                    && results.size() < PAGE_BYTES
                    && local.loop.nanoTime() - until < 0);
            if (hasMoved) {
                return Operations.ELSEWHERE;
            }
            found.reversed().forEach(left -> cursor.putBack(left.ref));
            Out reply = new Out();
            cursor.write(reply);
            return Reply.done(reply.raw(results.array(), 0, results.size()).toBytes());
        }

        /** The viewer's code may tell the outside what it sees, so that must be saved first. The read gives false to wait for the disk. */
        private void readSaved(BooleanSupplier read) {
            long[] written = {0};
            long until = local.loop.nanoTime() + Limits.SEARCH_NANOS;
            route.segment.await(() -> {
                hasMoved |= !local.serves(route.shard)
                        || (term != 0 && term != local.shards().term(route.shard));
                if (!hasMoved) {
                    term = local.shards().term(route.shard);
                    written[0] = local.shards().written(route.shard);
                    return read.getAsBoolean() || ColdReads.waitOrFail(local, route.segment, route.shard, until);
                }
                return true;
            });
            hasMoved = hasMoved || !saveTracker.awaitSavedAtHome(route.segment, route.shard, written[0]);
        }

        private boolean readSome() {
            cursor.fill(local.shards(), route.shard, Ref.prefix(route.ref.type()));
            for (int bytes = 0; bytes < PAGE_BYTES && cursor.hasListed(); ) {
                if (!local.shards().isAtHand(route.shard, cursor.next())) {
                    return bytes > 0 || local.shards().fetch(route.shard, cursor.listed(), route.segment::wake);
                }
                bytes += read(cursor.take());
            }
            return true;
        }

        private boolean readAgain(Ref ref) {
            boolean isAtHand = local.shards().fetch(route.shard, List.of(ref), route.segment::wake);
            if (isAtHand) {
                var _ = read(ref);
            }
            return isAtHand;
        }

        /** Puts the object last among those found, unless it has been deleted. Returns its size. */
        private int read(Ref ref) {
            In stored = local.shards().view(route.shard, ref);
            if (stored == null) {
                return 0;
            }
            found.add(new Found(ref, StoredValue.state(stored)));
            return found.getLast().state.length;
        }

        private void view(Found object) {
            byte[] state = Intent.isOne(object.state) ? committed(object) : object.state;
            if (state != null) {
                migration.requireOpenable(route.shard, object.ref, state);
                byte[] result = viewer.view(object.ref, state);
                if (result != null) {
                    results.bytes(result);
                }
            }
        }

        /**
         * An acknowledged transaction can leave an intent behind, if a fault has lost what replaced it. The object is read again after either answer.
         * Each call of a transaction writes its intent anew, so only one that is read after the decision is the last. And a decision is also missing
         * once all its intents have been replaced. Any other intent that the object has by then has yet to commit, or has only since the scan began.
         */
        private byte @Nullable [] committed(Found object) {
            Decision decision = Intent.read(object.state).decision();
            boolean hasCommitted = decisions.hasCommitted(route.segment, decision);
            int others = found.size();
            readSaved(() -> readAgain(object.ref));
            byte[] now = !hasMoved && found.size() > others ? found.removeLast().state : null;
            if (now == null || !Intent.isOne(now)) {
                return now;
            }
            Intent last = Intent.read(now);
            return hasCommitted && last.decision().equals(decision) ? last.after() : Intent.before(now);
        }
    }
}
