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
import it.unimi.dsi.fastutil.longs.LongList;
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
 *   <li>Any of those members may be paused or cut off, so a sender that has no answer soon <em>searches</em>, as far as
 *       its {@link SearchPolicy} allows. It asks the origin and two candidates for a tracker, and then the other candidates.
 *       One that has a report passes the copy on, and tells the sender, which may be the only one that can reach the head.
 *       It does so again for each new report, since the head may be on the move.
 *   <li>Whatever the policy says, a copy goes to the origin in the end.
 * </ul>
 */
final class Interrupts {
    private static final int ASKED_FIRST = 2;
    private static final long WIDEN_AFTER_NANOS = 40 * Limits.MILLI;
    private static final long LAST_RESORT_NANOS = 1_000 * Limits.MILLI;

    /** A head that is on the move reports at least twice in this. */
    private static final long KEEP_NANOS = 200 * Limits.MILLI;

    /** An interrupt of this member's that has not been acknowledged. */
    private static final class Sent {
        final Interrupt interrupt;
        final CompletableFuture<Void> done = new CompletableFuture<>();
        final long atNanos;
        Stage stage = Stage.SENT;
        Loop.@Nullable Timer nextStage;

        Sent(Interrupt interrupt, long atNanos) {
            this.interrupt = interrupt;
            this.atNanos = atNanos;
        }
    }

    /** An unacknowledged interrupt passes through these in order. */
    private enum Stage {
        SENT,
        SEARCHING,
        SEARCHING_WIDELY,
        /** The origin has been sent a copy to keep, and owes an answer. */
        LEFT_TO_ORIGIN
    }

    /** The member that made a thread's report of that number. */
    private record Place(long member, int number) {}

    private record Searches(long atNanos, List<Interrupt> interrupts) {}

    final HeadReports reports;
    final HeadRequests requests;

    private final long self;
    private final Loop loop;
    private final Messenger messenger;
    private final Strands strands;
    private final Runnable onRaise;
    private final Trackers trackers;
    private final SearchPolicy policy;
    private final Map<Long, Sent> unacknowledged = new LinkedHashMap<>();

    /** As a tracker: each thread's newest report. */
    private final Map<ThreadId, Place> places = new HashMap<>();

    /** As a candidate: recent searches, which a report or the head itself may yet meet. Oldest first. */
    private final LinkedHashMap<ThreadId, Searches> searches = new LinkedHashMap<>();

    private View view;
    private long lastNumber;

    Interrupts(long self, View view, Loop loop, Messenger messenger, Strands strands, Runnable onRaise) {
        this.self = self;
        this.view = view;
        this.loop = loop;
        this.messenger = messenger;
        this.strands = strands;
        this.onRaise = onRaise;
        this.trackers = new Trackers(view);
        this.policy = new SearchPolicy(loop.nanoTime());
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
        Sent sent = new Sent(new Interrupt(thread, self, ++lastNumber, deps, Leg.TO_TRACKER), loop.nanoTime());
        if (view.isFenced(thread.origin())) {
            sent.done.complete(null);
            return sent.done;
        }
        unacknowledged.put(lastNumber, sent);
        if (!endsHere(sent.interrupt)) {
            messenger.send(trackers.first(thread), Lane.URGENT, sent.interrupt);
            sent.nextStage = loop.schedule(policy.waitNanos(), () -> search(sent));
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
        sent.stage = Stage.SEARCHING;
        sent.nextStage = loop.schedule(WIDEN_AFTER_NANOS, () -> searchWidely(sent));
        // The copy that follows a redirect is paid for here too.
        if (policy.allows(ASKED_FIRST + 2, false, loop.nanoTime())) {
            ThreadId thread = sent.interrupt.thread();
            LongList candidates = trackers.candidates(thread);
            ask(LongList.of(thread.origin()), sent);
            ask(candidates.subList(0, Math.min(ASKED_FIRST, candidates.size())), sent);
        }
    }

    private void searchWidely(Sent sent) {
        sent.stage = Stage.SEARCHING_WIDELY;
        sent.nextStage = loop.schedule(LAST_RESORT_NANOS, () -> leaveToOrigin(sent));
        if (policy.allows(Trackers.CANDIDATES - ASKED_FIRST, true, loop.nanoTime())) {
            LongList candidates = trackers.candidates(sent.interrupt.thread());
            ask(candidates.subList(Math.min(ASKED_FIRST, candidates.size()), candidates.size()), sent);
        }
    }

    private void ask(LongList members, Sent sent) {
        Interrupt copy = sent.interrupt.on(Leg.SEARCH);
        members.forEach((long member) -> messenger.send(member, Lane.URGENT, copy));
    }

    private void leaveToOrigin(Sent sent) {
        sent.stage = Stage.LEFT_TO_ORIGIN;
        sent.nextStage = null;
        long origin = sent.interrupt.thread().origin();
        messenger.expect(origin, 1);
        messenger.send(origin, Lane.URGENT, sent.interrupt.on(Leg.TO_CHAIN));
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
            if (sent.nextStage != null) {
                sent.nextStage.cancel();
            }
            if (sent.stage == Stage.SENT) {
                policy.answeredIn(loop.nanoTime() - sent.atNanos);
            } else if (sent.stage == Stage.LEFT_TO_ORIGIN) {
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
        Strand strand = strands.get(thread);
        if (interrupt.leg() == Leg.SEARCH) {
            keep(interrupt);
            if (place != null) {
                passOn(interrupt, place.member);
                return;
            }
            // Heartbeats make the origin one more tracker, at no cost.
            long heardAt = strand == null || strand.deadline == null ? 0 : strand.deadline.head;
            if (heardAt != 0 && heardAt != self) {
                messenger.send(heardAt, Lane.URGENT, interrupt.on(Leg.TO_HEAD));
                return;
            }
        }
        if (strand != null && strand.outcall != null) {
            chase(strand, interrupt);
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
        Runnable acknowledge = () -> messenger.send(interrupt.sender(), Lane.URGENT, new Raised(interrupt.number()));
        if (strand != null && strand.life != null && strand.life.passedOn != null) {
            var _ = strand.life.passedOn.thenRun(acknowledge);
        } else {
            acknowledge.run();
        }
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
        for (Frame frame = interrupt.deps().isEmpty() ? null : strand.frame; frame != null; frame = frame.outer) {
            frame.cell.hasHeirs = true;
        }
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
            if (strand.life != null && strand.life.standIn != null) {
                strand.life.passedOn = send(strand.life.standIn.id, interrupt.deps());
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
            waiting.interrupts.forEach(interrupt -> spread(interrupt, from, report));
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
        messenger.send(member, Lane.URGENT, interrupt.on(Leg.TO_CHAIN));
        messenger.send(interrupt.sender(), Lane.URGENT, new Redirect(interrupt.number(), member));
    }

    /** A head that has moved on since its fresh report is with one of the nearest callers, or in a call from one. */
    private void spread(Interrupt interrupt, long from, Report report) {
        passOn(interrupt, from);
        for (long caller : report.callers()) {
            messenger.send(caller, Lane.URGENT, interrupt.on(Leg.TO_CHAIN));
        }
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
