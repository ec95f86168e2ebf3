package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.membership.Timing;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Held;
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
import dev.weft.thread.state.UnlistedHead;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells each origin which of its threads are making progress here, so that its {@link Deadlines} spare them.
 *
 * <p>A thread is <em>making progress</em> if its head runs, sleeps or waits for a monitor. It is not if it waits for an
 * owner, a save or a lease.
 *
 * <p>Once a second the member looks at its active segments, and sends one message to each origin that has a head at work
 * here. A head that keeps moving is reported by whichever member it is on when its {@link Progress} is enough. A call
 * that ends within a second is seldom reported at all.
 *
 * <p>The report of a head in the application stands until a heartbeat retracts it, which the very next one does once the head
 * has left the application or died. The origin may then put the call to rest ({@link Rests}), and until it has, the report is
 * repeated.
 */
public final class Heartbeats {
    static final long PERIOD_NANOS = 1_000 * Limits.MILLI;

    /** A longer message would delay the interrupts that share its lane. */
    static final int MOST_NUMBERS = 4_096;

    /** A call or return that has this much ahead of it on its link, its own bytes included, is slow but not lost. */
    private static final long LONG_TRANSFER_BYTES = 1 << 20;

    /** With less than this left of its voucher, a call could be given up before the next scan's report arrives. */
    private static final long PRESSED_NANOS = Limits.VOUCHER_SLACK_NANOS + PERIOD_NANOS + 250 * Limits.MILLI;

    /** A call with more than this left of its voucher needs no excuse before the next scan. */
    private static final long HELD_NANOS = Limits.FAULT_TIMEOUT_NANOS - PERIOD_NANOS / 2;

    /** A head that has waited this long for its turn, or run for as long, gets a segment at the next tick. */
    private static final long LONGEST_UNLISTED_NANOS = 400 * Limits.MILLI;

    /** What the next {@link Heartbeat} to one origin will hold. */
    private static final class News {
        private final LongArrayList heads = new LongArrayList();
        private final LongArrayList rests = new LongArrayList();
        private final LongArrayList held = new LongArrayList(0);

        /** Retractions alone wait for a heartbeat that is sent anyway, or for the next period. */
        private boolean isDue;
    }

    private final LocalMember local;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final PauseDetector pauses;
    private final Deadlines deadlines;
    private final Outages outages;
    private final StalledQueues queues;
    private final Vouchers vouchers;
    private final SlicedScan<ThreadSegment> scan;

    /** Reports the heads that cannot wait for the next scan: the {@link #pressed}, and after a lengthy outage all. */
    private final SlicedScan<ThreadSegment> newcomers;

    /** Visiting heads that got through to the application near the end of their call's time, and are not reported yet. */
    private final Set<ThreadSegment> pressed = new LinkedHashSet<>();

    /** By origin. */
    private final Long2ObjectLinkedOpenHashMap<News> news = new Long2ObjectLinkedOpenHashMap<>();

    /** Origins of threads in a long transfer, with the member that it goes to. */
    private final Long2LongOpenHashMap transfers = new Long2LongOpenHashMap();

    private long nextScanNanos;
    private long nextBlanketsNanos;
    private int ticks;

    public Heartbeats(
            LocalMember local,
            ThreadSegments segments,
            ResidentObjects residents,
            PauseDetector pauses,
            Deadlines deadlines,
            Vouchers vouchers) {
        this.local = local;
        this.segments = segments;
        this.residents = residents;
        this.pauses = pauses;
        this.deadlines = deadlines;
        this.vouchers = vouchers;
        outages = deadlines.outages;
        queues = new StalledQueues(
                local.loop, outages, (segment, shard) -> tellOfOutage(segment, shard, OutageLength.LONG));
        newcomers = new SlicedScan<>(local.loop, this::examineIfUnreported, this::flush);
        scan = new SlicedScan<>(local.loop, this::examine, this::flush);
        nextScanNanos = local.loop.nanoTime();
        nextBlanketsNanos = nextScanNanos;
        viewChanged();
    }

    public void register(Inbox inbox) {
        inbox.on(Ping.TAG, (from, _) -> asked(from));
    }

    public void viewChanged() {
        outages.viewChanged(local.view().shards(), local.loop.nanoTime());
    }

    public void arrived(ThreadSegment segment, Baggage baggage, boolean returning) {
        segments.active.add(segment);
        segments.heads.add(segment);
        if (segment.lifetime() == null) {
            vouchers.arrived(segment, baggage.vouchedUntil(), baggage.binding());
        }
        long now = local.loop.heldNanos();
        if (returning) {
            segment.callReturned(now, pauses.thawedNanos(now), baggage.thawed());
        }
        segment.progressArrives(baggage.progressMillis(), activity(segment), now);
    }

    /**
     * A step for a head that has no segment, and came at that time. Returns the progress to send along, or a negative number if it must
     * be listed before it does anything.
     */
    public int passing(Baggage baggage, long arrivedNanos) {
        long now = local.loop.heldNanos();
        return vouchers.letPass(baggage.vouchedUntil(), now) && local.membership.leasedAt(now)
                ? Progress.afterPassing(baggage.progressMillis(), now - arrivedNanos, now - pauses.thawedNanos(now))
                : -1;
    }

    /** The same step for a segment whose frame is attempted. Gives false if that needs a thread. */
    public boolean letsPass(ThreadSegment segment) {
        vouchers.expire();
        return wouldLetPass(segment);
    }

    /** As {@link #letsPass}, but it changes nothing, and so is only a hint. */
    public boolean wouldLetPass(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        return Vouchers.lastsLong(segment, now) && local.membership.leasedAt(now) && !hasMetAPause(segment);
    }

    /** The head has tried a step, and so may have parked in the runtime or gone on. */
    public void stepped(ThreadSegment segment) {
        activateIfOwn(segment);
        if (segment.isInApplication() != (activity(segment) == Activity.APPLICATION)) {
            endStretch(segment);
        }
    }

    /** On its origin, any step may be the first of a new call. */
    private void activateIfOwn(ThreadSegment segment) {
        if (!segment.isActive() && segment.lifetime() != null && segment.death() == null && segments.has(segment)) {
            segments.active.add(segment);
            retract(segment);
            segment.beginAnew(local.loop.heldNanos());
        }
    }

    /** The thread has just been declared dead on this member. */
    public void died(ThreadSegment segment) {
        retract(segment);
        segment.beginAnew(local.loop.heldNanos());
        segments.active.remove(segment);
        segments.heads.waitChanged(segment);
        queues.died(segment);
        if (segment.lifetime() != null) {
            deadlines.died(segment);
        }
    }

    /** The head's call chain has been edited. A report that stands would keep the origin watching members that the thread has left. */
    public void chainEdited(ThreadSegment segment) {
        if (segment.isReported()) {
            report(segment, true);
        }
    }

    /** Comes before a stretch ends. */
    private void retract(ThreadSegment segment) {
        if (segment.isReported()) {
            long origin = segment.id.origin();
            newsFor(origin).rests.add(DeadlineMessages.change(segment.id.number(), false));
            sendIfLong(origin);
        }
    }

    private void endStretch(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        if (segment.isReported() && segment.lifetime() == null) {
            segments.active.add(segment);
        }
        retract(segment);
        if (segment.endStretch(activity(segment), now, pauses.thawedNanos(now))) {
            boolean hasWorked = segment.hasWorked();
            if (hasWorked) {
                segment.restartProgress();
            } else {
                segment.paceReported();
            }
            report(segment, hasWorked);
        }
        if (segment.voucherNanosLeft(now) < PRESSED_NANOS && segment.lifetime() == null && awaitsReport(segment)) {
            pressed.add(segment);
        }
    }

    private static boolean awaitsReport(ThreadSegment segment) {
        return segment.hasHead() && segment.isActive() && !isBetweenCalls(segment) && segment.isUnreported();
    }

    /** Returns the progress to send along. */
    public int leaving(ThreadSegment segment) {
        segments.heads.left(segment);
        activateIfOwn(segment);
        endStretch(segment);
        if (segment.lifetime() != null) {
            deadlines.vouchFor(segment);
        } else if (segment.outcall() != null) {
            vouchers.calling(segment);
        }
        if (segment.lifetime() != null
                && segment.frame() == null
                && segment.outcall() != null
                && segment.outcall().outerOutcall() == null) {
            segment.restartProgress();
        }
        return segment.progressMillis();
    }

    /** For a head that is leaving. Its caller must not take the time that a pause has cost for the pace of a slow link. */
    public boolean hasMetAPause(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        return segment.followsAPause(now, pauses.thawedNanos(now));
    }

    public void sent(ThreadId thread, long to) {
        if (local.links.backlog(to, Links.Lane.THREADS) > LONG_TRANSFER_BYTES) {
            transfers.put(thread.origin(), to);
        }
    }

    private static Activity activity(ThreadSegment segment) {
        boolean queues = segment.awaitedMonitor() != null || segment.awaitedHold() != null || segment.isAtGate();
        boolean inRuntime = segment.isBlocked() ? !queues : segment.incomingCall() != null && !segment.isInLobby();
        return inRuntime ? Activity.RUNTIME : Activity.APPLICATION;
    }

    /**
     * The segment waits for the shard. If that is out of service, a fault has touched the thread, and its origin is
     * told. A monitor's holder does not wait for a node to come back, or those behind it would each wait in turn.
     */
    public void waitsFor(ThreadSegment segment, int shard) {
        if (outages.awaitsANode(shard) && segment.callChain().holdsAny()) {
            segment.kill(Outages.whyUnserved(shard));
            return;
        }
        long now = local.loop.nanoTime();
        OutageLength outage = outages.length(shard, now);
        boolean matters = outage == OutageLength.LONG
                || (!segment.isInApplication() && segment.hasLasted(now, pauses.thawedNanos(now)));
        if (outage != OutageLength.NONE) {
            segment.waitedFor(shard);
        }
        if (matters) {
            tellOfOutage(segment, shard, outage);
        }
    }

    private void tellOfOutage(ThreadSegment segment, int shard, OutageLength outage) {
        if (segment.isOutageNews(outage)) {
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
        if (now - nextBlanketsNanos >= 0) {
            nextBlanketsNanos = now + Limits.BLANKET_PERIOD_NANOS - Limits.TICK_NANOS / 2;
            vouchers.renewBlankets().forEach(this::headsOf);
            news.values().forEach(waiting -> waiting.isDue = true);
        }
        queues.tick();
        // The time limits on a save count from when its wait is listed.
        segments.unlisted.listIf(
                head -> now - head.arrivedNanos() > (head.awaitsSave() ? Limits.TICK_NANOS : LONGEST_UNLISTED_NANOS));
        pressed.removeIf(segment -> !awaitsReport(segment));
        if (!scan.isUnderWay() && (vouchers.takeHeadUncovered() || now - nextScanNanos >= 0)) {
            nextScanNanos = now + PERIOD_NANOS - Limits.TICK_NANOS / 2;
            transfers
                    .values()
                    .removeIf((long to) -> local.links.backlog(to, Links.Lane.THREADS) <= LONG_TRANSFER_BYTES);
            transfers.keySet().forEach(this::headsOf);
            segments.unlisted.listIf(head -> needsExamining(head, now));
            scan.run(segments.active.copy());
        } else if (outages.isJustOver(now) && ++ticks % 2 == 0 && !newcomers.isUnderWay()) {
            newcomers.run(segments.active.copy());
        } else if (!pressed.isEmpty() && !newcomers.isUnderWay()) {
            newcomers.run(pressed);
        } else {
            flush();
        }
    }

    public boolean isIdle() {
        return news.isEmpty() && transfers.isEmpty() && pressed.isEmpty() && queues.isEmpty();
    }

    /** To list every head of a busy member would only add to its load, so its origins hear of that here. */
    private boolean needsExamining(UnlistedHead head, long now) {
        if (pauses.isBusy()) {
            headsOf(head.thread().origin());
        }
        return local.membership.nanosUntil(head.vouchedUntil(), now) < HELD_NANOS;
    }

    private void examine(ThreadSegment segment) {
        if (!segment.isActive()) {
            return;
        }
        long now = local.loop.heldNanos();
        if (isBetweenCalls(segment)) {
            retract(segment);
            segment.beginAnew(now);
            if (segment.callChain().size() == 0) {
                segments.active.leaveOut(segment); // its next step brings it back
            }
        } else if (segment.hasHead() && makesProgress(segment, now)) {
            segment.reportedAt(now);
            report(segment, true);
        } else if (pauses.isBusy()) {
            headsOf(segment.id.origin()); // a busy member tells every origin so
            if (namesHeld() && segment.voucherNanosLeft(now) < HELD_NANOS) {
                newsFor(segment.id.origin()).held.add(segment.id.number());
                sendIfLong(segment.id.origin());
            }
            // A node that has just taken the shard over may be too slow to run the thread, which would say so itself.
            int shard = segment.unservedShard();
            if (segment.hasHead() && shard >= 0 && segment.hasLasted(now, pauses.thawedNanos(now))) {
                tellOfOutage(segment, shard, OutageLength.SHORT);
            }
        }
        if (segment.lifetime() != null) {
            deadlines.examine(segment);
        } else {
            vouchers.examine(segment, now);
        }
    }

    /** In a small cluster, one busy member excuses all calls. */
    private boolean namesHeld() {
        return !Limits.isWidespread(1, local.view().members().size());
    }

    private static boolean isBetweenCalls(ThreadSegment segment) {
        return segment.lifetime() != null && segment.pendingCall() == null;
    }

    private void examineIfUnreported(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        if (awaitsReport(segment) && makesProgress(segment, now)) {
            segment.reportedAt(now);
            report(segment, true);
        }
    }

    private boolean makesProgress(ThreadSegment segment, long now) {
        if (segment.isBlocked() && segment.releasedMonitor() == null && !local.membership.leasedAt(now)) {
            return false; // no queue moves without a lease
        }
        Thread thread = segment.thread();
        if (segment.isInLobby()) {
            return segment.hasLasted(now, pauses.thawedNanos(now));
        }
        if (thread == null) {
            return segment.awaitedMonitor() != null; // it has unwound in wait, or else has not had its turn
        }
        if (segment.isAtGate() && !segment.isHeldBack() && !segment.isReported()) {
            return false;
        }
        boolean lasted = segment.hasLasted(now, pauses.thawedNanos(now));
        if (segment.isInApplication()) {
            return lasted
                    || thread.getState() == Thread.State.WAITING
                    || thread.getState() == Thread.State.TIMED_WAITING;
        }
        Ref target = segment.latestTarget();
        return lasted
                && !waitsForCluster(segment, now)
                && !isHeldUp(target == null ? null : residents.get(target), now)
                && !isHeldUp(segment.frame() == null ? null : segment.frame().resident, now);
    }

    private static boolean waitsForCluster(@Nullable ThreadSegment segment, long now) {
        return segment != null
                && (awaitsSave(segment, now)
                        || segment.isStalled(now)
                        || segment.hasVoucherLapsed()
                        || awaitsItsTurn(segment));
    }

    private static boolean awaitsSave(ThreadSegment segment, long now) {
        SaveWait wait = segment.saveWait();
        return wait != null && !wait.awaitsTurn() && !segment.queuesForSaves(wait.sinceNanos, now);
    }

    /** Its wait in the runtime may be over, but it has not run since. That shows load at most, and no progress. */
    private static boolean awaitsItsTurn(ThreadSegment segment) {
        Thread thread = segment.thread();
        return !segment.isInApplication() && thread != null && thread.getState() == Thread.State.RUNNABLE;
    }

    /** A thread that waits for another to make or save an object makes as much progress as that one does. */
    private static boolean isHeldUp(@Nullable ResidentObject resident, long now) {
        return resident != null && (holdsUp(resident.maker(), now) || holdsUp(resident.saver(), now));
    }

    /** One that makes many short saves is nearly always waiting for one. */
    private static boolean holdsUp(@Nullable ThreadSegment busy, long now) {
        return busy != null && waitsForCluster(busy, now) && (busy.isStalled(now) || busy.waitsLong(now));
    }

    private void report(ThreadSegment segment, boolean hasWorked) {
        long origin = segment.id.origin();
        if (isBetweenCalls(segment)) {
            return;
        }
        LongArrayList heads = headsOf(origin);
        heads.add(hasWorked ? segment.id.number() : -segment.id.number());
        int chain = heads.size();
        for (int i = 0; i < segment.callChain().size(); i++) {
            long member = segment.callChain().member(i);
            if (member != origin && member != local.self && !containsFrom(heads, chain, member)) {
                heads.add(member);
            }
        }
        heads.add(0);
        if (segment.isReported()) {
            newsFor(origin).rests.add(DeadlineMessages.change(segment.id.number(), true));
        }
        sendIfLong(origin);
    }

    private static boolean containsFrom(LongArrayList numbers, int from, long number) {
        for (int i = from; i < numbers.size(); i++) {
            if (numbers.getLong(i) == number) {
                return true;
            }
        }
        return false;
    }

    private News newsFor(long origin) {
        return news.computeIfAbsent(origin, _ -> new News());
    }

    /** Makes a heartbeat to the origin due. */
    private LongArrayList headsOf(long origin) {
        News next = newsFor(origin);
        next.isDue = true;
        return next.heads;
    }

    private void sendIfLong(long origin) {
        News next = newsFor(origin);
        if (next.heads.size() + next.rests.size() + next.held.size() <= MOST_NUMBERS) {
            return;
        }
        if (send(origin, next)) {
            news.remove(origin);
        } else {
            next.held.clear();
            next.heads.clear(); // reports are repeated, and retractions are not
        }
    }

    private void flush() {
        news.long2ObjectEntrySet().removeIf(next -> next.getValue().isDue && send(next.getLongKey(), next.getValue()));
        vouchers.ask(); // after the heartbeats, which earn the time
    }

    /**
     * Returns whether it was sent. A member that has no lease and is cut off from the controllers says nothing. While they are only away,
     * it goes on, so that threads that sleep or wait outlast their pause.
     */
    private boolean send(long origin, News next) {
        if (!local.membership.leased() && local.membership.cutOffNanos(local.loop.nanoTime()) >= Timing.LEASE) {
            return false;
        }
        boolean busy = pauses.isBusy() || transfers.containsKey(origin);
        if (!next.held.isEmpty() || (transfers.containsKey(origin) && namesHeld())) {
            local.send(origin, Links.Lane.URGENT, new Held(transfers.containsKey(origin), next.held.toLongArray()));
        }
        long sentAt = local.membership.toClusterTime(local.loop.nanoTime());
        local.send(
                origin,
                Links.Lane.URGENT,
                new Heartbeat(sentAt, busy, next.heads.toLongArray(), next.rests.toLongArray()));
        return true;
    }
}
