package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Ping;
import dev.weft.thread.deadline.DeadlineMessages.Unserved;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.head.PendingCall;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.OutageLength;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On a thread's origin: fails the thread if faults hold up its call for 4 s (P6). Most errors come sooner, from an
 * eviction. This needs no controller, and holds whatever becomes of the members in between.
 *
 * <p>A call fails when 4 s have passed since it began and since {@link Heartbeats} last said that its head was making
 * progress, or when a member of the chain in that heartbeat has not been heard for 4 s.
 *
 * <p>Load must fail nobody, so an overdue call is spared while this member, or one that has its threads, is short of
 * CPU. The excuse gains it no time, and holds only while evictions do the job instead: the controllers evict in time,
 * and the thread has not waited to join or for a shard that is out of service. Threads that queue for a lock would each
 * wait their 4 s for such a shard in turn. So after a {@linkplain OutageLength#LONG long outage} the call fails 4 s
 * after it began.
 *
 * <p>The origin vouches for each call until just after that deadline, so the head knows it too; see {@link Vouchers}.
 */
public final class Deadlines {
    /** A busy member says so once a period, and may be late with that. */
    private static final long BUSY_NANOS = 2 * Heartbeats.PERIOD_NANOS;

    /** A call that is due within this is looked at in each tick, and not only in each period. */
    private static final long NEAR_NANOS = 3 * Heartbeats.PERIOD_NANOS / 2;

    /** The least time that a member has to answer when a heartbeat first names it. */
    private static final long FIRST_ANSWER_NANOS = Heartbeats.PERIOD_NANOS / 2;

    /** Busy members are slow to renew, so an excused call's voucher has this much more. The excuse may end at any time. */
    private static final long EXCUSED_NANOS = 250 * Limits.MILLI;

    /** What the origin knows of one thread's present call. Times are by {@link #clock}. */
    private static final class Watch {
        private final PendingCall call;

        /** The member whose heartbeat last named the thread, or 0. */
        private long head;

        private long progressAt;
        private long[] chain = Baggage.NONE;

        private OutageLength outage = OutageLength.NONE;
        private int unservedShard;
        private long unservedAt;

        private Watch(PendingCall call) {
            this.call = call;
        }
    }

    /** A member that heartbeats or the call chains here name. Times are by {@link #clock}. */
    private static final class Peer {
        private long heardAt;
        private long namedAt;
        private long pingedAt;
    }

    private final LocalMember local;
    private final ThreadSegments segments;
    private final PauseDetector pauses;
    private final Long2ObjectLinkedOpenHashMap<Peer> peers = new Long2ObjectLinkedOpenHashMap<>();
    private final LongOpenHashSet silent = new LongOpenHashSet();

    /** Only calls that have been seen to last have one. Those that are over are swept out once a period. */
    private final Map<ThreadSegment, Watch> watches = new HashMap<>();

    private long sweptAt;

    /** Calls that may fall due before the next scan. */
    private final Set<ThreadSegment> near = new LinkedHashSet<>();

    private final long joinedNanos;
    private long pausedNanos;

    /** By {@link #clock}. */
    private long busyUntil;

    /** As of the last tick. */
    private boolean loadExcuses;

    public Deadlines(LocalMember local, ThreadSegments segments, PauseDetector pauses) {
        this.local = local;
        this.segments = segments;
        this.pauses = pauses;
        joinedNanos = local.loop.nanoTime();
        busyUntil = joinedNanos;
        sweptAt = joinedNanos;
    }

    public void register(Inbox inbox) {
        inbox.on(Heartbeat.TAG, (from, in) -> heard(from, Heartbeat.read(in)));
        inbox.on(AskVouchers.TAG, (from, in) -> asked(from, AskVouchers.read(in)));
        inbox.on(Unserved.TAG, (_, in) -> told(Unserved.read(in)));
    }

    /** It stands still while this process is paused. */
    private long clock() {
        return local.loop.nanoTime() - pausedNanos;
    }

    private void heard(long from, Heartbeat heartbeat) {
        long now = clock();
        if (heartbeat.busy()) {
            busyUntil = now + BUSY_NANOS;
        }
        long[] heads = heartbeat.heads();
        for (int start = 0, end; start < heads.length; start = end + 1) {
            end = start + 1;
            while (heads[end] != 0) {
                end++;
            }
            Watch watch = watch(segments.get(new ThreadId(local.self, heads[start])));
            if (watch != null) {
                watch.head = from;
                madeProgress(watch, Arrays.copyOfRange(heads, start + 1, end), now);
            }
        }
        Peer peer = peers.get(from);
        if (peer != null) {
            peer.heardAt = now;
            silent.remove(from);
        }
    }

    private void madeProgress(Watch watch, long[] chain, long now) {
        for (long member : chain) {
            // The head passed it after the last report, and it may have been silent ever since.
            name(member, Math.min(now - watch.progressAt, Limits.FAULT_TIMEOUT_NANOS - FIRST_ANSWER_NANOS), now);
        }
        watch.chain = chain;
        watch.progressAt = now;
        if (now - watch.unservedAt > Heartbeats.PERIOD_NANOS) { // otherwise it may tell of the time before
            watch.outage = OutageLength.NONE;
        }
    }

    /** Has the member watched. If that is new, it counts as silent for that long already. */
    private void name(long member, long silentNanos, long now) {
        Peer peer = peers.get(member);
        if (peer == null) {
            peer = new Peer();
            peer.heardAt = now - silentNanos;
            peer.pingedAt = peer.heardAt;
            peers.put(member, peer);
        }
        peer.namedAt = now;
    }

    /** 0 for a member that is not watched. */
    private long silentNanos(long member, long now) {
        Peer peer = peers.get(member);
        return peer == null ? 0 : now - peer.heardAt;
    }

    /** Promises what keeps the error in time: the slack, from the earliest time at which this origin could give up. */
    void vouchFor(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        // An origin that loses its membership gives up all its calls.
        long used = Math.max(heldUpNanos(segment, now), local.membership.renewalOverdueNanos(now));
        // A new call gains no time for a monitor that the thread holds on a silent member.
        for (int i = 0; i < segment.callChain().size() && !peers.isEmpty(); i++) {
            used = Math.max(used, silentNanos(segment.callChain().member(i), now - pausedNanos));
        }
        long until = now + Math.max(0, Limits.FAULT_TIMEOUT_NANOS - used) + Limits.VOUCHER_SLACK_NANOS;
        segment.voucher.extend(until, local.membership.toClusterTime(until));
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
        long now = clock();
        long used = now - watch.progressAt;
        for (long member : watch.chain) {
            used = Math.max(used, silentNanos(member, now));
        }
        return isExcused(watch) ? Math.min(used, Limits.FAULT_TIMEOUT_NANOS - EXCUSED_NANOS) : used;
    }

    private void asked(long by, AskVouchers question) {
        LongArrayList triples = new LongArrayList(3 * question.threads().length);
        for (long number : question.threads()) {
            ThreadSegment segment = segments.get(new ThreadId(local.self, number));
            if (segment != null && segment.death() == null) {
                vouchFor(segment);
                triples.add(number);
                triples.add(Math.max(0, segment.voucher.nanosLeft(local.loop.nanoTime())) / Limits.MILLI);
                triples.add(segment.voucher.clusterTime());
            }
        }
        local.send(by, Links.Lane.URGENT, new Vouched(question.askedNanos(), triples.toLongArray()));
    }

    private static @Nullable PendingCall outermostCall(ThreadSegment segment) {
        PendingCall outermost = segment.calls.pending();
        while (outermost != null && outermost.outer != null) {
            outermost = outermost.outer;
        }
        return outermost;
    }

    private boolean isExcused(Watch watch) {
        return loadExcuses && watch.outage == OutageLength.NONE;
    }

    private void told(Unserved unserved) {
        ThreadSegment segment = segments.get(unserved.thread());
        Watch watch = watch(segment);
        if (segment != null && watch != null) {
            watch.unservedShard = unserved.shard();
            watch.outage = Collections.max(List.of(watch.outage, unserved.outage()));
            watch.unservedAt = clock();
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
        Watch watch = watches.get(segment);
        if (watch == null || watch.call != call) {
            watch = newWatch(call);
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
    private Watch newWatch(PendingCall call) {
        boolean waitedToJoin = joinedNanos - call.sinceNanos > 0;
        boolean paused = !waitedToJoin && pauses.thawedNanos(local.loop.nanoTime()) - call.sinceNanos > 0;
        Watch watch = new Watch(call);
        watch.progressAt = clock() - (paused ? Math.min(age(call), Heartbeats.PERIOD_NANOS) : age(call));
        watch.unservedAt = watch.progressAt;
        watch.outage = waitedToJoin ? OutageLength.SHORT : OutageLength.NONE;
        return watch;
    }

    public boolean isIdle() {
        return peers.isEmpty() && watches.isEmpty();
    }

    /** Call for each thread of this origin once a period. */
    void examine(ThreadSegment segment) {
        for (int i = 0; i < segment.callChain().size() && segment.lifetime() != null; i++) {
            long member = segment.callChain().member(i);
            if (member != local.self) {
                name(member, Heartbeats.PERIOD_NANOS, clock());
            }
        }
        if (mayFallDue(segment)) {
            near.add(segment);
        }
    }

    /** {@code elapsed} is the time since the last tick. */
    public void tick(long elapsed) {
        long real = local.loop.nanoTime();
        if (pauses.thawedNanos(real) == real) {
            pausedNanos += elapsed;
        }
        if (pauses.isBusy()) {
            busyUntil = clock() + BUSY_NANOS;
        }
        boolean excusedBefore = loadExcuses;
        loadExcuses = busyUntil - clock() > 0 && local.membership.evictsInTime();
        int silentBefore = silent.size();
        long now = clock();
        peers.long2ObjectEntrySet().removeIf(entry -> !keepWatching(entry.getLongKey(), entry.getValue(), now));
        if ((excusedBefore && !loadExcuses) || silent.size() > silentBefore) {
            segments.scan(this::examine, () -> {});
        }
        near.removeIf(segment -> !mayFallDue(segment));
        if (now - sweptAt >= Heartbeats.PERIOD_NANOS) {
            sweptAt = now;
            watches.keySet().removeIf(segment -> segment.calls.pending() == null || segment.death() != null);
        }
    }

    private boolean keepWatching(long member, Peer peer, long now) {
        // By then each thread that named it has named another chain, or failed. An eviction changes nothing here: the
        // head may have left that member, and if it has not, those that know so may be paused.
        if (now - peer.namedAt > Limits.FAULT_TIMEOUT_NANOS) {
            silent.remove(member);
            return false;
        }
        if (now - peer.heardAt > Limits.FAULT_TIMEOUT_NANOS) {
            silent.add(member);
        }
        // A member with a head of this origin's speaks by itself, a tick late at most.
        if (now - Math.max(peer.heardAt, peer.pingedAt) > Heartbeats.PERIOD_NANOS + Limits.TICK_NANOS
                && !local.isGone(member)) {
            peer.pingedAt = now;
            local.send(member, Links.Lane.URGENT, new Ping());
        }
        return true;
    }

    /** Fails the thread if it is due. Otherwise returns whether it may be before it is next examined. */
    private boolean mayFallDue(ThreadSegment segment) {
        Watch watch = watch(segment);
        if (watch == null) {
            return false;
        }
        boolean excused = isExcused(watch);
        long used = watch.outage == OutageLength.LONG ? age(watch.call) : clock() - watch.progressAt;
        String reason = !excused && used > Limits.FAULT_TIMEOUT_NANOS ? whyLate(watch) : silence(watch, excused);
        if (reason != null) {
            segment.kill(reason);
        }
        return reason == null && !excused && used > Limits.FAULT_TIMEOUT_NANOS - NEAR_NANOS;
    }

    /** Others' load does not excuse a member's silence. But a slow thread may have left an evicted one unreported. */
    private @Nullable String silence(Watch watch, boolean excused) {
        for (int i = 0; i < watch.chain.length && !silent.isEmpty(); i++) {
            long member = watch.chain[i];
            if (silent.contains(member) && !(excused && local.isGone(member))) {
                return local.isGone(member)
                        ? local.view().describeGone(member)
                        : local.nameOf(member) + " has not answered " + local.nameOf(local.self) + " for 4 s";
            }
        }
        return null;
    }

    private String whyLate(Watch watch) {
        if (watch.outage == OutageLength.LONG) {
            return "it needs shard " + watch.unservedShard + ", which cannot be served with so few intact copies";
        }
        long owner = watch.call.owner();
        return "a call to " + watch.call.ref + " was held up for 4 s by a failure"
                + (owner == 0 ? "" : (local.isGone(owner) ? ": " : "; it went to ") + local.nameOf(owner));
    }
}
