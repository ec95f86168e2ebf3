package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.ThreadId;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.load.LongHolders;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.edit.EditMessages.Change;
import dev.weft.thread.edit.EditMessages.Close;
import dev.weft.thread.move.HoldMessages.Verdict;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A thread dies while only some of its members know of an edit. A lap takes a millisecond, so one of its messages is held up, and so is the news of
 * the death on its way to the head. That runs on meanwhile, and others queue for the thread's monitors.
 */
public final class HalfEdits {
    private static final Set<String> AIMED_AT = Set.of("Offer", "Verdict", "Change", "Close");
    private static final int ROUNDS = 5;
    private static final long ROUND_NANOS = 5 * SECOND;
    private static final long LONGEST_DELAY_NANOS = 900 * MILLI;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final LongHolders holders;

    /** Where each thread has run, in that order. */
    private final Map<ThreadId, List<Part>> parts = new HashMap<>();

    private record Part(Plan plan, ThreadSegment segment, Stack stack) {}

    private long calmUntil;

    HalfEdits(Cluster cluster, Faults faults, Workload workload) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        holders = new LongHolders(workload);
    }

    public void deathsMeetEdits() {
        workload.runOneVersion();
        workload.stop();
        workload.observe(new Observer() {
            @Override
            public void began(Step step, Place place) {
                ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
                if (segment != null) { // an attempt has none
                    List<Part> known = parts.computeIfAbsent(segment.id, _ -> new ArrayList<>());
                    known.removeIf(part -> part.segment == segment);
                    known.add(new Part(step.plan, segment, place.stack()));
                }
            }
        });
        cluster.members.stream().map(MemberHost::stack).filter(Objects::nonNull).forEach(this::watch);
        cluster.onBoot(this::watch);
        for (int round = 0; round < ROUNDS; round++) {
            faults.after(round * ROUND_NANOS, this::round);
        }
        faults.after(ROUNDS * ROUND_NANOS, () -> calmUntil = Long.MAX_VALUE);
    }

    private void round() {
        holders.startOver();
        while (holders.hasShipments()) {
            holders.start(timeline.any(cluster.members), 4 * SECOND, true);
        }
        for (int i = 0; i < 3; i++) {
            faults.after(
                    i * 1_200L * MILLI + 200 * MILLI,
                    () -> faults.after(SECOND, faults.operator.drain(timeline.any(cluster.nodes))));
        }
    }

    private void watch(Stack sender) {
        sender.links.onSend((to, message) -> {
            checkSender(sender, message);
            if (AIMED_AT.contains(message.getClass().getSimpleName())
                    && timeline.now() > calmUntil
                    && timeline.chance(0.25)) {
                List<Part> known = parts.getOrDefault(threadOf(message), List.of());
                Stack receiver = maybeStackOf(to);
                if (receiver != null && receiver != sender && !known.isEmpty()) {
                    calmUntil = timeline.now() + LONGEST_DELAY_NANOS + 100 * MILLI;
                    timeline.trace(() -> "a death meets " + message);
                    strike(sender, receiver, List.copyOf(known));
                }
            }
        });
    }

    /** The order of a lap is free only while these hold. A death that breaks a promise without them needs a rarer chain than these plans have. */
    private void checkSender(Stack sender, Writable message) {
        boolean adopts = message instanceof Verdict verdict && verdict.isTaken();
        boolean passesOn = message instanceof Change || (message instanceof Close close && close.index() == 0);
        if (!adopts && !passesOn) {
            return;
        }
        for (Part part : parts.getOrDefault(threadOf(message), List.of())) {
            ThreadSegment segment = part.segment;
            if (part.stack != sender || segment.member() != sender.membership.self()) {
                continue;
            }
            if (adopts && segment.frame() != null && segment.edits().editors() == null) {
                timeline.fail("Move", sender + " has taken a hold of " + segment.id + " without opening its edit");
            }
            Death death = segment.death();
            if (passesOn && death != null && death.record() != null) {
                timeline.fail("Move", sender + " passes on an edit of " + segment.id + ", which it is fencing");
            }
        }
    }

    private void strike(Stack sender, Stack receiver, List<Part> known) {
        Stack head = known.getLast().stack;
        delay(sender, receiver, receiver == head ? LONGEST_DELAY_NANOS : timeline.between(10 * MILLI, 200 * MILLI));
        boolean isHeadDeaf = timeline.chance(0.7);
        for (MemberHost member : cluster.members) {
            Stack from = member.stack();
            if (from != null && from != head && (from != sender || head != receiver) && isHeadDeaf) {
                delay(from, head, LONGEST_DELAY_NANOS);
            }
        }
        faults.after(timeline.between(0, 5 * MILLI), () -> {
            for (int object : LongHolders.lockedBy(known.getFirst().plan)) {
                workload.call(workload.objects().get(object), true, timeline.any(cluster.clients));
            }
            if (timeline.chance(0.2)) {
                List<Host> victim = List.of(timeline.any(List.of(sender, receiver)).process.host);
                faults.strike(Fault.KILL, victim, timeline.between(0, 3 * SECOND), () -> Faults.kill(victim, () -> {}));
            } else {
                faults.strike(Fault.GIVE_UP, List.of(), 0, () -> giveUp(timeline.any(known).segment));
            }
        });
    }

    private void delay(Stack from, Stack to, long nanos) {
        faults.strike(
                Fault.BACKLOG, List.of(to.process.host), nanos, () -> to.links.holdThreadsFrom(from.membership.self()));
    }

    static Runnable giveUp(ThreadSegment segment) {
        segment.loop().execute(() -> {
            if (segment.outcall() != null || segment.heldMonitor() != null || segment.frame() != null) {
                segment.kill("a script has given it up");
            }
        });
        return () -> {};
    }

    private static ThreadId threadOf(Writable message) {
        Out out = new Out();
        message.write(out);
        In in = new In(out.toBytes());
        in.u8();
        return ThreadId.read(in);
    }

    private @Nullable Stack maybeStackOf(long incarnation) {
        return cluster.members.stream()
                .map(MemberHost::stack)
                .filter(stack -> stack != null && stack.membership.self() == incarnation)
                .findFirst()
                .orElse(null);
    }
}
