package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.change.Intent;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.Decisions;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations that find, list and delete objects. */
public final class DirectoryOps {
    public static final Op EXISTS = Op.onObject(7);
    public static final Op DELETE = Op.onObject(8);

    /** Lists a class's objects in one of some equal shares of a shard. */
    public static final Op LIST = Op.onShard(11);

    /**
     * Lists them in the whole shard, and in others that its node serves. So a small class costs one call for each node. The request
     * is the set of the shards that are wanted, and the reply begins with the set of those that it has.
     */
    public static final Op LIST_SERVED = Op.onShard(52);

    /** No further shard is added to a reply of this size. */
    private static final int AMPLE_BYTES = 32 << 10;

    private final LocalMember local;
    private final ResidentObjects residents;
    private final Entries entries;
    private final Deletions deletions;
    private final Decisions decisions;
    private final SaveTracker saveTracker;

    public DirectoryOps(
            LocalMember local,
            ResidentObjects residents,
            Entries entries,
            Deletions deletions,
            Decisions decisions,
            SaveTracker saveTracker) {
        this.saveTracker = saveTracker;
        this.decisions = decisions;
        this.local = local;
        this.residents = residents;
        this.entries = entries;
        this.deletions = deletions;
    }

    public void register(Operations operations) {
        operations.onObject(EXISTS, (route, resident, _) -> Reply.of(exists(route.segment, resident)));
        operations.onObject(DELETE, (route, resident, _) -> Reply.of(deletions.delete(route.segment, resident)));
        operations.onWholeShard(LIST, (route, share) -> listShare(route, new In(share)));
        operations.on(LIST_SERVED, (route, wanted) -> listServed(route, BitSet.valueOf(wanted)));
    }

    /**
     * A transaction that has made or deleted the object may have committed, and be known to have, before its end is heard of here. So its decision is
     * asked for. To wait for that end would hold up the asker for as long as any open transaction lasts.
     */
    private boolean exists(ThreadSegment segment, ResidentObject resident) {
        Intent pending;
        try (var _ = local.loop.lock()) {
            Intent intent = othersIntent(segment, resident);
            pending = intent != null && intent.deletes() == resident.existsFor(segment) ? intent : null;
        }
        if (pending != null && decisions.hasCommitted(segment, pending.decision())) {
            try (var _ = local.loop.lock()) {
                Intent last = othersIntent(segment, resident);
                if (last != null && last.decision().equals(pending.decision())) {
                    return !last.deletes();
                }
            }
        }
        return entries.exists(segment, resident);
    }

    private static @Nullable Intent othersIntent(ThreadSegment segment, ResidentObject resident) {
        KeptHold hold = resident.kept();
        return hold == null || resident.holder() == segment ? null : hold.intent();
    }

    /** Reads the keys in a reply. One that holds an intent may be no object's, so each such is asked. */
    public static List<Ref> listed(In in, Predicate<Ref> exists) {
        List<Ref> refs = new ArrayList<>();
        while (in.remaining() > 0) {
            Ref ref = Ref.read(in);
            if (!in.bool() || exists.test(ref)) {
                refs.add(ref);
            }
        }
        return refs;
    }

    private Reply listShare(Route route, In share) {
        Out keys = new Out();
        List<Ref> refs = local.shards().refs(route.shard, Ref.prefix(route.ref.type()), share.count(), share.count());
        write(route.segment, route.shard, refs, keys);
        return Reply.done(keys.toBytes());
    }

    /** It is answered once each shard's own log has saved all that was written before its listing. */
    private Reply listServed(Route route, BitSet wanted) {
        byte[] prefix = Ref.prefix(route.ref.type());
        Out keys = new Out();
        BitSet listed = new BitSet();
        LongList written = new LongArrayList();
        try (var _ = local.loop.lock()) {
            if (!local.serves(route.shard) || !local.membership.leased()) {
                return Operations.ELSEWHERE;
            }
            for (int shard = route.shard;
                    shard >= 0 && keys.size() < AMPLE_BYTES;
                    shard = wanted.nextSetBit(shard + 1)) {
                if (local.serves(shard)) {
                    write(route.segment, shard, local.shards().refs(shard, prefix), keys);
                    listed.set(shard);
                    written.add(local.shards().written(shard));
                    local.shards().hurry(shard);
                }
            }
        }
        LongIterator stamps = written.iterator();
        return listed.stream().allMatch(shard -> saveTracker.awaitSavedAtHome(route.segment, shard, stamps.nextLong()))
                ? Reply.done(new Out()
                        .bytes(listed.toByteArray())
                        .raw(keys.array(), 0, keys.size())
                        .toBytes())
                : Operations.ELSEWHERE;
    }

    private void write(ThreadSegment segment, int shard, List<Ref> refs, Out out) {
        for (Ref ref : refs) {
            ResidentObject resident = residents.get(shard, ref);
            if (resident == null || resident.holder() != segment || resident.exists()) {
                ref.write(out);
                out.bool(mayHoldIntent(shard, ref));
            }
        }
    }

    /** A state that cannot be read is being fetched from another copy. Whoever asks about its key waits for that. */
    private boolean mayHoldIntent(int shard, Ref ref) {
        try {
            return Intent.beginsWith(local.shards().firstByte(shard, ref));
        } catch (UncheckedIOException _) {
            return true;
        }
    }
}
