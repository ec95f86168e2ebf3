package dev.weft.thread.deadline;

import dev.weft.membership.View;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.DeadlineMessages.AskIfSlow;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * On an origin: whether load or a fault may be what holds a call up. Among a thousand nodes some are always busy or just lost, so
 * each counts only for the calls that it is known to touch. The origin does not know all that a call passes through, though. So what
 * is {@linkplain Limits#isWidespread widespread} counts for all, as anything does in a small cluster.
 */
final class Surroundings {
    /** A busy member says so once a period, and may be late with that. */
    private static final long BUSY_NANOS = 2 * Heartbeats.PERIOD_NANOS;

    /** A large cluster may always have some slow node, so that excuses no call for longer than this. */
    private static final long LONGEST_UNREAD_NANOS = 30_000 * Limits.MILLI;

    /** An origin asks about a call that has been held up for this long, and again after as long. Its scan may add a period. */
    private static final long ASK_NANOS = 1_500 * Limits.MILLI;

    /** How long the answer stands. A fault just after it must still bring its error within 5 s. */
    private static final long SLOW_NANOS = 3_500 * Limits.MILLI;

    private final LocalMember local;
    private final Peers peers;

    /** These two are by {@link Peers#clock}. */
    private final Long2LongOpenHashMap busyUntil = new Long2LongOpenHashMap();

    private long allHeldUntil;

    /** When this member last saw a new fence, an open barrier, a newly failed disk, or controllers that could not evict. */
    private long anyTroubleNanos;

    /** The same, but only if it may have touched any call. */
    private long wideTroubleNanos;

    /** The same, but not for a fence that has stopped no shard, as when a client or a drained node leaves. */
    private long outageNanos;

    private long fenceEpoch;
    private int failedDisks;

    /** Whether the present barrier has had many shards out of service. */
    private boolean isBarrierWide;

    /** Whether it has had any. */
    private boolean hasBarrierOutage;

    /** As of the last tick. */
    private boolean evictsInTime;

    private boolean excusesAll;

    /** Whether the map marks any node, in a cluster so large that one busy member does not excuse all calls. */
    private boolean hasSlowNodes;

    private LongSet lagging = LongSet.of();

    /** When a node was last added to those, by {@link Peers#clock}. */
    private long markedAt;

    Surroundings(LocalMember local, Peers peers) {
        this.local = local;
        this.peers = peers;
        allHeldUntil = peers.clock();
        markedAt = allHeldUntil;
        anyTroubleNanos = local.loop.nanoTime() - Limits.START_WAIT_NANOS; // long before any call that it can meet
        wideTroubleNanos = anyTroubleNanos;
        outageNanos = anyTroubleNanos;
        fenceEpoch = local.view().fenceEpoch();
        failedDisks = local.view().shards().failedDisks();
    }

    void busy(long member) {
        busyUntil.put(member, peers.clock() + BUSY_NANOS);
    }

    /** A busy member has a part of the call. */
    void held(Watch watch) {
        watch.heldUntil = peers.clock() + BUSY_NANOS;
    }

    void allHeld() {
        allHeldUntil = peers.clock() + BUSY_NANOS;
    }

    /** Returns whether load has just stopped excusing all calls. */
    boolean tick() {
        long now = peers.clock();
        int members = local.view().members().size();
        boolean excusedAll = excusesAll;
        evictsInTime = local.membership.evictsInTime();
        busyUntil.values().removeIf((long until) -> until - now <= 0);
        excusesAll = evictsInTime && (allHeldUntil - now > 0 || Limits.isWidespread(busyUntil.size(), members));
        noteTrouble(members);
        noteSlowNodes(members);
        return excusedAll && !excusesAll;
    }

    private void noteSlowNodes(int members) {
        LongSet before = lagging;
        lagging = local.laggingNodes();
        markedAt = before.containsAll(lagging) ? markedAt : peers.clock();
        hasSlowNodes = !Limits.isWidespread(1, members) && !lagging.isEmpty();
    }

    /** A node that is far behind has calls that it has not even read, and so cannot name. Others must say that the call's way leads there. */
    void askIfSlow(Watch watch) {
        long now = peers.clock();
        boolean isDue = now - watch.askedIfSlowAt >= ASK_NANOS || markedAt - watch.askedIfSlowAt > 0;
        if (isDue && now - watch.progressAt >= ASK_NANOS && mayAwaitASlowNode(watch)) {
            watch.askedIfSlowAt = now;
            local.send(local.self, AskIfSlow.first(watch.segment.id));
        }
    }

    void isSlow(Watch watch) {
        watch.slowUntil = peers.clock() + SLOW_NANOS;
    }

    private void noteTrouble(int members) {
        View view = local.view();
        ShardMap map = view.shards();
        int newlyFailed = map.failedDisks() - failedDisks;
        failedDisks += newlyFailed;
        if (view.fenceEpoch() != fenceEpoch) {
            long recovering =
                    IntStream.range(0, map.count()).filter(map::isRecovering).count();
            isBarrierWide |= Limits.isWidespread(1, members) || Limits.isWidespread(recovering, map.count());
            hasBarrierOutage |= recovering > 0;
        } else if (view.stableEpoch() >= fenceEpoch) {
            isBarrierWide = false;
            hasBarrierOutage = false;
        }
        if (view.fenceEpoch() != fenceEpoch || view.stableEpoch() < fenceEpoch || newlyFailed > 0 || !evictsInTime) {
            anyTroubleNanos = local.loop.nanoTime();
        }
        if (isBarrierWide || Limits.isWidespread(newlyFailed, members) || !evictsInTime) {
            wideTroubleNanos = anyTroubleNanos;
        }
        if (hasBarrierOutage || newlyFailed > 0 || !evictsInTime) {
            outageNanos = anyTroubleNanos;
        }
        fenceEpoch = view.fenceEpoch();
    }

    boolean excusesAll() {
        return excusesAll;
    }

    /** Load is an excuse only while an eviction would bring the error instead. */
    boolean loadExcuses(Watch watch) {
        return excusesAll
                || (evictsInTime
                        && !busyUntil.isEmpty()
                        && (watch.heldUntil - peers.clock() > 0 || anyMember(watch, busyUntil::containsKey)))
                || (watch.slowUntil - peers.clock() > 0 && mayAwaitASlowNode(watch));
    }

    /** A slow node is the likely cause only while no fault shows. */
    private boolean mayAwaitASlowNode(Watch watch) {
        long heldUp = peers.clock() - watch.progressAt;
        return hasSlowNodes
                && heldUp < LONGEST_UNREAD_NANOS
                && local.loop.nanoTime() - outageNanos > heldUp + Limits.FAULT_TIMEOUT_NANOS;
    }

    /** Whether no fault may have touched the call, from 4 s before it began. */
    boolean isCalm(Watch watch) {
        boolean isTouched = watch.unservedShard != Outages.NO_SHARD || anyMember(watch, local::isGone);
        return watch.call.sinceNanos - (isTouched ? anyTroubleNanos : wideTroubleNanos) > Limits.FAULT_TIMEOUT_NANOS;
    }

    private static boolean anyMember(Watch watch, LongPredicate test) {
        return LongStream.concat(LongStream.of(watch.head, watch.call.owner()), LongStream.of(watch.chain))
                .anyMatch(member -> member != 0 && test.test(member));
    }
}
