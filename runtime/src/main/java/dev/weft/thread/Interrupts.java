package dev.weft.thread;

import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Interrupt;
import dev.weft.thread.Message.Interrupt.Leg;
import dev.weft.thread.Message.Raised;
import dev.weft.thread.Message.Redirect;
import dev.weft.thread.Message.Report;
import dev.weft.thread.Message.Retract;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gets each interrupt to its thread's head, to be raised there once.
 *
 * <ul>
 *   <li>Only the member that has the head raises, and the head carries each sender's newest number raised. So any number
 *       of copies may be sent. One that is overtaken by a later interrupt of the same sender merges with it, which is
 *       right because neither call has returned.
 *   <li>The first copy goes to the thread's tracker, and from there to the member of the newest {@linkplain
 *       HeadReports report}. Without a report it goes to the origin, and on to the member of the newest heartbeat. If
 *       neither knows where the head is, it follows the calls from the origin.
 *   <li>A member that the head will come back to keeps its copy, looks at it on that return before the next instruction,
 *       and sends another after the head. A copy that has reached the origin is therefore never lost.
 *   <li>Any of those members may be paused or cut off, so the {@link InterruptSender} tries other routes. A tracker that it
 *       asks tells it where the head is, now and after each new report. A node that gets a broadcast keeps it for a
 *       moment, in case the head is on its way there.
 * </ul>
 */
final class Interrupts {
    /** A head that is about to report, or on its way to this member, is expected within this. */
    private static final long KEEP_NANOS = 200 * Limits.MILLI;

    /** The member that made a thread's report of that number. */
    private record Place(long member, int number) {}

    private record Searches(long atNanos, List<Interrupt> interrupts) {}

    final HeadReports reports;
    final HeadRequests requests;

    private final long self;
    private final Loop loop;
    private final Messenger messenger;
    private final Strands strands;
    private final Deadlines deadlines;
    private final Runnable onRaise;
    private final Trackers trackers;
    private final InterruptSender sender;

    /** As a tracker: each thread's newest report. */
    private final Map<ThreadId, Place> places = new HashMap<>();

    /** Recent searches and broadcasts, which a report or the head itself may yet meet. Oldest first. */
    private final LinkedHashMap<ThreadId, Searches> searches = new LinkedHashMap<>();

    private View view;
    private long lastNumber;

    Interrupts(Site site, Strands strands, Deadlines deadlines, Runnable onRaise) {
        this.self = site.self;
        this.view = site.view();
        this.loop = site.loop;
        this.messenger = site;
        this.deadlines = deadlines;
        this.strands = strands;
        this.onRaise = onRaise;
        this.trackers = new Trackers(view);
        this.sender = new InterruptSender(loop, messenger, trackers);
        this.reports = new HeadReports(self, loop, messenger, trackers);
        this.requests = new HeadRequests(self, loop, messenger, strands);
    }

    // The sender

    /**
     * The future completes once the interrupt is raised, or the thread has ended or failed.
     *
     * @param deps the sender's unsaved records, which the thread inherits
     */
    CompletableFuture<Void> send(ThreadId thread, Deps deps) {
        Interrupt interrupt = new Interrupt(thread, self, ++lastNumber, deps, Leg.TO_TRACKER);
        boolean done = view.isFenced(thread.origin()) || raiseIfHere(interrupt);
        if (done) {
            return CompletableFuture.completedFuture(null);
        }
        // An origin that has heard of the head saves the hop through the tracker.
        long heardAt = deadlines.lastHeardAt(thread);
        return heardAt == 0 || heardAt == self
                ? sender.send(trackers.of(thread), interrupt)
                : sender.send(heardAt, interrupt.on(Leg.TO_HEAD));
    }

    /**
     * Sends an interrupt after the head, for a strand whose Java thread has got it. The strand has its copy at once:
     * {@code Thread.interrupt()} may have returned, so the head must not come back and go on without it.
     */
    CompletableFuture<Void> follow(Strand strand) {
        CompletableFuture<Void> done = send(strand.id, Deps.NONE);
        chase(strand, new Interrupt(strand.id, self, lastNumber, Deps.NONE, Leg.TO_CHAIN));
        return done;
    }

    void redirected(Redirect redirect) {
        sender.redirected(redirect);
    }

    void acknowledged(long number) {
        sender.acknowledged(number);
    }

    // The way to the head

    void receive(Interrupt interrupt) {
        if (endsHere(interrupt)) {
            return;
        }
        switch (interrupt.leg()) {
            case TO_TRACKER -> forwardAsTracker(interrupt);
            case TO_ORIGIN -> forwardAsOrigin(interrupt);
            case TO_HEAD -> {
                if (!chaseIfCalling(interrupt)) {
                    messenger.send(interrupt.thread().origin(), Lane.URGENT, interrupt.on(Leg.TO_CHAIN));
                }
            }
            case TO_CHAIN -> chaseIfCalling(interrupt);
            case SEARCH -> search(interrupt);
            case TO_NAMED -> {
                messenger.send(interrupt.sender(), Lane.URGENT, new Redirect(interrupt.number(), 0));
                chaseIfCalling(interrupt);
            }
            case TO_ALL -> keep(interrupt);
        }
    }

    private void forwardAsTracker(Interrupt interrupt) {
        Place place = places.get(interrupt.thread());
        if (place == null) {
            messenger.send(interrupt.thread().origin(), Lane.URGENT, interrupt.on(Leg.TO_ORIGIN));
            messenger.send(interrupt.sender(), Lane.URGENT, new Redirect(interrupt.number(), 0));
        } else {
            messenger.send(place.member, Lane.URGENT, interrupt.on(Leg.TO_HEAD));
        }
    }

    /** Heartbeats make the origin a second tracker, at no cost. */
    private void forwardAsOrigin(Interrupt interrupt) {
        long heardAt = deadlines.lastHeardAt(interrupt.thread());
        if (heardAt != 0 && heardAt != self) {
            messenger.send(heardAt, Lane.URGENT, interrupt.on(Leg.TO_HEAD));
        } else {
            chaseIfCalling(interrupt);
        }
    }

    private void search(Interrupt interrupt) {
        keep(interrupt);
        Place place = places.get(interrupt.thread());
        if (place == null) {
            messenger.send(interrupt.sender(), Lane.URGENT, new Redirect(interrupt.number(), 0));
        } else {
            passOn(interrupt, place.member);
        }
    }

    private boolean chaseIfCalling(Interrupt interrupt) {
        Strand strand = strands.get(interrupt.thread());
        if (strand == null || strand.calls.outcall == null) {
            return false;
        }
        chase(strand, interrupt);
        return true;
    }

    /** As {@link #raiseIfHere}, and tells the sender. */
    private boolean endsHere(Interrupt interrupt) {
        boolean ends = raiseIfHere(interrupt);
        if (ends) {
            messenger.send(interrupt.sender(), Lane.URGENT, new Raised(interrupt.number()));
        }
        return ends;
    }

    /** Raises the interrupt if this member has the head. Returns whether it has, or knows that the thread is over. */
    private boolean raiseIfHere(Interrupt interrupt) {
        Strand strand = strands.get(interrupt.thread());
        if (strand == null) {
            return interrupt.thread().origin() == self;
        }
        if (strand.death == null && strand.hasHead()) {
            raise(strand, interrupt);
        }
        return strand.death != null || strand.hasHead();
    }

    /** The copy takes the call's own lane, so it cannot overtake the head. */
    private void chase(Strand strand, Interrupt interrupt) {
        if (strand.ownInterrupts().keep(interrupt) && strand.calls.outcall != null) {
            messenger.send(strand.calls.outcall.target, Lane.THREADS, interrupt.on(Leg.TO_CHAIN));
        }
    }

    /** The head has come to this member, or the thread has died. */
    void arrived(Strand strand) {
        if (strand.death != null) {
            reports.left(strand);
        }
        if (strand.interrupts.hasKept()) {
            strand.interrupts.takeKept().forEach(this::endsHere);
        }
        forgetOldSearches();
        Searches waiting = searches.isEmpty() ? null : searches.remove(strand.id);
        if (waiting != null) {
            waiting.interrupts.forEach(this::endsHere);
        }
        requests.arrived(strand);
    }

    private void raise(Strand strand, Interrupt interrupt) {
        // This comes before the status, which the thread may act on at once. An interrupt that merges counts too.
        strand.inheritLater(interrupt.deps());
        if (strand.ownInterrupts().markRaised(interrupt)) {
            strand.raise();
            onRaise.run();
            if (strand.life != null && strand.life.standIn != null) {
                strand.life.passingOn(send(strand.life.standIn.id, interrupt.deps()));
            }
        }
    }

    // The tracker

    void reported(long from, Report report) {
        Place older = places.get(report.thread());
        if (older != null && older.number - report.number() > 0) {
            return;
        }
        places.put(report.thread(), new Place(from, report.number()));
        forgetOldSearches();
        Searches waiting = searches.get(report.thread());
        if (waiting != null) {
            waiting.interrupts.forEach(interrupt -> passOn(interrupt, from));
        }
    }

    void retracted(Retract retract) {
        long[] triples = retract.triples();
        for (int i = 0; i < triples.length; i += 3) {
            long number = triples[i + 2];
            places.computeIfPresent(
                    new ThreadId(triples[i], triples[i + 1]), (_, place) -> place.number == number ? null : place);
        }
    }

    private void passOn(Interrupt interrupt, long member) {
        messenger.send(member, Lane.URGENT, interrupt.on(Leg.TO_HEAD));
        messenger.send(interrupt.sender(), Lane.URGENT, new Redirect(interrupt.number(), member));
    }

    private void keep(Interrupt interrupt) {
        forgetOldSearches();
        Searches earlier = searches.remove(interrupt.thread());
        List<Interrupt> interrupts = earlier == null ? new ArrayList<>(1) : earlier.interrupts;
        // A sender's newest stands for its others, so a thread that is interrupted without end has a short list.
        interrupts.removeIf(kept -> kept.sender() == interrupt.sender() && kept.number() < interrupt.number());
        if (interrupts.stream().noneMatch(interrupt::isCopyOf)) {
            interrupts.add(interrupt);
        }
        searches.put(interrupt.thread(), new Searches(loop.nanoTime(), interrupts));
    }

    private void forgetOldSearches() {
        while (!searches.isEmpty() && loop.nanoTime() - searches.firstEntry().getValue().atNanos > KEEP_NANOS) {
            searches.pollFirstEntry();
        }
    }

    // Membership

    void viewChanged(View now) {
        view = now;
        if (trackers.viewChanged(now)) {
            places.values().removeIf(place -> now.member(place.member) == null);
            reports.nodesChanged(strands.values());
        }
        sender.viewChanged(now);
    }

    void expelled(String reason) {
        sender.expelled(reason);
    }
}
