package dev.weft.thread.resident;

import dev.weft.loop.log.LoopLog;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.HashedTable;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.Retention;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.jvm.HeapUse;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.IdleObjects;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentLoan;
import dev.weft.thread.state.ResidentLocks;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * This node's objects that are in the heap. A small idle object is dropped, since loading it again costs less than
 * having the collector keep it; one that is hot or costly to load, or that code may still refer to, stays for a while.
 */
public final class ResidentObjects {
    private static final Logger LOG = LoopLog.of(ResidentObjects.class);

    private static final int COSTLY_BYTES = 1024;

    /** What an idle object is taken to cost besides its state. */
    private static final int OVERHEAD_BYTES = 512;

    private static final int REUSES_PER_LOOK = 64;

    /** An object is slight if it takes less of the heap than this. */
    private static final int SLIGHT_BYTES = 16 << 10;

    /** Counted in saved bytes. A body may take any multiple of those, so the heap is watched too. */
    private final long idleLimitBytes = Runtime.getRuntime().maxMemory() / 16;

    /** The room for all slight objects. It also bounds how much is measured at once, since that holds the lock. */
    private final long slightLimitBytes = Math.min(4 << 20, idleLimitBytes / 4);

    public final EndedHolds endedHolds = new EndedHolds();

    private final LocalMember local;
    private final Application app;
    private final LeftDependencies left;
    private final RecentWrites recent = new RecentWrites();
    private final Consumer<ResidentObject> giveBack;
    private final Consumer<ResidentObject> resolve;
    private final HashedTable<Ref, ResidentObject> table = new HashedTable<>() {
        @Override
        protected long hash(Ref ref) {
            return ref.hash();
        }

        @Override
        protected Ref keyOf(ResidentObject resident) {
            return resident.ref;
        }
    };

    /** How many objects of each shard the table has. A call to another node then needs no look in it. */
    private int[] counts = {};

    private final IdleObjects idle = new IdleObjects();

    /** The idle objects that stay {@linkplain Retention#WHILE_THERE_IS_ROOM while there is room}. */
    private final IdleObjects spared = new IdleObjects();

    /** Those of them that a full heap has found too small to be worth dropping. Counted in bytes of the heap. */
    private final IdleObjects slight = new IdleObjects();

    private int reuses;

    /** Null unless {@link #of} has sorted the table in this turn, and no object has been opened since. A drain asks for each shard in turn. */
    private @Nullable Map<Integer, List<ResidentObject>> byShard;

    /**
     * @param giveBack returns a borrowed object that has fallen idle to its primary
     * @param resolve finds out what has become of an object that is {@linkplain ResidentObject#isInDoubt in doubt}
     */
    public ResidentObjects(
            LocalMember local,
            Application app,
            RecordSets sets,
            Consumer<ResidentObject> giveBack,
            Consumer<ResidentObject> resolve) {
        this.resolve = resolve;
        this.local = local;
        this.app = app;
        left = new LeftDependencies(sets);
        this.giveBack = giveBack;
    }

    public @Nullable ResidentObject get(Ref ref) {
        ResidentObject likely = table.likely(ref.hash());
        return likely == null || likely.ref.equals(ref) ? likely : table.get(ref);
    }

    public @Nullable ResidentObject get(int shard, Ref ref) {
        return hasAnyOf(shard) ? get(ref) : null;
    }

    public boolean hasAnyOf(int shard) {
        return shard < counts.length && counts[shard] > 0;
    }

    public int count() {
        return table.size();
    }

    /** A copy. */
    public Collection<ResidentObject> all() {
        return table.values();
    }

    public ResidentObject open(Ref ref, int shard) {
        return open(ref, shard, stored(ref, shard, Integer.MAX_VALUE, byte[]::new));
    }

    /** The same, for a caller that knows what the key holds. */
    public ResidentObject open(Ref ref, int shard, byte @Nullable [] state) {
        ResidentObject resident = new ResidentObject(ref, shard, local.shards().term(shard), state);
        resident.setDeps(left.take(ref, shard));
        if (shard >= counts.length) {
            counts = Arrays.copyOf(counts, local.view().shards().count());
        }
        table.put(resident);
        byShard = null;
        counts[shard]++;
        if (state != null && Intent.isOne(state)) {
            KeptHold.found(resident, state);
            resolve.accept(resident);
        }
        return resident;
    }

    /** A copy of what the object's key holds. Null if that is nothing, or over so many bytes. */
    public byte @Nullable [] stored(Ref ref, int shard, int mostBytes, IntFunction<byte[]> arrays) {
        In stored = local.shards().view(shard, ref);
        return stored == null || stored.remaining() > mostBytes ? null : StoredValue.state(stored, arrays);
    }

    /** The records that the object's state or monitor may reflect, whether or not it is in the heap. */
    public RecordSet depsOf(Ref ref, int shard, @Nullable ResidentObject resident) {
        return resident != null ? resident.deps() : left.of(ref, shard);
    }

    /** They must stand for all that it had. */
    public void setDeps(Ref ref, int shard, @Nullable ResidentObject resident, RecordSet deps) {
        if (resident != null) {
            resident.setDeps(deps);
        } else {
            left.keep(ref, shard, local.shards().term(shard), deps);
        }
    }

    /** This node has written a record of the object. */
    public void wrote(Ref ref) {
        recent.wrote(ref, local.loop.heldNanos());
    }

    public void use(ResidentObject resident) {
        if (resident.addUser()) {
            unlist(resident);
        }
    }

    private void unlist(ResidentObject resident) {
        idle.remove(resident);
        spared.remove(resident);
        slight.remove(resident);
    }

    public void leave(ResidentObject resident) {
        if (!resident.removeUser()) {
            return;
        }
        if (resident.loan().isBorrowed() || resident.isDiscarded() || resident.body() == null || !resident.hasState()) {
            leaveForGood(resident);
        } else if (resident.retention() != Retention.ALWAYS) {
            keepOrDrop(resident, resident.stateLength());
        }
    }

    /** The segment leaves a frame while it holds an application lock, which may be in that object. */
    public void pin(ThreadSegment segment, ResidentObject resident) {
        ResidentLocks.addPinner(Objects.requireNonNull(segment.frame()));
        if (segment.ownLocks().pin(resident)) {
            use(resident);
        }
    }

    /** Only its Java thread could unlock an application lock, so an object that is left locked is loaded afresh. */
    public void unpinAll(ThreadSegment segment) {
        for (ResidentObject resident : segment.locks().takePinned()) {
            resident.locks().removePinner(segment);
            if (segment.locks().held() > 0) {
                discard(resident, "thread " + segment.id + " ended holding a lock inside " + resident.ref);
                if (resident.body() != null) {
                    app.lifecycle().abandon(resident.body(), segment.id);
                }
            }
            leave(resident);
        }
        if (segment.locks().held() != 0) {
            segment.ownLocks().clear();
        }
    }

    /** Lets a discarded object be opened afresh if only stuck threads without its locks are left. Returns whether it did. */
    public boolean leaveBehind(ResidentObject resident) {
        boolean may = resident.mayBeLeftBehind(local.loop.nanoTime());
        if (may) {
            leaveForGood(resident);
        }
        return may;
    }

    private void leaveForGood(ResidentObject resident) {
        boolean keptOthersOut = resident.isDiscarded() || resident.loan().isAwaited();
        if (drop(resident) && resident.loan().isBorrowed()) {
            giveBack.accept(resident);
        }
        if (keptOthersOut) {
            local.wakeStalled();
        }
    }

    /** Whether nothing may refer to the body, and a load would bring all of it back at little cost. */
    private static boolean isAsGoodAsItsSave(ResidentObject resident) {
        return resident.retention() == Retention.NOT_AT_ALL && !resident.isExposed() && !resident.isCostlyToLoad();
    }

    /** Whether its key holds all that there is to the object, but for any frames and waiters. */
    public static boolean isOnlyItsState(ResidentObject resident) {
        return isAsGoodAsItsSave(resident)
                && resident.isStoredAsWritten()
                && resident.hasOnlyItsHold()
                && !resident.loan().isBorrowed();
    }

    /** For an idle object that is as good as its save, and has a state of that size. */
    public boolean isWorthKeeping(Ref ref, int bytes) {
        return bytes >= COSTLY_BYTES || recent.isHot(ref, local.loop.heldNanos());
    }

    /** Whether the object's hold is its only use and an ordinary one, so that the body could leave the heap once that is undone. */
    public boolean mayBeLoadedInPlaceOfUndoing(ResidentObject resident) {
        return resident.users() == 1
                && isAsGoodAsItsSave(resident)
                && resident.hasState()
                && resident.kept() == null
                && resident.sharedHold() == null
                && !resident.hasTakeBacks()
                && !resident.isDeletedInHold();
    }

    private void keepOrDrop(ResidentObject resident, int bytes) {
        if (isAsGoodAsItsSave(resident) && !isWorthKeeping(resident.ref, bytes)) {
            drop(resident);
            return;
        }
        boolean isSpared = resident.retention() != Retention.NOT_AT_ALL
                || (resident.isExposed()
                        && app.lifecycle().mayShareTransients(Objects.requireNonNull(resident.body())));
        boolean isNew = (isSpared ? spared : idle).add(resident, bytes + OVERHEAD_BYTES);
        // Objects that are only used again seldom take more room, and dropping them would have them loaded all the
        // time.
        boolean mustShrink = (isNew || ++reuses % REUSES_PER_LOOK == 0) && HeapUse.isTight();
        long limit = Math.min(idleLimitBytes, mustShrink ? idle.bytes() / 8 * 7 : Long.MAX_VALUE);
        shrink(idle, limit, resident);
        // Any use may have filled a transient field.
        if ((mustShrink || (isSpared && HeapUse.isTight())) && HeapUse.isNearlyFull()) {
            halveSpared(resident);
        }
    }

    /** Garbage or other data may be what fills the heap. To drop a slight object would then lose its values for nothing. */
    private void halveSpared(ResidentObject newest) {
        long limit = spared.bytes() / 2;
        long measured = 0;
        while (spared.bytes() > limit && spared.oldest() != newest) {
            ResidentObject oldest = spared.oldest();
            int bytes = slight.bytes() + measured < slightLimitBytes ? heapBytes(oldest) : SLIGHT_BYTES;
            if (bytes < SLIGHT_BYTES) {
                spared.remove(oldest);
                slight.add(oldest, bytes);
            } else {
                measured += SLIGHT_BYTES;
                drop(oldest);
            }
        }
    }

    private int heapBytes(ResidentObject resident) {
        Object body = resident.body();
        return body == null || !resident.hasState() || resident.stateLength() >= SLIGHT_BYTES
                ? SLIGHT_BYTES
                : app.lifecycle().heapBytes(body, SLIGHT_BYTES) + resident.stateLength() + OVERHEAD_BYTES;
    }

    private void shrink(IdleObjects list, long limit, ResidentObject newest) {
        while (list.bytes() > limit && list.oldest() != newest) {
            drop(list.oldest());
        }
    }

    /** Drops the shard's idle objects, and keeps those in use on loan. Returns the open dependencies of all the others. */
    List<LeftDependencies.Left> handOver(int shard) {
        for (ResidentObject resident : of(shard)) {
            keepOnLoan(resident);
        }
        return left.takeAll(shard);
    }

    /** A borrower has given the object back with these dependencies. */
    void cameHome(Ref ref, int shard, RecordSet deps) {
        left.keep(ref, shard, local.shards().term(shard), deps);
    }

    List<ResidentObject> of(int shard) {
        if (!hasAnyOf(shard)) {
            return List.of();
        }
        if (byShard == null) {
            byShard = table.values().stream().collect(Collectors.groupingBy(resident -> resident.shard));
            local.loop.execute(() -> byShard = null);
        }
        List<ResidentObject> some = byShard.getOrDefault(shard, List.of());
        return some.size() == counts[shard]
                ? some
                : some.stream()
                        .filter(resident -> get(resident.ref) == resident)
                        .toList();
    }

    /** Returns false if the object was idle, and is dropped instead. */
    public boolean keepOnLoan(ResidentObject resident) {
        if (resident.users() == 0) {
            drop(resident);
            return false;
        }
        ResidentLoan.begin(resident);
        return true;
    }

    /** Lets the object be opened afresh, though this instance may still be in use. */
    public void forget(ResidentObject resident) {
        remove(resident);
    }

    /**
     * Gives up an object that can no longer be trusted, and fails whoever is in it. It keeps newcomers out until its
     * last user is fenced, or is {@linkplain #leaveBehind left behind}.
     */
    public void discard(ResidentObject resident, String reason) {
        if (!resident.isDiscarded()) {
            resident.discard();
            if (resident.users() == 0) {
                leaveForGood(resident);
            }
            resident.occupants().forEach(segment -> segment.kill(reason));
        }
    }

    /** Whether the frame's body has anything that a load would not bring back. Needs no lock. */
    public boolean hasTransients(Frame frame) {
        return frame.hasBody() && app.lifecycle().retention(frame.body()) != Retention.NOT_AT_ALL;
    }

    /** Discards an object in which a failed call cannot end as it would in Java. */
    public void failOver(ResidentObject resident, String why) {
        if (!resident.isDiscarded()) {
            LOG.warn("{} is loaded afresh, since {}", resident.ref, why);
            discard(resident, "it was inside " + resident.ref + ", which is loaded afresh, since " + why);
        }
    }

    private boolean drop(ResidentObject resident) {
        unlist(resident);
        resident.discard();
        boolean removed = remove(resident);
        // A borrowed object takes its dependencies home.
        if (removed && !resident.loan().isBorrowed()) {
            left.keep(resident.ref, resident.shard, resident.term, resident.deps());
        }
        return removed;
    }

    private boolean remove(ResidentObject resident) {
        boolean removed = table.remove(resident);
        counts[resident.shard] -= removed ? 1 : 0;
        return removed;
    }
}
