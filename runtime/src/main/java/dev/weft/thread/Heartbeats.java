package dev.weft.thread;

import dev.weft.link.Links;
import dev.weft.model.Ref;
import dev.weft.thread.Message.Heartbeat;
import dev.weft.thread.Message.Unserved;
import dev.weft.thread.Progress.Activity;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells each origin which of its threads are getting on here, so that its {@link Deadlines} spare them.
 *
 * <p>Once a second the member looks at its own threads and the heads that are here, and sends one message to each origin that has a head at work here. A
 * head that keeps moving is reported by whichever member it is on when its {@link Progress} is enough. A call that ends
 * within a second is seldom reported at all. So the cost follows the number of threads, and not that of members.
 */
final class Heartbeats {
    static final long PERIOD_NANOS = 1_000 * Limits.MILLI;

    /** A longer message would delay the interrupts that share its lane. */
    private static final int MOST_NUMBERS = 4_096;

    /** A call or return that has this much ahead of it on its link, its own bytes included, is slow but not lost. */
    private static final long LONG_TRANSFER_BYTES = 1 << 20;

    private final Site site;
    private final Strands strands;
    private final Cells cells;
    private final Pulse pulse;
    private final Deadlines deadlines;
    private final Outages outages;
    private final VisitingHeads visiting = new VisitingHeads();
    private final Slices<Strand> scan;

    /** After a lengthy outage, a head that has got through to the application cannot wait for the next scan. */
    private final Slices<Strand> newcomers;

    /** For each origin that is due a message, what {@link Heartbeat#heads} will hold. */
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> due = new Long2ObjectLinkedOpenHashMap<>();

    /** Origins of threads in a long transfer, with the member that it goes to. */
    private final Long2LongOpenHashMap transfers = new Long2LongOpenHashMap();

    private long nextScanNanos;
    private int ticks;

    Heartbeats(Site site, Strands strands, Cells cells, Pulse pulse, Deadlines deadlines) {
        this.site = site;
        this.strands = strands;
        this.cells = cells;
        this.pulse = pulse;
        this.deadlines = deadlines;
        outages = new Outages(site.loop.nanoTime());
        newcomers = new Slices<>(site.loop, this::examineIfUnreported, this::flush);
        scan = new Slices<>(site.loop, this::examine, this::flush);
        nextScanNanos = site.loop.nanoTime();
        viewChanged();
    }

    void viewChanged() {
        outages.viewChanged(site.view().shards(), site.loop.nanoTime());
    }

    void arrived(Strand strand, int progressMillis) {
        if (strand.life == null) {
            visiting.add(strand);
        }
        strand.progress.arrive(progressMillis, activity(strand), site.loop.heldNanos());
    }

    /** The head has tried a step, and so may have parked in the runtime or gone on. */
    void stepped(Strand strand) {
        if (strand.progress.isInApplication() != (activity(strand) == Activity.APPLICATION)) {
            endStretch(strand);
        }
    }

    private void endStretch(Strand strand) {
        long now = site.loop.heldNanos();
        if (strand.progress.change(activity(strand), now, pulse.thawedNanos(now))) {
            strand.progress.restart();
            report(strand);
        }
    }

    /** Returns the progress to send along. */
    int leaving(Strand strand) {
        visiting.remove(strand);
        endStretch(strand);
        if (strand.life != null
                && strand.frame == null
                && strand.calls.outcall != null
                && strand.calls.outcall.outer == null) {
            strand.progress.restart();
        }
        return strand.progress.countedMillis();
    }

    void sent(Strand strand, long to) {
        if (site.links.backlog(to, Links.Lane.THREADS) > LONG_TRANSFER_BYTES) {
            transfers.put(strand.id.origin(), to);
        }
    }

    private static Activity activity(Strand strand) {
        boolean inRuntime = strand.isBlocked() ? strand.monitors.awaited == null : strand.calls.incoming != null;
        return inRuntime ? Activity.RUNTIME : Activity.APPLICATION;
    }

    /** The strand waits for the shard. If that is out of service, a fault has touched the thread, and its origin is told. */
    void waitsFor(Strand strand, int shard) {
        long now = site.loop.nanoTime();
        OutageLength outage = outages.length(shard, now);
        Progress progress = strand.progress;
        boolean matters = outage == OutageLength.LONG
                || (!progress.isInApplication() && progress.hasLasted(now, pulse.thawedNanos(now)));
        if (outage != OutageLength.NONE) {
            progress.waitedFor(shard);
        }
        if (matters) {
            tellOfOutage(strand, shard, outage);
        }
    }

    private void tellOfOutage(Strand strand, int shard, OutageLength outage) {
        if (strand.progress.isNews(outage)) {
            site.send(strand.id.origin(), Links.Lane.URGENT, new Unserved(strand.id, shard, outage));
        }
    }

    /** An origin wants to know that this member still runs. */
    void asked(long origin) {
        headsOf(origin);
        flush();
    }

    void tick() {
        long now = site.loop.nanoTime();
        if (now - nextScanNanos >= 0 && !scan.isUnderWay()) {
            nextScanNanos = now + PERIOD_NANOS - Limits.TICK_NANOS / 2;
            transfers.values().removeIf((long to) -> site.links.backlog(to, Links.Lane.THREADS) <= LONG_TRANSFER_BYTES);
            transfers.keySet().forEach(this::headsOf);
            List<Strand> heads = headsAndOwn();
            scan.run(pulse.isBusy() ? strands.values() : heads); // a busy member tells every origin so
        } else if (outages.isJustOver(now) && ++ticks % 2 == 0 && !newcomers.isUnderWay()) {
            newcomers.run(headsAndOwn());
        } else {
            flush();
        }
    }

    private List<Strand> headsAndOwn() {
        List<Strand> some = visiting.living();
        some.addAll(strands.own());
        return some;
    }

    boolean isIdle() {
        return visiting.isEmpty() && due.isEmpty() && transfers.isEmpty();
    }

    private void examine(Strand strand) {
        if (strand.death != null) {
            return;
        }
        long now = site.loop.heldNanos();
        if (strand.hasHead() && isGettingOn(strand, now)) {
            strand.progress.reportedAt(now);
            report(strand);
        } else if (pulse.isBusy()) {
            headsOf(strand.id.origin());
            // A node that has just taken the shard over may be too slow to run the thread, which would say so itself.
            int shard = strand.progress.unservedShard;
            if (strand.hasHead() && shard >= 0 && strand.progress.hasLasted(now, pulse.thawedNanos(now))) {
                tellOfOutage(strand, shard, OutageLength.SHORT);
            }
        }
        if (strand.life != null) {
            deadlines.examine(strand);
        }
    }

    private void examineIfUnreported(Strand strand) {
        long now = site.loop.heldNanos();
        if (strand.hasHead() && strand.death == null && strand.progress.isUnreported() && isGettingOn(strand, now)) {
            strand.progress.reportedAt(now);
            report(strand);
        }
    }

    private boolean isGettingOn(Strand strand, long now) {
        Thread thread = strand.thread;
        if (thread == null) {
            return false;
        }
        boolean lasted = strand.progress.hasLasted(now, pulse.thawedNanos(now));
        if (strand.progress.isInApplication()) {
            return lasted
                    || thread.getState() == Thread.State.WAITING
                    || thread.getState() == Thread.State.TIMED_WAITING;
        }
        Ref target = strand.calls.latestTarget;
        return lasted
                && !waitsForCluster(strand, now)
                && !isHeldUp(target == null ? null : cells.get(target), now)
                && !isHeldUp(strand.frame == null ? null : strand.frame.cell, now);
    }

    private static boolean waitsForCluster(@Nullable Strand strand, long now) {
        return strand != null && (strand.vigil != null || strand.progress.isStalled(now) || awaitsItsTurn(strand));
    }

    /** Its wait in the runtime may be over, but it has not run since. That shows load at most, and no progress. */
    private static boolean awaitsItsTurn(Strand strand) {
        Thread thread = strand.thread;
        return !strand.progress.isInApplication() && thread != null && thread.getState() == Thread.State.RUNNABLE;
    }

    /** A thread that waits for another to make or save an object gets on as well as that one does. */
    private static boolean isHeldUp(@Nullable Cell cell, long now) {
        return cell != null
                && (cell.isRepairing() || waitsForCluster(cell.maker, now) || waitsForCluster(cell.saver, now));
    }

    private void report(Strand strand) {
        long origin = strand.id.origin();
        if (strand.life != null && strand.calls.pending == null) {
            return;
        }
        LongArrayList heads = headsOf(origin);
        heads.add(strand.id.number());
        int chain = heads.size();
        for (int i = 0; i < strand.footprint.size(); i++) {
            long member = strand.footprint.member(i);
            if (member != origin && member != site.self && !containsFrom(heads, chain, member)) {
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
        while (!due.isEmpty() && site.membership.leased()) {
            send(due.firstLongKey(), due.removeFirst());
        }
    }

    /** A member without a lease says nothing, since its threads do not run. */
    private void send(long origin, LongArrayList heads) {
        if (site.membership.leased()) {
            boolean busy = pulse.isBusy() || transfers.containsKey(origin);
            site.send(origin, Links.Lane.URGENT, new Heartbeat(busy, heads.toLongArray()));
        }
    }
}
