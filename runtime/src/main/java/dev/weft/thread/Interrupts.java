package dev.weft.thread;

import dev.weft.ThreadFailedError;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets each interrupt to its thread's head, to be raised there once. No step costs more in a larger cluster.
 *
 * <ul>
 *   <li>Only the member that has the head raises, and the head carries each sender's newest number raised. So any number
 *       of copies may be sent. One that is overtaken by a later interrupt of the same sender merges with it, which is
 *       right because neither call has returned.
 *   <li>The first copy goes to the thread's first tracker, and from there to the member of the newest {@linkplain
 *       HeadReports report}. If there is no report, or the thread has left that member, it goes to the origin.
 *   <li>A member that the head will come back to keeps its copy, looks at it on that return before the next instruction,
 *       and sends another after the head. A copy that has reached the origin is therefore never lost.
 *   <li>Any of those members may be paused or cut off, so a sender that has no answer soon <em>searches</em>. It asks the
 *       origin and every candidate for a tracker. One that has a report, or gets one soon, sends copies to the whole
 *       chain in it, and tells the sender, which may be the only one that can reach the head.
 * </ul>
 */
final class Interrupts {
    private static final long SEARCH_AFTER_NANOS = 40 * Limits.MILLI;

    /** TCP resends a lost last packet after 200 ms, but at once if a later one arrives. So a search is repeated. */
    private static final long SEARCH_AGAIN_NANOS = 60 * Limits.MILLI;

    /** A head that is on the move reports several times in this. */
    private static final long KEEP_NANOS = 400 * Limits.MILLI;

    /** An interrupt of this member's that has not been acknowledged. */
    private static final class Sent {
        final Interrupt interrupt;
        final CompletableFuture<Void> done = new CompletableFuture<>();
        Loop.@Nullable Timer nextSearch;

        /** From the first search on, the origin owes an answer. */
        boolean searched;

        Sent(Interrupt interrupt) {
            this.interrupt = interrupt;
        }
    }

    /** The member that made a report. */
    private record Place(long member, Report report) {}

    private record Searches(long atNanos, List<Interrupt> interrupts) {}

    final HeadReports reports;
    final HeadRequests requests;

    private final long self;
    private final Loop loop;
    private final Messenger messenger;
    private final Map<ThreadId, Strand> strands;
    private final Runnable onRaise;
    private final Trackers trackers;
    private final Map<Long, Sent> unacknowledged = new LinkedHashMap<>();

    /** As a tracker: each thread's newest report. */
    private final Map<ThreadId, Place> places = new HashMap<>();

    /** As a candidate: recent searches, which a report or the head itself may yet meet. Oldest first. */
    private final LinkedHashMap<ThreadId, Searches> searches = new LinkedHashMap<>();

    private View view;
    private long lastNumber;

    Interrupts(long self, View view, Loop loop, Messenger messenger, Map<ThreadId, Strand> strands, Runnable onRaise) {
        this.self = self;
        this.view = view;
        this.loop = loop;
        this.messenger = messenger;
        this.strands = strands;
        this.onRaise = onRaise;
        this.trackers = new Trackers(view);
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
        Sent sent = new Sent(new Interrupt(thread, self, ++lastNumber, deps, Leg.TO_TRACKER));
        if (view.isFenced(thread.origin())) {
            sent.done.complete(null);
            return sent.done;
        }
        unacknowledged.put(lastNumber, sent);
        if (!endsHere(sent.interrupt)) {
            messenger.send(trackers.first(thread), Lane.URGENT, sent.interrupt);
            sent.nextSearch = loop.schedule(SEARCH_AFTER_NANOS, () -> search(sent));
        }
        return sent.done;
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

    private void search(Sent sent) {
        ThreadId thread = sent.interrupt.thread();
        sent.nextSearch = sent.searched ? null : loop.schedule(SEARCH_AGAIN_NANOS, () -> search(sent));
        if (!sent.searched) {
            sent.searched = true;
            messenger.expect(thread.origin(), 1);
        }
        messenger.send(thread.origin(), Lane.URGENT, sent.interrupt.on(Leg.TO_CHAIN));
        Interrupt copy = sent.interrupt.on(Leg.SEARCH);
        trackers.candidates(thread).forEach((long candidate) -> messenger.send(candidate, Lane.URGENT, copy));
    }

    void redirected(Redirect redirect) {
        Sent sent = unacknowledged.get(redirect.number());
        if (sent != null) {
            messenger.send(redirect.member(), Lane.URGENT, sent.interrupt.on(Leg.TO_CHAIN));
        }
    }

    void acknowledged(long number) {
        Sent sent = unacknowledged.remove(number);
        if (sent != null) {
            if (sent.nextSearch != null) {
                sent.nextSearch.cancel();
            }
            if (sent.searched) {
                messenger.expect(sent.interrupt.thread().origin(), -1);
            }
            sent.done.complete(null);
        }
    }

    // The way to the head

    void receive(Interrupt interrupt) {
        if (endsHere(interrupt)) {
            return;
        }
        ThreadId thread = interrupt.thread();
        Place place = places.get(thread);
        if (interrupt.leg() == Leg.TO_TRACKER && place != null) {
            messenger.send(place.member, Lane.URGENT, interrupt.on(Leg.TO_HEAD));
            return;
        }
        if (interrupt.leg() == Leg.SEARCH) {
            keep(interrupt);
            if (place != null) {
                spread(interrupt, place);
            }
        }
        Strand strand = strands.get(thread);
        if (strand != null && strand.outcall != null) {
            chase(strand, interrupt);
            if (strand.deadline != null && strand.deadline.head != 0 && strand.deadline.head != self) {
                // Heartbeats make the origin one more tracker, at no cost.
                messenger.send(strand.deadline.head, Lane.URGENT, interrupt.on(Leg.TO_CHAIN));
            }
        } else if (interrupt.leg() == Leg.TO_TRACKER || interrupt.leg() == Leg.TO_HEAD) {
            messenger.send(thread.origin(), Lane.URGENT, interrupt.on(Leg.TO_CHAIN));
        }
    }

    /** Raises or acknowledges the interrupt if this member has the head, or knows that the thread is over. */
    private boolean endsHere(Interrupt interrupt) {
        Strand strand = strands.get(interrupt.thread());
        if (strand == null ? interrupt.thread().origin() != self : !strand.head && strand.death == null) {
            return false;
        }
        if (strand != null && strand.death == null) {
            raise(strand, interrupt);
        }
        messenger.send(interrupt.sender(), Lane.URGENT, new Raised(interrupt.number()));
        return true;
    }

    /** The copy takes the call's own lane, so it cannot overtake the head. */
    private void chase(Strand strand, Interrupt interrupt) {
        if (strand.pending == null) {
            strand.pending = new ArrayList<>(1);
        }
        if (addIfNew(strand.pending, interrupt) && strand.outcall != null) {
            messenger.send(strand.outcall.target, Lane.THREADS, interrupt.on(Leg.TO_CHAIN));
        }
    }

    private static boolean addIfNew(List<Interrupt> copies, Interrupt interrupt) {
        for (Interrupt copy : copies) {
            if (copy.sender() == interrupt.sender() && copy.number() == interrupt.number()) {
                return false;
            }
        }
        return copies.add(interrupt);
    }

    /** The head has come to this member, or the thread has died. */
    void arrived(Strand strand) {
        if (strand.death != null) {
            reports.left(strand);
        }
        List<Interrupt> kept = strand.pending;
        if (kept != null) {
            strand.pending = null;
            kept.forEach(this::endsHere);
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
        strand.inherited = strand.inherited.union(interrupt.deps());
        long[] raised = strand.raised;
        int at = 0;
        while (at < raised.length && raised[at] != interrupt.sender()) {
            at += 2;
        }
        if (at == raised.length || raised[at + 1] < interrupt.number()) {
            raised = Arrays.copyOf(raised, Math.max(raised.length, at + 2));
            raised[at] = interrupt.sender();
            raised[at + 1] = interrupt.number();
            strand.raised = raised;
            strand.raise();
            onRaise.run();
        }
    }

    // The tracker

    void reported(long from, Report report) {
        Place older = places.get(report.thread());
        if (older != null && older.report.number() - report.number() > 0) {
            return;
        }
        Place place = new Place(from, report);
        places.put(report.thread(), place);
        forgetOldSearches();
        Searches waiting = searches.get(report.thread());
        if (waiting != null) {
            waiting.interrupts.forEach(interrupt -> spread(interrupt, place));
        }
    }

    void retracted(Retract retract) {
        long[] triples = retract.triples();
        for (int i = 0; i < triples.length; i += 3) {
            long number = triples[i + 2];
            places.computeIfPresent(
                    new ThreadId(triples[i], triples[i + 1]),
                    (_, place) -> place.report.number() == number ? null : place);
        }
    }

    /** A head that has moved on since its report is at one of that chain's members, or in a call from one. */
    private void spread(Interrupt interrupt, Place place) {
        Interrupt copy = interrupt.on(Leg.TO_CHAIN);
        messenger.send(place.member, Lane.URGENT, copy);
        for (long caller : place.report.callers()) {
            messenger.send(caller, Lane.URGENT, copy);
        }
        messenger.send(interrupt.sender(), Lane.URGENT, new Redirect(interrupt.number(), place.member));
    }

    private void keep(Interrupt interrupt) {
        forgetOldSearches();
        Searches earlier = searches.remove(interrupt.thread());
        List<Interrupt> interrupts = earlier == null ? new ArrayList<>(1) : earlier.interrupts;
        // A sender's newest stands for its others, so a thread that is interrupted without end has a short list.
        interrupts.removeIf(kept -> kept.sender() == interrupt.sender() && kept.number() < interrupt.number());
        addIfNew(interrupts, interrupt);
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
        // A thread does not outlive its origin, but it can still succeed there after the eviction, until that is
        // fenced.
        for (Sent sent : List.copyOf(unacknowledged.values())) {
            if (now.isFenced(sent.interrupt.thread().origin())) {
                acknowledged(sent.interrupt.number());
            }
        }
    }

    /** An interrupter that is cut off cannot know what became of its interrupt, and is told so. */
    void expelled(String reason) {
        for (Sent sent : unacknowledged.values()) {
            if (sent.interrupt.thread().origin() == self) {
                sent.done.complete(null);
            } else {
                sent.done.completeExceptionally(new ThreadFailedError(reason));
            }
        }
        unacknowledged.clear();
    }
}
