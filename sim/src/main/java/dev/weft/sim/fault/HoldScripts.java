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

/** Nodes are emptied while threads hold their objects, so holds move and call chains are edited. */
public final class HoldScripts {
    /** The messages of an edit, each of which begins with its thread. */
    private static final Set<String> EDITS = Set.of("EditMessages", "HoldMessages");

    /** Most of it is the pace at which copies move. */
    private static final long ROLL_LIMIT_NANOS = 20 * SECOND;

    private static final int ROUNDS = 4;
    private static final long ROUND_NANOS = 6 * SECOND;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final LongHolders holders;

    /** Where each thread has run. */
    private final Map<ThreadId, List<ThreadSegment>> segments = new HashMap<>();

    private long calmUntil;

    HoldScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        holders = new LongHolders(workload);
    }

    /** Every node is restarted under the same holders. The weather hears of nothing, so no thread may fail. */
    public void holdersOutlastARoll() {
        workload.runOneVersion();
        workload.stop();
        faults.after(
                6 * SECOND,
                () -> { // the first plans of the usual load, which cannot move, are over by then
                    startHolders(cluster.clients, 90 * SECOND, 100 * SECOND);
                    faults.after(timeline.between(0, 300 * MILLI), () -> roll(0));
                });
    }

    private void roll(int index) {
        MemberHost node = cluster.nodes.get(index);
        Rolls.Roll roll = faults.rolls.begin(node, () -> {
            if (index + 1 < cluster.nodes.size()) {
                faults.after(4 * SECOND, () -> roll(index + 1));
            }
        });
        faults.after(ROLL_LIMIT_NANOS, () -> scripts.expect(roll.isOver(), "Move", node + " is never empty"));
    }

    /** Several nodes are drained at once, again and again, while heads call, return and are interrupted. Again no thread may fail. */
    public void editsMeetCalls() {
        workload.runOneVersion();
        workload.stop();
        drainAgainAndAgain(cluster.members);
    }

    /** The same, and a fault strikes as one of the messages of an edit leaves. */
    public void faultsMeetEdits() {
        workload.stop();
        workload.observe(new Observer() {
            @Override
            public void began(Step step, Place place) {
                ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
                if (segment != null) { // an attempt has none
                    segments.computeIfAbsent(segment.id, _ -> new ArrayList<>()).add(segment);
                }
            }
        });
        cluster.members.stream().map(MemberHost::stack).filter(Objects::nonNull).forEach(this::watch);
        cluster.onBoot(this::watch);
        faults.after(ROUNDS * ROUND_NANOS, () -> calmUntil = Long.MAX_VALUE);
        drainAgainAndAgain(cluster.members);
    }

    private void drainAgainAndAgain(List<MemberHost> origins) {
        for (int round = 0; round < ROUNDS; round++) {
            faults.after(round * ROUND_NANOS, () -> {
                List<Plan> plans = startHolders(origins, 0, 3 * SECOND);
                for (int i = 0; i < 4; i++) {
                    faults.after(timeline.between(0, 2 * SECOND), this::drainAny);
                    faults.after(timeline.between(0, 2 * SECOND), () -> interruptOnce(plans));
                }
            });
        }
    }

    private void interruptOnce(List<Plan> plans) {
        workload.interrupt(plans.remove(timeline.random.nextInt(plans.size())), timeline.any(cluster.members));
    }

    private void drainAny() {
        faults.after(timeline.between(300 * MILLI, 2 * SECOND), faults.operator.drain(timeline.any(cluster.nodes)));
    }

    /** Some plans queue behind the first ones. Each stays for a time between those two. */
    private List<Plan> startHolders(List<MemberHost> origins, long leastNanos, long mostNanos) {
        List<Plan> plans = new ArrayList<>();
        holders.startOver();
        while (holders.hasShipments()) {
            plans.add(holders.start(timeline.any(origins), timeline.between(leastNanos, mostNanos)));
        }
        for (int i = 0; i < 6; i++) {
            faults.after(
                    timeline.between(50 * MILLI, SECOND),
                    () -> workload.call(
                            workload.objects().get(timeline.random.nextInt(20)), true, timeline.any(origins)));
        }
        return plans;
    }

    private void watch(Stack sender) {
        sender.links.onSend((to, message) -> {
            Class<?> family = message.getClass().getEnclosingClass();
            if (family != null
                    && EDITS.contains(family.getSimpleName())
                    && timeline.now() > calmUntil
                    && timeline.chance(0.04)) {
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
