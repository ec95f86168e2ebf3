package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Ping;
import dev.weft.thread.deadline.DeadlineMessages.Unserved;
import dev.weft.thread.head.Progress;
import dev.weft.thread.head.Progress.Activity;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.OutageLength;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SaveWait;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells each origin which of its threads are making progress here, so that its {@link Deadlines} spare them.
 *
 * <p>A thread is <em>making progress</em> if its head runs, sleeps or waits for a monitor. It is not if it waits for an
 * owner, a save or a lease.
 *
 * <p>Once a second the member looks at its own threads and the heads that are here, and sends one message to each
 * origin that has a head at work here. A head that keeps moving is reported by whichever member it is on when its
 * {@link Progress} is enough. A call that ends within a second is seldom reported at all. So the cost follows the
 * number of threads, and not that of members.
 */
public final class Heartbeats {
    static final long PERIOD_NANOS = 1_000 * Limits.MILLI;

    /** A longer message would delay the interrupts that share its lane. */
    static final int MOST_NUMBERS = 4_096;

    /** A call or return that has this much ahead of it on its link, its own bytes included, is slow but not lost. */
    private static final long LONG_TRANSFER_BYTES = 1 << 20;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final PauseDetector pauses;
    private final Deadlines deadlines;
    private final Outages outages;
    private final Visitors visitors;
    private final Vouchers vouchers;
    private final SlicedScan<ThreadSegment> scan;

    /** After a lengthy outage, a head that has got through to the application cannot wait for the next scan. */
    private final SlicedScan<ThreadSegment> newcomers;

    /** For each origin that is due a message, what {@link Heartbeat#heads} will hold. */
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> due = new Long2ObjectLinkedOpenHashMap<>();

    /** Origins of threads in a long transfer, with the member that it goes to. */
    private final Long2LongOpenHashMap transfers = new Long2LongOpenHashMap();

    private long nextScanNanos;
    private int ticks;

    public Heartbeats(
            LocalMember local,
            ThreadSegments segments,
            ResidentObjects residents,
            PauseDetector pauses,
            Deadlines deadlines,
            Visitors visitors,
            Vouchers vouchers) {
        this.local = local;
        this.segments = segments;
        this.residents = residents;
        this.pauses = pauses;
        this.deadlines = deadlines;
        this.visitors = visitors;
        this.vouchers = vouchers;
        outages = new Outages(local.loop.nanoTime());
        newcomers = new SlicedScan<>(local.loop, this::examineIfUnreported, this::flush);
        scan = new SlicedScan<>(local.loop, this::examine, this::flush);
        nextScanNanos = local.loop.nanoTime();
        viewChanged();
    }

    public void register(Inbox inbox) {
        inbox.on(Ping.TAG, (from, _) -> asked(from));
    }

    public void viewChanged() {
        outages.viewChanged(local.view().shards(), local.loop.nanoTime());
    }

    public void arrived(ThreadSegment segment, Baggage baggage, boolean returning) {
        if (segment.lifetime() == null) {
            visitors.add(segment);
            vouchers.arrived(segment, baggage.vouchedUntil());
        }
        long now = local.loop.heldNanos();
        if (returning) {
            segment.progress.returned(now, pauses.thawedNanos(now), baggage.thawed());
        }
        segment.progress.arrive(baggage.progressMillis(), activity(segment), now);
    }

    /** The head has tried a step, and so may have parked in the runtime or gone on. */
    public void stepped(ThreadSegment segment) {
        if (segment.progress.isInApplication() != (activity(segment) == Activity.APPLICATION)) {
            endStretch(segment);
        }
    }

    private void endStretch(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        if (segment.progress.change(activity(segment), now, pauses.thawedNanos(now))) {
            segment.progress.restart();
            report(segment);
        }
    }

    /** Returns the progress to send along. */
    public int leaving(ThreadSegment segment) {
        if (segment.lifetime() == null) {
            visitors.headLeaves(segment);
        } else {
            deadlines.vouchFor(segment);
        }
        endStretch(segment);
        if (segment.lifetime() != null
                && segment.frame() == null
                && segment.calls.outcall() != null
                && segment.calls.outcall().outer == null) {
            segment.progress.restart();
        }
        return segment.progress.countedMillis();
    }

    /** For a head that is leaving. Its caller must not take the time that a pause has cost for the pace of a slow link. */
    public boolean hasMetAPause(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        return segment.progress.followsAPause(now, pauses.thawedNanos(now));
    }

    public void sent(ThreadSegment segment, long to) {
        if (local.links.backlog(to, Links.Lane.THREADS) > LONG_TRANSFER_BYTES) {
            transfers.put(segment.id.origin(), to);
        }
    }

    private static Activity activity(ThreadSegment segment) {
        boolean queues = segment.monitors.awaited() != null || segment.progress.isAtGate();
        boolean inRuntime = segment.isBlocked() ? !queues : segment.calls.incoming() != null;
        return inRuntime ? Activity.RUNTIME : Activity.APPLICATION;
    }

    /**
     * The segment waits for the shard. If that is out of service, a fault has touched the thread, and its origin is
     * told.
     */
    public void waitsFor(ThreadSegment segment, int shard) {
        long now = local.loop.nanoTime();
        OutageLength outage = outages.length(shard, now);
        Progress progress = segment.progress;
        boolean matters = outage == OutageLength.LONG
                || (!progress.isInApplication() && progress.hasLasted(now, pauses.thawedNanos(now)));
        if (outage != OutageLength.NONE) {
            progress.waitedFor(shard);
        }
        if (matters) {
            tellOfOutage(segment, shard, outage);
        }
    }

    private void tellOfOutage(ThreadSegment segment, int shard, OutageLength outage) {
        if (segment.progress.isNews(outage)) {
            local.send(segment.id.origin(), Links.Lane.URGENT, new Unserved(segment.id, shard, outage));
        }
    }

    /** An origin wants to know that this member still runs. */
    private void asked(long origin) {
        headsOf(origin);
        flush();
    }

    public void tick() {
        long now = local.loop.nanoTime();
        if (now - nextScanNanos >= 0 && !scan.isUnderWay()) {
            nextScanNanos = now + PERIOD_NANOS - Limits.TICK_NANOS / 2;
            transfers
                    .values()
                    .removeIf((long to) -> local.links.backlog(to, Links.Lane.THREADS) <= LONG_TRANSFER_BYTES);
            transfers.keySet().forEach(this::headsOf);
            List<ThreadSegment> heads = headsAndOwn();
            scan.run(pauses.isBusy() ? segments.values() : heads); // a busy member tells every origin so
        } else if (outages.isJustOver(now) && ++ticks % 2 == 0 && !newcomers.isUnderWay()) {
            newcomers.run(headsAndOwn());
        } else {
            flush();
        }
    }

    private List<ThreadSegment> headsAndOwn() {
        List<ThreadSegment> some = visitors.living();
        some.addAll(segments.own());
        return some;
    }

    public boolean isIdle() {
        return visitors.isEmpty() && due.isEmpty() && transfers.isEmpty();
    }

    private void examine(ThreadSegment segment) {
        if (segment.death() != null) {
            return;
        }
        long now = local.loop.heldNanos();
        if (segment.hasHead() && makesProgress(segment, now)) {
            segment.progress.reportedAt(now);
            report(segment);
        } else if (pauses.isBusy()) {
            headsOf(segment.id.origin());
            // A node that has just taken the shard over may be too slow to run the thread, which would say so itself.
            int shard = segment.progress.unservedShard();
            if (segment.hasHead() && shard >= 0 && segment.progress.hasLasted(now, pauses.thawedNanos(now))) {
                tellOfOutage(segment, shard, OutageLength.SHORT);
            }
        }
        if (segment.lifetime() != null) {
            deadlines.examine(segment);
        } else if (Visitors.has(segment)) {
            vouchers.renewIfDue(segment, now);
        }
    }

    private void examineIfUnreported(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        if (segment.hasHead()
                && segment.death() == null
                && segment.progress.isUnreported()
                && makesProgress(segment, now)) {
            segment.progress.reportedAt(now);
            report(segment);
        }
    }

    private boolean makesProgress(ThreadSegment segment, long now) {
        Thread thread = segment.thread();
        if (thread == null) {
            return false;
        }
        boolean lasted = segment.progress.hasLasted(now, pauses.thawedNanos(now));
        if (segment.progress.isInApplication()) {
            return lasted
                    || thread.getState() == Thread.State.WAITING
                    || thread.getState() == Thread.State.TIMED_WAITING;
        }
        Ref target = segment.calls.latestTarget();
        return lasted
                && !waitsForCluster(segment, now)
                && !isHeldUp(target == null ? null : residents.get(target), now)
                && !isHeldUp(segment.frame() == null ? null : segment.frame().resident, now);
    }

    private static boolean waitsForCluster(@Nullable ThreadSegment segment, long now) {
        return segment != null
                && (awaitsSave(segment, now)
                        || segment.progress.isStalled(now)
                        || segment.voucher.hasLapsed()
                        || awaitsItsTurn(segment));
    }

    private static boolean awaitsSave(ThreadSegment segment, long now) {
        SaveWait wait = segment.saveWait();
        return wait != null && !segment.progress.queuesForSaves(wait.sinceNanos, now);
    }

    /** Its wait in the runtime may be over, but it has not run since. That shows load at most, and no progress. */
    private static boolean awaitsItsTurn(ThreadSegment segment) {
        Thread thread = segment.thread();
        return !segment.progress.isInApplication() && thread != null && thread.getState() == Thread.State.RUNNABLE;
    }

    /** A thread that waits for another to make or save an object makes as much progress as that one does. */
    private static boolean isHeldUp(@Nullable ResidentObject resident, long now) {
        return resident != null
                && (resident.isRepairing() || holdsUp(resident.maker(), now) || holdsUp(resident.saver(), now));
    }

    /** One that makes many short saves is nearly always waiting for one. */
    private static boolean holdsUp(@Nullable ThreadSegment busy, long now) {
        return busy != null
                && waitsForCluster(busy, now)
                && (busy.progress.isStalled(now) || busy.progress.waitsLong(now));
    }

    private void report(ThreadSegment segment) {
        long origin = segment.id.origin();
        if (segment.lifetime() != null && segment.calls.pending() == null) {
            return;
        }
        LongArrayList heads = headsOf(origin);
        heads.add(segment.id.number());
        int chain = heads.size();
        for (int i = 0; i < segment.callChain().size(); i++) {
            long member = segment.callChain().member(i);
            if (member != origin && member != local.self && !containsFrom(heads, chain, member)) {
                heads.add(member);
            }
        }
        heads.add(0);
        if (heads.size() > MOST_NUMBERS) {
            send(origin, due.remove(origin));
        }
    }

    private static boolean containsFrom(LongArrayList numbers, int from, long number) {
        for (int i = from; i < numbers.size(); i++) {
            if (numbers.getLong(i) == number) {
                return true;
            }
        }
        return false;
    }

    private LongArrayList headsOf(long origin) {
        return due.computeIfAbsent(origin, _ -> new LongArrayList());
    }

    private void flush() {
        while (!due.isEmpty() && local.membership.leased()) {
            send(due.firstLongKey(), due.removeFirst());
        }
        vouchers.ask(); // after the heartbeats, which earn the time
    }

    /** A member without a lease says nothing, since its threads do not run. */
    private void send(long origin, LongArrayList heads) {
        if (local.membership.leased()) {
            boolean busy = pauses.isBusy() || transfers.containsKey(origin);
            local.send(origin, Links.Lane.URGENT, new Heartbeat(busy, heads.toLongArray()));
        }
    }
}
