package dev.weft.thread.submission;

import dev.weft.model.Ref;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.api.Ending;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the submissions of the shards that this node serves. Guarded by the loop lock.
 *
 * <p>The head is the truth. It follows the flag and each page that it counts, and a page is deleted only after the head that no
 * longer counts it. So a fault can leave a needless page, but lose none.
 */
final class Ledger {
    /** A longer tail becomes a page, so that no write's cost grows with the log. */
    private static final int MOST_TAIL_BYTES = 2 << 10;

    private static final int SMALL_BYTES = 1 << 10;

    /** One submission's place in a shard that is served here. */
    record Place(int shard, String id, Ref key) {
        Place(int shard, String id) {
            this(shard, id, SubmissionKeys.head(id));
        }
    }

    private final LocalMember local;
    private final ShardWriter writer;
    private final RecordSets sets;
    private final LongSupplier clockMillis;

    Ledger(LocalMember local, ShardWriter writer, RecordSets sets, LongSupplier clockMillis) {
        this.local = local;
        this.writer = writer;
        this.sets = sets;
        this.clockMillis = clockMillis;
    }

    long nowMillis() {
        return clockMillis.getAsLong();
    }

    /** Null unless this node may answer for it now. */
    @Nullable
    Place placeOf(String id) {
        Ref key = SubmissionKeys.head(id);
        int shard = key.shard(local.view().shards().count());
        return local.view().shards().count() > 0 && mayRead(shard) ? new Place(shard, id, key) : null;
    }

    boolean mayRead(int shard) {
        return local.serves(shard)
                && local.membership.leased()
                && !local.view().restoration().isUnderWay();
    }

    boolean mayWrite(int shard) {
        return mayRead(shard) && writer.takesWrites(shard);
    }

    boolean hasFlag(int shard) {
        return local.shards().view(shard, SubmissionKeys.FLAG) != null;
    }

    /** Null if there is none, or its ID has expired. */
    @Nullable
    Head read(Place place, boolean withOutcome) {
        In stored = local.shards().view(place.shard, place.key);
        Head head = stored == null ? null : Head.read(stored, withOutcome);
        return head == null || head.hasExpired(nowMillis()) ? null : head;
    }

    /** What must be saved before anybody is told of the head as it is now. */
    RecordSet unsaved(Place place) {
        return sets.ofKey(place.shard, place.key);
    }

    /** Empty if there is no such page. */
    byte[] page(Place place, int index) {
        In stored = local.shards().view(place.shard, SubmissionKeys.page(place.id, index));
        return stored == null ? Bytes.NONE : StoredValue.state(stored);
    }

    /** The node whose memory is too full for so much more of that submission, if any is. Work that has been let in may use half of the reserve. */
    @Nullable
    String nodeWithoutRoom(Place place, long bytes, boolean isNew) {
        long toLeave = MemoryBudget.FOR_SLIGHT_GROWTH / (isNew || bytes > SMALL_BYTES ? 1 : 2);
        return local.shards().room().nodeWithout(place.shard, bytes + toLeave);
    }

    void write(Place place, Head head) {
        write(place, head, RecordSet.NONE);
    }

    private void write(Place place, Head head, RecordSet followed) {
        var _ = writer.writeNow(place.shard, place.key, StoredValue.of(head.toBytes()), followed);
    }

    /** Writes the head with one more entry in its log. */
    void append(Place place, Head head, byte[] entry) {
        RecordSet followed = head.entries == 0 ? raiseFlag(place.shard) : RecordSet.NONE;
        head.entries++;
        head.logBytes += entry.length;
        boolean fits = head.tail.length + entry.length <= MOST_TAIL_BYTES;
        Out out = new Out(1 + head.tail.length + entry.length);
        if (!fits) {
            out.u8(Head.VERSION);
        }
        byte[] both = out.raw(head.tail, 0, head.tail.length)
                .raw(entry, 0, entry.length)
                .toBytes();
        head.tail = fits ? both : Bytes.NONE;
        if (!fits) {
            Ref page = SubmissionKeys.page(place.id, head.pages++);
            followed = writer.writeNow(place.shard, page, StoredValue.of(both), followed);
        }
        write(place, head, followed);
    }

    private RecordSet raiseFlag(int shard) {
        return hasFlag(shard)
                ? sets.ofKey(shard, SubmissionKeys.FLAG)
                : writer.writeNow(shard, SubmissionKeys.FLAG, StoredValue.of(Bytes.NONE), RecordSet.NONE);
    }

    /** The outcome takes the place of the log. */
    void end(Place place, Head head, Ending ending) {
        head.ending = ending;
        head.endedMillis = nowMillis();
        write(place, head);
        for (int index = 0; index < head.pages; index++) {
            delete(place, SubmissionKeys.page(place.id, index));
        }
    }

    /** Deletes the head, or one of its pages. */
    void delete(Place place, Ref key) {
        var _ = writer.writeNow(place.shard, key, null, unsaved(place));
    }
}
