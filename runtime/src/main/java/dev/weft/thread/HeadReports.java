package dev.weft.thread;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.thread.Message.Report;
import dev.weft.thread.Message.Retract;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a thread's {@link Trackers} where its head is, so that an interrupt need not follow the calls.
 *
 * <p>Invariant: within about {@link #REPORT_AFTER_MILLIS}, the head has been at its origin or at the member that made
 * its newest report. So a short call reports nothing, a parked head reports once, and so does one that makes short calls
 * from one member for hours.
 *
 * <p>A tracker keeps a report until its maker retracts it, or is gone. Nothing waits for a retraction, so it rides with
 * the next report to the same tracker.
 */
final class HeadReports {
    static final int REPORT_AFTER_MILLIS = 60;

    /** No clock spans two members, so each hop counts as this long. */
    private static final int HOP_MILLIS = 3;

    /** The second tracker is chosen to be apart from the origin and from this many of the head's nearest callers. */
    private static final int CALLERS = 16;

    /** A report names this many. A head seldom returns further before a tracker's answer comes. */
    private static final int NAMED_CALLERS = 3;

    /** A retraction that has had no ride for this long, or twice that, goes alone. */
    private static final long RETRACT_NANOS = 60_000 * Limits.MILLI;

    /** A report that this member has made and not retracted. A {@code second} tracker of 0 is none. */
    record Made(int number, long first, long second) {}

    /** What a strand knows of its thread's reports. The first two fields travel with the head. */
    static final class Trail {
        /** How many the thread has made, on all members. */
        int count;

        /** How long the head has been away from the last place that its trackers can know. */
        int awayMillis;

        private long arrivedNanos;
        private @Nullable Made made;

        /** The head is here, and its trackers cannot know that. */
        private boolean unreported;

        /** Set only while it is unreported, and only once a batch has ended, since most heads leave before that. */
        private Loop.@Nullable Timer due;
    }

    private final long self;
    private final Loop loop;
    private final Messenger messenger;
    private final Trackers trackers;

    /** The strands whose heads have come unreported in this batch. */
    private final List<Strand> arrivals = new ArrayList<>();

    private final Runnable setTimers = this::setTimers;

    /** For each tracker, as {@link Retract} has them. At each period's end the older go, and the newer become the older. */
    private Long2ObjectMap<LongArrayList> newerRetractions = new Long2ObjectLinkedOpenHashMap<>();

    private Long2ObjectMap<LongArrayList> olderRetractions = new Long2ObjectLinkedOpenHashMap<>();
    private boolean periodRuns;

    HeadReports(long self, Loop loop, Messenger messenger, Trackers trackers) {
        this.self = self;
        this.loop = loop;
        this.messenger = messenger;
        this.trackers = trackers;
    }

    /** The head has come to this member. */
    void arrived(Strand strand, int count, int awayMillis) {
        Trail trail = strand.trail;
        trail.count = count;
        if (strand.id.origin() == self || (trail.made != null && trail.made.number == count)) {
            trail.awayMillis = 0;
            return;
        }
        trail.awayMillis = awayMillis + HOP_MILLIS;
        // A caller reports a little sooner than its callees would, since the head keeps coming back to it.
        boolean returned = strand.outcall != null && strand.outcall.reply != null;
        if (trail.awayMillis + (returned ? 2 * HOP_MILLIS : 0) >= REPORT_AFTER_MILLIS) {
            report(strand);
            return;
        }
        trail.unreported = true;
        trail.arrivedNanos = loop.heldNanos();
        if (arrivals.isEmpty()) {
            loop.atBatchEnd(setTimers);
        }
        arrivals.add(strand);
    }

    private void setTimers() {
        for (Strand strand : arrivals) {
            Trail trail = strand.trail;
            if (trail.unreported && trail.due == null) {
                long dueNanos = trail.arrivedNanos + (REPORT_AFTER_MILLIS - trail.awayMillis) * Limits.MILLI;
                trail.due = loop.schedule(Math.max(0, dueNanos - loop.heldNanos()), () -> report(strand));
            }
        }
        arrivals.clear();
    }

    /** The head leaves this member, or the thread has died. */
    void left(Strand strand) {
        Trail trail = strand.trail;
        if (trail.due != null) {
            trail.due.cancel();
            trail.due = null;
        }
        if (trail.unreported) {
            trail.unreported = false;
            trail.awayMillis += (int) ((loop.heldNanos() - trail.arrivedNanos) / Limits.MILLI);
        }
        if (strand.outcall == null || strand.death != null) {
            retract(strand);
        }
    }

    private void report(Strand strand) {
        Trail trail = strand.trail;
        retract(strand);
        trail.unreported = false;
        trail.due = null;
        trail.awayMillis = 0;
        LongList callers = callers(strand);
        Made made = new Made(++trail.count, trackers.first(strand.id), trackers.second(strand.id, self, callers));
        trail.made = made;
        Report report = new Report(
                strand.id,
                made.number,
                callers.subList(1, Math.min(callers.size(), 1 + NAMED_CALLERS)).toLongArray());
        send(made.first, report);
        if (made.second != 0) {
            send(made.second, report);
        }
    }

    /** The origin, and the other members of the chain from the innermost on. */
    private LongList callers(Strand strand) {
        LongList callers = LongArrayList.of(strand.id.origin());
        for (int i = strand.footprint.size() - 1; i >= 0 && callers.size() <= CALLERS; i--) {
            long member = strand.footprint.member(i);
            if (member != self && !callers.contains(member)) {
                callers.add(member);
            }
        }
        return callers;
    }

    private void send(long tracker, Report report) {
        sendRetractions(tracker, olderRetractions.remove(tracker));
        sendRetractions(tracker, newerRetractions.remove(tracker));
        messenger.send(tracker, Links.Lane.URGENT, report);
    }

    private void sendRetractions(long tracker, @Nullable LongArrayList triples) {
        if (triples != null) {
            messenger.send(tracker, Links.Lane.URGENT, new Retract(triples.toLongArray()));
        }
    }

    private void retract(Strand strand) {
        Made made = strand.trail.made;
        if (made != null) {
            strand.trail.made = null;
            retract(strand, made.number, made.first);
            if (made.second != 0) {
                retract(strand, made.number, made.second);
            }
        }
    }

    private void retract(Strand strand, int number, long tracker) {
        LongArrayList triples = newerRetractions.computeIfAbsent(tracker, (long _) -> new LongArrayList());
        triples.add(strand.id.origin());
        triples.add(strand.id.number());
        triples.add(number);
        if (!periodRuns) {
            periodRuns = true;
            loop.schedule(RETRACT_NANOS, this::endPeriod);
        }
    }

    private void endPeriod() {
        olderRetractions.forEach(this::sendRetractions);
        olderRetractions = newerRetractions;
        newerRetractions = new Long2ObjectLinkedOpenHashMap<>();
        periodRuns = !olderRetractions.isEmpty();
        if (periodRuns) {
            loop.schedule(RETRACT_NANOS, this::endPeriod);
        }
    }

    /** Nodes have come or gone, so some threads have other trackers. A head that is elsewhere reports on its return. */
    void nodesChanged(Collection<Strand> strands) {
        for (Strand strand : strands) {
            Made made = strand.trail.made;
            if (made != null
                    && (made.first != trackers.first(strand.id)
                            || made.second != trackers.second(strand.id, self, callers(strand)))) {
                if (strand.head && !strand.trail.unreported) {
                    report(strand);
                } else {
                    retract(strand);
                }
            }
        }
    }
}
