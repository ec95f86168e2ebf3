package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.ThreadId;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Strikes the sender, the receiver or the thread of a message, just as that leaves. */
final class MessageFaults {
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Predicate<Writable> isAimedAt;

    /** Where each thread has run. */
    private final Map<ThreadId, List<ThreadSegment>> segments = new HashMap<>();

    private Predicate<Writable> isLastWord = _ -> false;
    private long calmUntil;

    /** Each message that it is aimed at must begin with its thread. */
    MessageFaults(Cluster cluster, Faults faults, Predicate<Writable> isAimedAt) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.isAimedAt = isAimedAt;
    }

    /** The simple name of the class that declares the message, or an empty one. */
    static String familyOf(Writable message) {
        Class<?> family = message.getClass().getEnclosingClass();
        return family == null ? "" : family.getSimpleName();
    }

    void strikeFor(long nanos) {
        cluster.members.stream().map(MemberHost::stack).filter(Objects::nonNull).forEach(this::watch);
        cluster.onBoot(this::watch);
        faults.after(nanos, () -> calmUntil = Long.MAX_VALUE);
    }

    /** Such a message is often the last that its sender gets out, and only to that receiver. */
    void cutShortAt(Predicate<Writable> messages) {
        isLastWord = messages;
    }

    /** The segment is one that may give its thread up. */
    void met(ThreadSegment segment) {
        segments.computeIfAbsent(segment.id, _ -> new ArrayList<>()).add(segment);
    }

    private void watch(Stack sender) {
        sender.links.onSend((to, message) -> {
            if (isLastWord.test(message) && timeline.now() > calmUntil && timeline.chance(0.3)) {
                calmUntil = timeline.now() + 5 * SECOND;
                cutShort(sender.process.host, hostOf(to));
            } else if (isAimedAt.test(message) && timeline.now() > calmUntil && timeline.chance(0.04)) {
                calmUntil = timeline.now() + timeline.any(List.of(0L, 5 * SECOND, 5 * SECOND));
                timeline.trace(() -> "a fault meets " + message);
                ThreadId thread = threadOf(message);
                Host receiver = hostOf(to);
                faults.after(
                        timeline.between(0, timeline.any(List.of(MILLI / 20, MILLI / 2))),
                        () -> strike(sender.process.host, receiver, thread));
            }
        });
    }

    /** The receiver may die too, once it has had time to save what follows from the message. */
    private void cutShort(Host sender, Host receiver) {
        faults.strike(
                Fault.LINK,
                List.of(sender),
                20 * MILLI,
                () -> cluster.wires.cut((from, to) -> from == sender && to != sender && to != receiver));
        List<Host> victims = sender == receiver || timeline.chance(0.3) ? List.of(sender) : List.of(sender, receiver);
        faults.after(
                10 * MILLI, () -> faults.strike(Fault.KILL, victims, 5 * SECOND, () -> Faults.kill(victims, () -> {})));
    }

    private static ThreadId threadOf(Writable message) {
        Out out = new Out();
        message.write(out);
        In in = new In(out.toBytes());
        in.u8();
        return ThreadId.read(in);
    }

    private Host hostOf(long incarnation) {
        return cluster.members.stream()
                .filter(member ->
                        member.stack() != null && member.stack().membership.self() == incarnation)
                .findFirst()
                .orElseGet(() -> timeline.any(cluster.members));
    }

    private void strike(Host sender, Host receiver, ThreadId thread) {
        long nanos = timeline.between(0, 6 * SECOND);
        Host victim = timeline.any(List.of(sender, receiver, timeline.any(cluster.members)));
        List<Host> one = List.of(victim);
        List<Host> both = sender == receiver ? List.of(sender) : List.of(sender, receiver);
        switch (timeline.random.nextInt(9)) {
            case 0, 1 -> faults.strike(Fault.KILL, one, nanos, () -> Faults.kill(one, () -> {}));
            case 2 -> faults.strike(Fault.KILL, both, nanos, () -> Faults.kill(both, () -> {}));
            case 3 -> faults.strike(Fault.PAUSE, one, nanos, () -> Faults.pause(victim));
            case 4 ->
                faults.strike(
                        Fault.ISOLATE,
                        one,
                        nanos,
                        () -> cluster.wires.cut((from, to) -> from != to && (from == victim || to == victim)));
            case 5 ->
                faults.strike(
                        Fault.LINK,
                        both,
                        nanos,
                        () -> cluster.wires.cut((from, to) -> from != to && from == sender && to == receiver));
            case 6 -> faults.cutPower(victim.machine, nanos);
            default -> faults.strike(Fault.GIVE_UP, List.of(), 0, () -> giveUp(thread));
        }
    }

    /** One member fails the thread for a reason of its own, with no eviction to tell the others. */
    private Runnable giveUp(ThreadId thread) {
        List<ThreadSegment> all = segments.getOrDefault(thread, List.of());
        if (!all.isEmpty()) {
            ThreadSegment segment = timeline.any(all);
            segment.loop().execute(() -> {
                if (segment.outcall() != null || segment.heldMonitor() != null || segment.frame() != null) {
                    segment.kill("a script has given it up");
                }
            });
        }
        return () -> {};
    }
}
