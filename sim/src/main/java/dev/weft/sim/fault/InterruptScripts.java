package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Scripts that cancel many long chains at once, in a cluster so large that a head is seldom its own tracker. */
public final class InterruptScripts {
    private static final int PLANS = 60;
    private static final int CALLERS = 4;
    private static final long SLEEP_NANOS = 30 * SECOND;
    private static final long LIMIT_NANOS = 200 * MILLI;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Function<Ref, MemberHost> owner;
    private final MemberHost origin;
    private final MemberHost interrupter;

    /** Each is on a machine of its own, apart from the clients' and the controllers'. */
    private final List<Ref> objects;

    private final List<Ref> chain;
    private final List<Plan> plans = new ArrayList<>();
    private final Set<Plan> raised = new HashSet<>();

    InterruptScripts(Cluster cluster, Faults faults, Workload workload, Function<Ref, MemberHost> owner) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.owner = owner;
        Set<Machine> used = new HashSet<>();
        Stream.concat(cluster.clients.stream(), cluster.controllers.stream()).forEach(host -> used.add(host.machine));
        objects = workload.objects().stream()
                .filter(ref -> used.add(owner.apply(ref).machine))
                .toList();
        chain = objects.subList(0, CALLERS + 1);
        origin = owner.apply(objects.getLast());
        interrupter = cluster.clients.getFirst();
        workload.observe(new Observer() {
            @Override
            public void raised(Plan plan) {
                raised.add(plan);
            }
        });
    }

    /** The machines of the origin and of every caller freeze, are cut off or lose packets. Heads sleep or keep moving. */
    public void callersOutOfReach() {
        List<Ref> visited = objects.subList(CALLERS + 1, CALLERS + 4);
        List<Host> struck = Stream.concat(
                        Stream.of(origin), chain.stream().limit(CALLERS).map(owner))
                .flatMap(host -> host.machine.hosts.stream())
                .toList();
        // An object's first call saves, which a fault would hold up.
        workload.sleepAtEndOf(objects, origin, 0);
        faults.after(2 * SECOND, () -> {
            startSleepers();
            for (int i = 0; i < PLANS; i++) {
                plans.add(workload.roamFromEndOf(chain, visited, origin));
            }
            faults.after(timeline.between(200 * MILLI, 600 * MILLI), () -> {
                strikeInAnyWay(struck);
                cancelAll();
            });
        });
    }

    private void strikeInAnyWay(List<Host> hosts) {
        Fault fault = timeline.any(List.of(Fault.PAUSE, Fault.ISOLATE, Fault.PACKET_LOSS));
        for (Host host : hosts) {
            faults.strike(fault, List.of(host), SECOND, () -> switch (fault) {
                case PAUSE -> Faults.pause(host);
                case ISOLATE -> cluster.wires.cut((from, to) -> from != to && (from == host || to == host));
                default -> cluster.wires.losePackets(host);
            });
        }
    }

    /** No other node can reach the head any more, but the interrupter can. */
    public void headCutOff() {
        startSleepers();
        MemberHost head = owner.apply(chain.getLast());
        faults.after(2 * SECOND, () -> {
            faults.strike(
                    Fault.LINK,
                    cluster.nodes,
                    SECOND,
                    () -> cluster.wires.cut((from, to) -> from != to && to == head && cluster.nodes.contains(from)));
            cancelAll();
        });
    }

    /** Every node but the head's freezes, and a caller may die too. Only a broadcast can find the heads. */
    public void trackersAndCallersLost() {
        startSleepers();
        MemberHost head = owner.apply(chain.getLast());
        MemberHost caller = owner.apply(chain.get(1));
        boolean callerDies = timeline.chance(0.5);
        long outage = timeline.between(500 * MILLI, 1_500 * MILLI);
        faults.after(2 * SECOND, () -> {
            List<MemberHost> frozen = cluster.nodes.stream()
                    .filter(node -> node != head && !(callerDies && node == caller))
                    .toList();
            faults.strike(Fault.PAUSE, frozen, outage, () -> {
                List<Runnable> ends = frozen.stream().map(Faults::pause).toList();
                return () -> ends.forEach(Runnable::run);
            });
            if (callerDies) {
                faults.strike(Fault.KILL, List.of(caller), 8 * SECOND, () -> Faults.kill(List.of(caller), () -> {}));
                // The heads may die of that first. InterruptsArePrompt requires that they sleep no longer.
                plans.forEach(plan -> workload.interrupt(plan, interrupter));
                faults.after(
                        5 * SECOND,
                        () -> plans.stream()
                                .filter(plan -> !plan.isDone())
                                .findFirst()
                                .ifPresent(plan -> timeline.fail("P4", plan + " has neither ended nor failed")));
            } else {
                cancelAll();
            }
        });
    }

    /** Heads find other trackers for those that are lost, so that a cancel still takes two messages. */
    public void trackersLost() {
        startSleepers();
        MemberHost lost = owner.apply(objects.get(CALLERS + 1));
        faults.planPowerCut(lost.machine, 2 * SECOND, 20 * SECOND);
        expectTwoHops();
    }

    /** Some machines stutter, and then stand still just as the interrupts are sent. Those must not go their way. */
    public void trackersStutter() {
        startSleepers();
        List<Host> slow = objects.subList(CALLERS + 1, CALLERS + 4).stream()
                .flatMap(ref -> owner.apply(ref).machine.hosts.stream())
                .toList();
        for (Host host : slow) {
            faults.after(5_600 * MILLI, () -> faults.stutter(host, 300 * MILLI, 16 * SECOND));
        }
        expectTwoHops();
    }

    private void expectTwoHops() {
        faults.after(12 * SECOND, workload::stop);
        faults.after(20 * SECOND, () -> {
            int before = copiesSent();
            cancelAll();
            faults.after(LIMIT_NANOS, () -> {
                int spent = copiesSent() - before;
                if (spent > 2 * PLANS) {
                    timeline.fail("Cost", PLANS + " interrupts took " + spent + " messages");
                }
            });
        });
    }

    private int copiesSent() {
        return cluster.members.stream()
                .map(MemberHost::stack)
                .filter(Objects::nonNull)
                .mapToInt(stack -> stack.links.interruptsSent)
                .sum();
    }

    private void startSleepers() {
        for (int i = 0; i < PLANS; i++) {
            plans.add(workload.sleepAtEndOf(chain, origin, SLEEP_NANOS));
        }
    }

    private void cancelAll() {
        plans.forEach(plan -> workload.interrupt(plan, interrupter));
        faults.after(
                LIMIT_NANOS,
                () -> plans.stream()
                        .filter(plan -> !raised.contains(plan))
                        .findFirst()
                        .ifPresent(plan -> timeline.fail("P3", plan + " has not found its interrupt after 200 ms")));
    }
}
