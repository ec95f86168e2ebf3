package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.model.Stamp;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the holds of this node's objects. A token is above those of all earlier terms, and below the next term's first
 * stamp. So it is mostly the term and a count, which needs no save.
 *
 * <p>That spends 2^40 numbers on each change of a primary, far more than a later restore of the same backup could begin
 * above. So a restore gives each shard a <em>mark</em>, which no token has reached. A primary that finds one saves a higher
 * mark, and gives out the numbers in between. Two old disks could bring the lower mark back, so it gives out none until the
 * controllers have heard of that save. Guarded by the loop lock.
 */
public final class FencingTokens {
    /** The mark's key in each shard. No Java class can have this name. */
    public static final Ref MARK = Ref.of("weft.token-mark", "");

    private static final int VERSION = 1;

    /** Half of it is always left for objects that stay here on loan, since only a primary can raise the mark. */
    private static final long RESERVED = 1L << 28;

    /** The numbers that this node has reserved in its latest term as a shard's primary. first &lt;= next &lt;= limit &lt;= mark. */
    private static final class Range {
        final int term;
        final long first;
        long next;
        /** The highest mark that the controllers are known to have heard of. */
        long limit;

        long mark;
        long markStamp;
        long markNanos;

        /** The record that has the mark. */
        RecordSet written = RecordSet.NONE;

        Range(int term, long first) {
            this.term = term;
            this.first = first;
            next = first;
            limit = first;
            mark = first;
        }
    }

    private final LocalMember local;
    private final ShardWriter writer;
    private final RecordSets sets;
    private final Causality causality;
    private final Map<Integer, Range> ranges = new HashMap<>();
    private long count;

    public FencingTokens(LocalMember local, ShardWriter writer, RecordSets sets, Causality causality) {
        this.local = local;
        this.writer = writer;
        this.sets = sets;
        this.causality = causality;
    }

    /** What a restore adds to each shard, so that its tokens begin there. */
    public static SavedState markAt(long token) {
        return new SavedState(MARK, new Out().u8(VERSION).i64(token).toBytes());
    }

    private static long read(byte[] state) {
        In in = new In(state);
        int version = in.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    "a shard's token mark has format " + version + ", but this Weft reads " + VERSION);
        }
        return in.i64();
    }

    /** It never lowers an earlier restore's tokens. A restore that is run again brings a later mark, but has not raised the terms. */
    public void restore(int shard, SavedState mark) {
        int term = local.shards().term(shard);
        long first = Math.min(read(mark.state()), Stamp.of(term, 0));
        Range earlier = ranges.get(shard);
        if (earlier == null || first > earlier.next) {
            ranges.put(shard, new Range(term, first));
            reserve(shard);
        }
    }

    /** After an accepted loss the stored mark may be an old one, so the next begins at the term. */
    public void serving(int shard) {
        byte[] stored = local.shards().read(shard, MARK);
        if (stored == null) {
            ranges.remove(shard);
        } else {
            int term = local.shards().term(shard);
            boolean mayBeOld = local.view().shards().wasSalvaged(shard);
            ranges.put(shard, new Range(term, mayBeOld ? Stamp.of(term, 0) : read(StoredValue.state(new In(stored)))));
            local.loop.execute(() -> reserve(shard));
        }
    }

    private void reserve(int shard) {
        Range range = ranges.get(shard);
        if (range != null
                && range.mark - range.next < RESERVED / 2
                && local.serves(shard)
                && local.shards().term(shard) == range.term) {
            range.mark += RESERVED;
            range.written = writer.writeNow(
                    shard, MARK, StoredValue.of(markAt(range.mark).state()), RecordSet.NONE);
            range.markStamp = local.shards().written(shard);
            range.markNanos = local.loop.nanoTime();
            local.shards().witness(shard);
        }
    }

    /** A step: done once the segment's hold has a token. */
    public boolean give(ThreadSegment holder, ResidentObject resident) {
        Range range = ranges.get(resident.shard);
        if (range == null) {
            resident.giveToken(Stamp.of(resident.term, ++count));
            return true;
        }
        reserve(resident.shard);
        if (range.next == range.mark) {
            holder.kill(resident.ref + " has no fencing token left until it has moved to its shard's new node");
            holder.checkAlive();
        }
        if (!sets.isSaved(range.written)) {
            holder.dependOn(range.written);
            if (!causality.allSaved(holder)) {
                return false;
            }
        }
        if (local.view().shards().witnessed(resident.shard) >= range.markStamp) {
            range.limit = range.mark;
        }
        if (range.next == range.limit) {
            if (local.loop.nanoTime() - range.markNanos > Limits.FAULT_TIMEOUT_NANOS) {
                holder.kill(local.nameOf(local.self) + " could not reserve fencing tokens within 4 s");
                holder.checkAlive();
            }
            local.retryLater(holder);
            return false;
        }
        resident.giveToken(range.next++);
        return true;
    }

    /** False if an earlier owner of the object may have given that token. */
    public boolean isFromHere(long token, ResidentObject resident) {
        Range range = ranges.get(resident.shard);
        return range == null ? Stamp.term(token) == resident.term : range.first <= token && token < range.next;
    }
}
