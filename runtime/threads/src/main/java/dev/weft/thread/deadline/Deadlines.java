package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.membership.Timing;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Held;
import dev.weft.thread.deadline.DeadlineMessages.IsSlow;
import dev.weft.thread.deadline.DeadlineMessages.Unserved;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.head.PendingCall;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.OutageLength;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On a thread's origin: fails the thread if faults hold up its call for 4 s (P6). Most errors come sooner, from an
 * eviction. This needs no controller, and holds whatever becomes of the members in between.
 *
 * <p>A call fails when 4 s have passed since it began and since {@link Heartbeats} last said that its head was making
 * progress, or when a member of the chain in that heartbeat has not been heard for 4 s.
 *
 * <p>Faults in a row look like a slow disk or link. So a slow pace takes a call past its first 4 s only if this member has
 * seen no sign of a fault that may have touched it; see {@link Surroundings}.
 *
 * <p>Load must fail nobody, so an overdue call is spared while this member, or one that has a part of it, is short of
 * CPU. The excuse gains it no time, and holds only while evictions do the job instead: the controllers evict in time,
 * and the thread has not waited to join or for a shard that is out of service. Threads that queue for a lock would each
 * wait their 4 s for such a shard in turn. So after a {@linkplain OutageLength#LONG long outage} the call fails 4 s
 * after it was asked for, whatever progress it had made before.
 *
 * <p>The origin vouches for each call until just after that deadline, so the head knows it too; see {@link Vouchers}.
 * Calls whose heads stay where they are need none of this work until something changes; see {@link Rests}.
 */
public final class Deadlines {
    /** A call that is due within this is looked at in each tick, and not only in each period. */
    private static final long NEAR_NANOS = 3 * Heartbeats.PERIOD_NANOS / 2;

    /** The least time that a member has to answer when a heartbeat first names it. */
    private static final long FIRST_ANSWER_NANOS = Heartbeats.PERIOD_NANOS / 2;

    /** Busy members are slow to renew, so an excused call's voucher has this much more. The excuse may end at any time. */
    private static final long EXCUSED_NANOS = 250 * Limits.MILLI;

    /** A slow pace is judged this late, just before the call's first voucher lapses. */
    private static final long PACE_JUDGED_NANOS = Limits.FAULT_TIMEOUT_NANOS - 2 * Limits.TICK_NANOS;

    /** No slow steps are reported sooner. One wait at a drain's gate can be, but it leaves the call time enough. */
    private static final long EARLIEST_PACE_NANOS = 1_250 * Limits.MILLI;

    /** A stream's worker gets only what its call has. A shorter answer than this would bring the question straight back. */
    private static final long LEAST_VOUCHED_NANOS = 2 * Limits.TICK_NANOS;

    /** A heartbeat counts as no older than this if load may have kept it waiting, or the clocks may make it seem so. */
    private static final long MOST_UNDER_WAY_NANOS = 800 * Limits.MILLI;

    /** A call that begins within this of its thread's start is what the start was for. */
    private static final long FIRST_CALL_NANOS = 1_000 * Limits.MILLI;

    final Outages outages;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final PauseDetector pauses;
    private final Peers peers;
    private final Rests rests;
    private final CutOff cutOff;
    private final Surroundings surroundings;

    /** Those of the calls that have been seen to last, and are not at rest. The others are swept out once a period. */
    private final Map<ThreadSegment, Watch> watches = new LinkedHashMap<>();

    private long sweptAt;

    /** Calls that may fall due before the next scan. */
    private final Set<ThreadSegment> near = new LinkedHashSet<>();

    private final SlicedScan<ThreadSegment> nearScan;
    private final SlicedScan<ThreadSegment> recheck;
    private final SlicedScan<ThreadSegment> sweep;

    private final long joinedNanos;

    public Deadlines(LocalMember local, ThreadSegments segments, PauseDetector pauses) {
        this.local = local;
        this.segments = segments;
        this.pauses = pauses;
        peers = new Peers(local, pauses);
        rests = new Rests(local, segments, peers, watch -> watches.put(watch.segment, watch));
        cutOff = new CutOff(local, segments, pauses);
        nearScan = SlicedScan.goingFirst(local.loop, this::examineNear, () -> {});
        recheck = new SlicedScan<>(local.loop, this::examine, () -> {});
        sweep = new SlicedScan<>(local.loop, this::forgetIfOver, () -> {});
        joinedNanos = local.loop.nanoTime();
        outages = new Outages(joinedNanos);
        surroundings = new Surroundings(local, peers);
        sweptAt = joinedNanos;
    }

    public void register(Inbox inbox) {
        inbox.on(Heartbeat.TAG, (from, in) -> heard(from, Heartbeat.read(in)));
        inbox.on(Held.TAG, (_, in) -> told(Held.read(in)));
        inbox.on(IsSlow.TAG, (_, in) -> told(IsSlow.read(in)));
        inbox.on(AskVouchers.TAG, (from, in) -> asked(from, AskVouchers.read(in)));
        inbox.on(Unserved.TAG, (_, in) -> told(Unserved.read(in)));
    }

    private void heard(long from, Heartbeat heartbeat) {
        if (heartbeat.busy()) {
            surroundings.busy(from);
        }
        long now = peers.clock() - underWayNanos(heartbeat);
        long[] heads = heartbeat.heads();
        for (int start = 0, end; start < heads.length; start = end + 1) {
            end = start + 1;
            while (heads[end] != 0) {
                end++;
            }
            Watch watch = watch(segments.get(new ThreadId(local.self, Math.abs(heads[start]))));
            if (watch != null) {
                rests.wake(watch, now);
                watch.head = from;
                reported(watch, heads[start] > 0, Arrays.copyOfRange(heads, start + 1, end), now);
            }
        }
        for (long change : heartbeat.rests()) {
            restChanged(from, DeadlineMessages.threadOf(change), DeadlineMessages.isAtRest(change), now);
        }
        peers.heard(from, now);
    }

    /** A heartbeat counts from when it left, since its sender may have been lost while a link held it back. */
    private long underWayNanos(Heartbeat heartbeat) {
        long real = local.loop.nanoTime();
        long likely = Math.min(-local.membership.nanosUntil(heartbeat.sentAt(), real), MOST_UNDER_WAY_NANOS);
        long certain = heartbeat.busy() || pauses.isBusy() ? 0 : local.membership.nanosSince(heartbeat.sentAt(), real);
        return Math.clamp(Math.max(likely, certain), 0, pauses.runningNanos(real));
    }

    private void restChanged(long from, long thread, boolean atRest, long now) {
        Watch watch = atRest ? watch(segments.get(new ThreadId(local.self, thread))) : rests.get(thread);
        if (watch == null || watch.head != from) {
            return;
        }
        if (!atRest || !StreamWorkers.leadersOf(watch.segment).isEmpty()) {
            rests.wake(watch, now); // a blanket could outlast the call that a worker is bound to
        } else if (!watch.atRest && watch.reportedAt == now && watch.outage == OutageLength.NONE) {
            rests.add(watch, now);
        }
        if (watch.atRest) {
            watches.remove(watch.segment);
        }
    }

    /** Whatever has been promised for the thread is then in its own voucher, and nothing more will be. */
    void died(ThreadSegment segment) {
        Watch watch = rests.get(segment.id.number());
        if (watch != null) {
            rests.wake(watch, peers.clock());
        }
    }

    private void reported(Watch watch, boolean hasWorked, long[] chain, long now) {
        for (long member : chain) {
            // The head passed it after the last report, and it may have been silent ever since.
            peers.name(
                    member,
                    Math.clamp(now - watch.progressAt, 0, Limits.FAULT_TIMEOUT_NANOS - FIRST_ANSWER_NANOS),
                    now);
        }
        watch.chain = chain;
        watch.reportedAt = now;
        if (hasWorked || watch.isLong || age(watch.call) > voucherNanos(0)) {
            madeProgress(watch, now);
        } else if (age(watch.call) > EARLIEST_PACE_NANOS) {
            watch.paced = true;
        }
    }

    private void madeProgress(Watch watch, long at) {
        watch.isLong = true;
        watch.paced = false;
        watch.progressAt = Math.max(watch.progressAt, at);
        // A report that comes sooner may tell of the time before the outage, which matters only while that lasts.
        if (at - watch.unservedAt > Heartbeats.PERIOD_NANOS || isServedAgain(watch)) {
            watch.outage = OutageLength.NONE;
        }
    }

    private boolean isServedAgain(Watch watch) {
        return watch.unservedShard != Outages.NO_SHARD
                && outages.length(watch.unservedShard, local.loop.nanoTime()) == OutageLength.NONE;
    }

    private void judgePace(Watch watch) {
        if (watch.paced && age(watch.call) > PACE_JUDGED_NANOS && surroundings.isCalm(watch)) {
            madeProgress(watch, watch.reportedAt);
        }
    }

    /**
     * Promises what keeps the error in time: the slack, from the earliest time at which this origin could give up. Returns the
     * time that other members may be told. A stream's worker must not pass on what it was promised before it was bound.
     */
    long vouchFor(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        // An origin that is cut off gives up all its calls.
        long used = Math.max(heldUpNanos(segment, now), cutOffNanos(local, now));
        // A new call gains no time for a monitor that the thread holds on a silent member.
        for (int i = 0; i < segment.callChain().size() && !peers.isEmpty(); i++) {
            used = Math.max(used, peers.silentNanos(segment.callChain().member(i), peers.clockAt(now)));
        }
        long until = now + voucherNanos(used);
        boolean isBound = !StreamWorkers.leadersOf(segment).isEmpty();
        if (isBound) {
            until = now + Math.min(until - now, boundNanos(segment, now));
        }
        long clusterTime = local.membership.toClusterTime(until);
        segment.extendVoucher(until, clusterTime);
        if (isBound) {
            segment.passOnOnly(clusterTime);
            return until;
        }
        return now + segment.voucherNanosLeft(now);
    }

    /**
     * How much of its calls' 4 s this member has used by not being heard. It may have been cut off just after its last renewal, half a
     * second before the next was due. With the slack that would leave no time for giving the error.
     */
    static long cutOffNanos(LocalMember local, long now) {
        return local.membership.cutOffNanos(now) - Timing.RENEW + 2 * Limits.TICK_NANOS;
    }

    static long voucherNanos(long usedNanos) {
        return Math.max(0, Limits.FAULT_TIMEOUT_NANOS - usedNanos) + Limits.VOUCHER_SLACK_NANOS;
    }

    /** For how long all the threads that a stream's worker is bound to are vouched for. It ends any rest of the worker's. */
    private long boundNanos(ThreadSegment worker, long now) {
        Watch atRest = rests.get(worker.id.number());
        if (atRest != null) {
            rests.wake(atRest, peers.clock());
        }
        long least = Long.MAX_VALUE;
        for (ThreadSegment leader : StreamWorkers.leadersOf(worker)) {
            least = Math.min(least, leader.lifetime() != null ? vouchFor(leader) - now : leader.coveredNanosLeft(now));
        }
        return least;
    }

    /** How much of its 4 s the thread's call has used. */
    private long heldUpNanos(ThreadSegment segment, long realNow) {
        PendingCall call = outermostCall(segment);
        if (call == null) {
            return 0;
        }
        long age = realNow - call.sinceNanos;
        Watch watch = age < Limits.TICK_NANOS ? null : watch(segment);
        if (watch == null) {
            return age;
        }
        judgePace(watch);
        long now = peers.clock();
        long unreported = watch.atRest ? peers.silentNanos(watch.head, now) : now - watch.progressAt;
        long used = Math.max(unreported, peers.longestSilence(watch.chain, now));
        return isExcused(watch) ? Math.min(used, Limits.FAULT_TIMEOUT_NANOS - EXCUSED_NANOS) : used;
    }

    private void asked(long by, AskVouchers question) {
        LongArrayList triples = new LongArrayList(3 * question.threads().length);
        LongArrayList postponed = new LongArrayList(0);
        for (long number : question.threads()) {
            ThreadSegment segment = segments.get(new ThreadId(local.self, number));
            if (segment != null && segment.death() == null) {
                long left = vouchFor(segment) - local.loop.nanoTime();
                if (!StreamWorkers.leadersOf(segment).isEmpty() && left < LEAST_VOUCHED_NANOS) {
                    postponed.add(number);
                    continue;
                }
                triples.add(number);
                triples.add(Math.max(0, left) / Limits.MILLI);
                triples.add(segment.vouchedUntil());
                Watch atRest = rests.get(number);
                if (atRest != null) {
                    rests.coverAgain(atRest, by);
                }
            }
        }
        if (!triples.isEmpty()) {
            local.send(by, Links.Lane.URGENT, new Vouched(question.askedNanos(), triples.toLongArray()));
        }
        rests.asked(by, question.askedNanos());
        if (!postponed.isEmpty()) {
            AskVouchers again = new AskVouchers(question.askedNanos(), postponed.toLongArray());
            local.loop.schedule(Limits.TICK_NANOS, () -> asked(by, again));
        }
    }

    private static @Nullable PendingCall outermostCall(ThreadSegment segment) {
        PendingCall outermost = segment.pendingCall();
        while (outermost != null && outermost.outer != null) {
            outermost = outermost.outer;
        }
        return outermost;
    }

    /** If a call has made progress or waited for room, to fail it 4 s later for a short outage would only bring a late error. */
    private boolean isExcused(Watch watch) {
        return switch (watch.outage) {
            case NONE -> surroundings.loadExcuses(watch);
            case SHORT ->
                surroundings.loadExcuses(watch) && (watch.isLong || queuedNanos(watch) > Limits.VOUCHER_SLACK_NANOS);
            case LONG -> false;
        };
    }

    private void told(Held held) {
        if (held.all()) {
            surroundings.allHeld();
        }
        for (long number : held.threads()) {
            Watch watch = watch(segments.get(new ThreadId(local.self, number)));
            if (watch != null) {
                surroundings.held(watch);
            }
        }
    }

    private void told(IsSlow answer) {
        Watch watch = watch(segments.get(answer.thread()));
        if (watch != null) {
            surroundings.isSlow(watch);
        }
    }

    private void told(Unserved unserved) {
        ThreadSegment segment = segments.get(unserved.thread());
        Watch watch = watch(segment);
        if (segment != null && watch != null) {
            rests.wake(watch, peers.clock());
            watch.unservedShard = unserved.shard();
            watch.outage = Collections.max(List.of(watch.outage, unserved.outage()));
            watch.unservedAt = peers.clock();
            examine(segment);
        }
    }

    /** Null unless this is the origin of a living thread that is in a call. */
    private @Nullable Watch watch(@Nullable ThreadSegment segment) {
        if (segment == null || segment.lifetime() == null || segment.death() != null) {
            return null;
        }
        PendingCall call = outermostCall(segment);
        if (call == null) {
            return null;
        }
        Watch atRest = rests.get(segment.id.number());
        if (atRest != null && atRest.call == call) {
            return atRest;
        } else if (atRest != null) {
            rests.wake(atRest, peers.clock());
        }
        Watch watch = watches.get(segment);
        if (watch == null || watch.call != call) {
            watch = newWatch(segment, call);
            watches.put(segment, watch);
        }
        return watch;
    }

    /** The member whose heartbeat last named the thread's present call, or 0. */
    public long lastHeardAt(ThreadId thread) {
        Watch watch = watch(segments.get(thread));
        return watch == null ? 0 : watch.head;
    }

    private long age(PendingCall call) {
        return local.loop.nanoTime() - call.sinceNanos;
    }

    /**
     * A call is seen within a period. If it seems older, it waited for this member to join, or this process was slow.
     */
    private Watch newWatch(ThreadSegment segment, PendingCall call) {
        boolean waitedToJoin = joinedNanos - call.sinceNanos > 0;
        boolean paused = !waitedToJoin && pauses.thawedNanos(local.loop.nanoTime()) - call.sinceNanos > 0;
        Watch watch = new Watch(segment, call);
        watch.progressAt = peers.clock() - (paused ? Math.min(age(call), Heartbeats.PERIOD_NANOS) : age(call));
        watch.unservedAt = watch.progressAt;
        watch.heldUntil = watch.progressAt;
        watch.slowUntil = watch.progressAt;
        watch.askedIfSlowAt = watch.progressAt;
        watch.outage = waitedToJoin ? OutageLength.SHORT : OutageLength.NONE;
        return watch;
    }

    public boolean isIdle() {
        return peers.isEmpty() && watches.isEmpty() && rests.isEmpty();
    }

    /** Call for each active thread of this origin once a period. */
    void examine(ThreadSegment segment) {
        for (int i = 0; i < segment.callChain().size() && segment.lifetime() != null; i++) {
            long member = segment.callChain().member(i);
            if (member != local.self) {
                peers.name(member, Heartbeats.PERIOD_NANOS, peers.clock());
            }
        }
        if (mayFallDue(segment)) {
            near.add(segment);
        }
    }

    public void tick() {
        if (pauses.isBusy()) {
            surroundings.allHeld();
        }
        boolean excuseHasEnded = surroundings.tick();
        long now = peers.clock();
        rests.tick(now);
        cutOff.tick(local.loop.nanoTime());
        if (peers.tick(now) || excuseHasEnded) {
            recheck.clear();
            recheck.run(segments.active.copy());
        }
        if (!nearScan.isUnderWay()) {
            nearScan.run(near);
        }
        if (now - sweptAt >= Heartbeats.PERIOD_NANOS && !sweep.isUnderWay()) {
            sweptAt = now;
            sweep.run(watches.keySet());
        }
    }

    private void examineNear(ThreadSegment segment) {
        if (!mayFallDue(segment)) {
            near.remove(segment);
        }
    }

    private void forgetIfOver(ThreadSegment segment) {
        if (segment.pendingCall() == null || segment.death() != null) {
            watches.remove(segment);
        }
    }

    /** Fails the thread if it is due. Otherwise returns whether it may be before it is next examined. */
    private boolean mayFallDue(ThreadSegment segment) {
        Watch watch = watch(segment);
        if (watch == null || watch.atRest) {
            return false;
        }
        judgePace(watch);
        surroundings.askIfSlow(watch);
        boolean mayGrow = judgeOutage(watch);
        boolean excused = isExcused(watch);
        long used = usedNanos(watch);
        String reason = !excused && used > Limits.FAULT_TIMEOUT_NANOS ? whyLate(watch) : silence(watch, excused);
        if (reason != null) {
            segment.kill(reason);
        }
        return reason == null
                && (mayGrow
                        || (!(excused && surroundings.excusesAll()) && used > Limits.FAULT_TIMEOUT_NANOS - NEAR_NANOS));
    }

    /**
     * The head's node may have joined since the outage began, or be too slow to tell of it again, so the origin times it too.
     * Returns whether it goes on, and is still short.
     */
    private boolean judgeOutage(Watch watch) {
        if (watch.outage != OutageLength.SHORT || watch.unservedShard == Outages.NO_SHARD) {
            return false;
        }
        OutageLength length = outages.length(watch.unservedShard, local.loop.nanoTime());
        if (length == OutageLength.LONG) {
            watch.outage = length;
        }
        return length == OutageLength.SHORT;
    }

    /** Calls that wait for a shard use up the room for starts. So in a long outage, a call's wait for room counts too. */
    private long usedNanos(Watch watch) {
        return watch.outage == OutageLength.LONG
                ? queuedNanos(watch) + age(watch.call)
                : peers.clock() - watch.progressAt;
    }

    private static long queuedNanos(Watch watch) {
        Lifetime lifetime = Objects.requireNonNull(watch.segment.lifetime());
        return watch.call.sinceNanos - lifetime.startNanos < FIRST_CALL_NANOS ? lifetime.queuedNanos() : 0;
    }

    /** Others' load does not excuse a member's silence. But a slow thread may have left an evicted one unreported. */
    private @Nullable String silence(Watch watch, boolean excused) {
        for (long member : watch.chain) {
            if (peers.isSilent(member) && !(excused && local.isGone(member))) {
                return local.isGone(member)
                        ? local.view().describeGone(member)
                        : local.nameOf(member) + " has not answered " + local.nameOf(local.self) + " for 4 s";
            }
        }
        return null;
    }

    private String whyLate(Watch watch) {
        if (watch.outage == OutageLength.LONG) {
            return Outages.whyUnserved(watch.unservedShard) + ", or queued behind a failed thread meanwhile";
        }
        long owner = watch.call.owner();
        return "a call to " + watch.call.ref + " was held up for 4 s by a failure"
                + (owner == 0 ? "" : (local.isGone(owner) ? ": " : "; it went to ") + local.nameOf(owner));
    }
}
