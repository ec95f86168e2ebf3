package dev.weft.thread.interrupt;

import dev.weft.ThreadFailedError;
import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.interrupt.InterruptMessages.Redirect;
import dev.weft.thread.interrupt.SearchPolicy.Clue;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Interrupt.Leg;
import dev.weft.thread.message.Messenger;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows up this member's interrupts until each is acknowledged, with more copies by other routes (P3).
 *
 * <p>The last route needs no member but the head's own: a copy goes to every node. That is dear, so it is taken in
 * <em>rounds</em> that all overdue interrupts share, as far as the {@link SearchPolicy} allows.
 *
 * <p>Nobody waits for a cancel, so one loop can send 100,000 in a second. They leave a window at a time. Otherwise each turn of a
 * node's loop would take thousands, the answers would be late, and every one would be followed by a search.
 */
final class InterruptSender {
    /** A head that has just come to rest reports within this. */
    private static final long BROADCAST_AFTER_NANOS = HeadReports.REST_NANOS;

    private static final long LAST_RESORT_NANOS = 1_000 * Limits.MILLI;
    private static final long ROUND_NANOS = 10 * Limits.MILLI;
    private static final int INTERRUPTS_PER_ROUND = 256;

    /** A round pauses after this many nodes, so that other interrupts do not wait behind all its writes. */
    private static final int NODES_AT_ONCE = 64;

    /** How many cancels may be at the stage SENT. */
    private static final int WINDOW = 512;

    /** Once cancels have queued for this long they cannot all be in time, and a smaller window keeps the nodes' turns short for others. */
    private static final long LATE_NANOS = 200 * Limits.MILLI;

    private static final int LATE_WINDOW = 96;

    /** Those that have waited for the window are among so many that an answer may take this long with no fault. */
    private static final long CROWDED_WAIT_NANOS = 120 * Limits.MILLI;

    /** An unacknowledged interrupt passes through these in order. */
    private enum Stage {
        /** It is a cancel, and waits for the window. */
        HELD,
        /** One copy has gone out. If the tracker cannot place the head, it waits for a round that is cheap. */
        SENT,
        /** The tracker and the origin have been asked to pass a copy on, and the tracker to say where the head is. */
        SEARCHING,
        /** It waits for a round, or has had one. */
        BROADCAST,
        /** The origin has been sent a copy to keep, and owes an answer. */
        LEFT_TO_ORIGIN
    }

    private static final class Sent {
        final Interrupt interrupt;
        final CompletableFuture<Void> done = new CompletableFuture<>();
        final long first;
        long atNanos;
        Stage stage = Stage.HELD;
        Loop.@Nullable Timer nextStage;
        Clue clue = Clue.TRACKER_SILENT;

        Sent(Interrupt interrupt, long first) {
            this.interrupt = interrupt;
            this.first = first;
        }

        boolean isCancel() {
            return interrupt.kind() != Interrupt.Kind.INTERRUPT;
        }
    }

    private final Loop loop;
    private final Messenger messenger;
    private final Trackers trackers;
    private final LateInterrupts late;
    private final SearchPolicy policy;
    private final Map<Long, Sent> unacknowledged = new LinkedHashMap<>();

    /** The cancels that may not have arrived, and whose sender has been expelled. */
    private final Set<Interrupt> orphans = new LinkedHashSet<>();

    private final SequencedSet<Sent> awaitingRound = new LinkedHashSet<>();
    private boolean roundIsDue;

    /** The newest goes first, since it can still be in time. */
    private final ArrayDeque<Sent> held = new ArrayDeque<>();

    private long heldSinceNanos;
    private int inWindow;

    /** As of the last view. No origin is fenced while these stay. */
    private long stableEpoch;

    private long fenceEpoch;

    InterruptSender(Loop loop, Messenger messenger, Trackers trackers, LateInterrupts late) {
        this.late = late;
        this.loop = loop;
        this.messenger = messenger;
        this.trackers = trackers;
        this.policy = new SearchPolicy(loop.nanoTime());
    }

    /** The future completes once the interrupt is acknowledged. */
    CompletableFuture<Void> send(long first, Interrupt interrupt) {
        Sent sent = new Sent(interrupt, first);
        unacknowledged.put(interrupt.number(), sent);
        if (sent.isCancel() && inWindow >= window()) {
            heldSinceNanos = held.isEmpty() ? loop.nanoTime() : heldSinceNanos;
            held.push(sent);
        } else {
            sendFirstCopy(sent, policy.waitNanos(trackers.nodes().size()));
        }
        return sent.done;
    }

    private void sendFirstCopy(Sent sent, long waitNanos) {
        sent.stage = Stage.SENT;
        sent.atNanos = loop.nanoTime();
        inWindow += sent.isCancel() ? 1 : 0;
        messenger.send(sent.first, Lane.URGENT, sent.interrupt);
        sent.nextStage = loop.schedule(waitNanos, () -> search(sent));
    }

    private int window() {
        return !held.isEmpty() && loop.nanoTime() - heldSinceNanos > LATE_NANOS ? LATE_WINDOW : WINDOW;
    }

    /** It is about to leave the stage SENT. */
    private void leaveWindow(Sent sent) {
        inWindow -= sent.isCancel() ? 1 : 0;
        while (!held.isEmpty() && inWindow < window()) {
            Sent next = held.pop();
            if (!next.done.isDone()) {
                sendFirstCopy(next, CROWDED_WAIT_NANOS);
            }
        }
    }

    private void search(Sent sent) {
        leaveWindow(sent);
        awaitingRound.remove(sent);
        sent.stage = Stage.SEARCHING;
        sent.clue = Clue.TRACKER_SILENT;
        sent.nextStage = loop.schedule(BROADCAST_AFTER_NANOS, () -> awaitRound(sent));
        ThreadId thread = sent.interrupt.thread();
        messenger.send(trackers.of(thread), Lane.URGENT, sent.interrupt.on(Leg.SEARCH));
        messenger.send(thread.origin(), Lane.URGENT, sent.interrupt.on(Leg.TO_ORIGIN));
        if (SearchPolicy.roundsAreCheap(trackers.nodes().size())) {
            joinRound(sent);
        }
    }

    /** The sender may be the only one that can reach the head. */
    void redirected(Redirect redirect) {
        Sent sent = unacknowledged.get(redirect.number());
        if (sent != null && sent.stage == Stage.SENT) {
            sent.clue = Clue.NOT_YET_LATE;
            joinRound(sent);
        } else if (sent != null) {
            sent.clue = redirect.member() == 0 ? Clue.PLACE_UNKNOWN : Clue.PLACE_SILENT;
            if (redirect.member() != 0) {
                messenger.send(redirect.member(), Lane.URGENT, sent.interrupt.on(Leg.TO_NAMED));
            }
        }
    }

    private void awaitRound(Sent sent) {
        sent.stage = Stage.BROADCAST;
        sent.nextStage = loop.schedule(LAST_RESORT_NANOS, () -> leaveToOrigin(sent));
        joinRound(sent);
    }

    private void joinRound(Sent sent) {
        awaitingRound.add(sent);
        if (!roundIsDue) {
            roundIsDue = true;
            loop.schedule(Limits.MILLI, this::round); // interrupts that were sent together fall due together
        }
    }

    private void round() {
        roundIsDue = !awaitingRound.isEmpty();
        if (roundIsDue) {
            for (Clue clue : Clue.values()) {
                broadcast(clue);
            }
            loop.schedule(ROUND_NANOS, this::round);
        }
    }

    /** The newest go first, since they can still be in time. */
    private void broadcast(Clue clue) {
        LongList nodes = trackers.nodes();
        List<Sent> chosen = new ArrayList<>();
        for (Sent sent : awaitingRound.reversed()) {
            if (sent.clue == clue && chosen.size() < INTERRUPTS_PER_ROUND) {
                chosen.add(sent);
            }
        }
        if (!chosen.isEmpty() && policy.allowsRound(nodes.size(), chosen.size(), clue, loop.nanoTime())) {
            for (Sent sent : chosen) {
                awaitingRound.remove(sent);
                // The origin may be a client, and the head may have gone back there.
                messenger.send(sent.interrupt.thread().origin(), Lane.URGENT, sent.interrupt.on(Leg.TO_ALL));
            }
            sendToEach(nodes, chosen);
        }
    }

    private void sendToEach(LongList nodes, List<Sent> interrupts) {
        int count = Math.min(nodes.size(), NODES_AT_ONCE);
        for (Sent sent : interrupts) {
            if (!sent.done.isDone()) {
                Interrupt copy = sent.interrupt.on(Leg.TO_ALL);
                nodes.subList(0, count).forEach((long node) -> messenger.send(node, Lane.URGENT, copy));
            }
        }
        if (count < nodes.size()) {
            loop.schedule(Limits.MILLI, () -> sendToEach(nodes.subList(count, nodes.size()), interrupts));
        }
    }

    private void leaveToOrigin(Sent sent) {
        awaitingRound.remove(sent);
        sent.stage = Stage.LEFT_TO_ORIGIN;
        sent.nextStage = null;
        long origin = sent.interrupt.thread().origin();
        messenger.expect(origin, 1);
        messenger.send(origin, Lane.URGENT, sent.interrupt.on(Leg.TO_CHAIN));
    }

    boolean holdsCancelsBack() {
        return !held.isEmpty();
    }

    boolean isCancelling() {
        return !orphans.isEmpty() || openCancels().findAny().isPresent();
    }

    /** Those of other members' threads, which outlive this one. */
    private Stream<Interrupt> openCancels() {
        return unacknowledged.values().stream()
                .map(sent -> sent.interrupt)
                .filter(each ->
                        each.kind() != Interrupt.Kind.INTERRUPT && each.thread().origin() != each.sender());
    }

    /**
     * Sends the orphans of this process's last incarnation again. Each keeps its sender and number, so that it counts once, and thus
     * nobody acknowledges it. But the origin never loses a copy, and has it once it answers a later question on the same lane.
     */
    void succeed(InterruptSender last, Function<ThreadId, CompletableFuture<?>> askOrigin) {
        for (Interrupt cancel : last.orphans) {
            ThreadId thread = cancel.thread();
            orphans.add(cancel);
            messenger.send(trackers.of(thread), Lane.URGENT, cancel.on(Leg.TO_TRACKER));
            messenger.send(thread.origin(), Lane.THREADS, cancel.on(Leg.TO_CHAIN));
            var _ = askOrigin.apply(thread).thenRun(() -> orphans.remove(cancel));
        }
    }

    /** That member has raised it, or knows that its thread is over. */
    void raised(long number, long member) {
        Sent sent = unacknowledged.get(number);
        if (sent != null && !sent.isCancel()) {
            late.took(loop.nanoTime() - sent.atNanos, member);
        }
        acknowledged(number);
    }

    void acknowledged(long number) {
        Sent sent = unacknowledged.remove(number);
        if (sent != null) {
            if (sent.nextStage != null) {
                sent.nextStage.cancel();
            }
            awaitingRound.remove(sent);
            if (sent.stage == Stage.SENT) {
                leaveWindow(sent);
                policy.answeredIn(loop.nanoTime() - sent.atNanos);
            } else if (sent.stage == Stage.LEFT_TO_ORIGIN) {
                messenger.expect(sent.interrupt.thread().origin(), -1);
            }
            sent.done.complete(null);
        }
    }

    /**
     * A thread does not outlive its origin, but it can still succeed there after the eviction, until that is fenced.
     */
    void viewChanged(View view) {
        if (view.stableEpoch() == stableEpoch && view.fenceEpoch() == fenceEpoch) {
            return;
        }
        stableEpoch = view.stableEpoch();
        fenceEpoch = view.fenceEpoch();
        for (Sent sent : List.copyOf(unacknowledged.values())) {
            if (view.isFenced(sent.interrupt.thread().origin())) {
                acknowledged(sent.interrupt.number());
            }
        }
    }

    /** An interrupter that is cut off cannot know what became of its interrupt, and is told so. Nobody waits for a cancel, so that is kept. */
    void expelled(String reason) {
        openCancels().forEach(orphans::add);
        for (Sent sent : unacknowledged.values()) {
            if (sent.interrupt.thread().origin() == sent.interrupt.sender()) {
                sent.done.complete(null);
            } else {
                sent.done.completeExceptionally(new ThreadFailedError(reason));
            }
        }
        unacknowledged.clear();
        held.clear();
    }
}
