package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Faults in which a caller is due its error while the head of its thread lives on, and has yet to write. */
public final class ErrorScripts {
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;

    ErrorScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
    }

    /**
     * The time limit fails a call whose head is alive behind a cut link, since the controllers cannot evict. The caller then writes
     * to an object, and so does the head.
     */
    public void headOutlivesItsError() {
        List<Ref> objects = scripts.objectsApart(2);
        MemberHost origin = cluster.clients.getFirst();
        MemberHost head = scripts.owner(objects.getFirst());
        workload.stop();
        faults.after(
                20 * SECOND, () -> workload.writeFromEndOf(objects.subList(0, 1), 7 * SECOND, objects.get(1), origin));
        faults.after(timeline.between(21 * SECOND, 22 * SECOND), () -> {
            for (ControllerHost controller : cluster.controllers) {
                faults.strike(Fault.CONTROLLER_DISK, List.of(controller), 8 * SECOND, controller::stallDisk);
            }
            faults.strike(
                    Fault.LINK,
                    List.of(origin, head),
                    8 * SECOND,
                    () -> cluster.wires.cut(
                            (from, to) -> (from == origin && to == head) || (from == head && to == origin)));
            faults.after(4_800 * MILLI, () -> workload.writeFromEndOf(List.of(), 0, objects.get(1), origin));
        });
    }

    /** A client loses its link to its call's head, and tells another client of the error. Both write on the head's node. */
    public void errorGoesByTheOutside() {
        tellAnotherClient(false);
    }

    /** The same, but the client reaches no node at all. */
    public void errorLeavesALoneOrigin() {
        tellAnotherClient(true);
    }

    /** The same, and shortly before the call's time limit the client loses the controllers too. */
    public void errorLeavesAnUnheardOrigin() {
        MemberHost origin = cluster.clients.getFirst();
        tellAnotherClient(true);
        faults.after(
                23_500 * MILLI,
                () -> faults.strike(
                        Fault.ISOLATE,
                        List.of(origin),
                        5 * SECOND,
                        () -> cluster.wires.cut((from, to) -> from != to && (from == origin || to == origin))));
    }

    /** A client loses its link to its call's head. Near the time limit so do the other nodes, too briefly for an eviction. */
    public void errorMissesALoneHead() {
        cutHeadOff(List.of(), cluster.nodes);
    }

    /** The same, but the head's node loses the controllers too. */
    public void errorMissesAnUnheardHead() {
        cutHeadOff(
                List.of(),
                Stream.<Host>concat(cluster.nodes.stream(), cluster.controllers.stream())
                        .toList());
    }

    /** The client that is told of the error loses the other nodes together with the head. */
    public void errorReachesAnIsland() {
        cutHeadOff(List.of(cluster.clients.getLast()), cluster.nodes);
    }

    private void cutHeadOff(List<Host> companions, List<? extends Host> lost) {
        tellAnotherClient(false);
        faults.after(timeline.between(23_500 * MILLI, 24_500 * MILLI), () -> {
            List<Host> island = new ArrayList<>(companions);
            island.add(scripts.owner(workload.hotObject()));
            List<Host> struck =
                    Stream.concat(island.stream(), lost.stream()).distinct().toList();
            faults.strike(
                    Fault.LINK,
                    struck,
                    2 * SECOND,
                    () -> cluster.wires.cut((from, to) -> island.contains(from) != island.contains(to)
                            && struck.contains(from)
                            && struck.contains(to)));
        });
    }

    /** The middle of a chain is killed. Only the origin hears of the eviction at once, and it tells another client. */
    public void evictionMissesAnIsland() {
        MemberHost origin = cluster.clients.getFirst();
        behindAMiddle(timeline.between(SECOND, 2 * SECOND), (middle, _) -> {
            List<Host> island = new ArrayList<>(cluster.members);
            island.removeAll(List.of(origin, middle));
            cutOff(island);
            scripts.kill(middle, 8 * SECOND);
        });
    }

    /** The same, but it is a frame further out in the chain that hears first, and tells the other client. */
    public void errorLeavesAMiddle() {
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        faults.after(20 * SECOND, () -> {
            Ref target = workload.hotObject();
            List<Host> island = savingIsland(target);
            List<Ref> middles = scripts.objectsApart(5).stream()
                    .filter(ref -> !island.contains(scripts.owner(ref)))
                    .toList();
            MemberHost caller = scripts.owner(middles.get(0));
            Plan plan = workload.writeFromEndOf(
                    List.of(middles.get(0), middles.get(1), target),
                    timeline.between(SECOND, 2 * SECOND),
                    target,
                    origin);
            plan.hasFinallyBlocks = true;
            workload.observe(new Observer() {
                @Override
                public void finished(Step step, Place place) {
                    if (step.plan == plan && place.host() == caller) {
                        writeAsToldOf(plan, target);
                    }
                }
            });
            faults.after(500 * MILLI, () -> {
                cutOff(island);
                scripts.kill(scripts.owner(middles.get(1)), 8 * SECOND);
            });
        });
    }

    /** The head's node and one of its backups are evicted while their leases run. They hear nothing, and go on saving. */
    public void evictedPairSavesOn() {
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        faults.after(20 * SECOND, () -> {
            Ref target = workload.hotObject();
            writeAfterErrorOf(
                    workload.writeFromEndOf(List.of(target), timeline.between(SECOND, 2 * SECOND), target, origin),
                    target);
            faults.after(500 * MILLI, () -> {
                cutOff(savingIsland(target));
                scripts.twoCopiesOf(target).forEach(node -> faults.operator.evict(node, origin));
            });
        });
    }

    /** An origin is evicted and joins again. Its error must not wait for the voucher, since every node has noticed. */
    public void originJoinsAgain() {
        MemberHost origin = cluster.clients.getFirst();
        Plan plan = workload.sleepAtEndOf(scripts.objectsApart(2), origin, 40 * SECOND);
        faults.after(timeline.between(SECOND, 5 * SECOND), () -> {
            faults.strike(Fault.LINK, List.of(origin), SECOND, () -> {
                faults.operator.evict(origin, origin);
                return () -> {};
            });
            faults.after(
                    2 * SECOND,
                    () -> scripts.expect(plan.isDone(), "P6", plan + " has no error 2 s after its origin's eviction"));
        });
    }

    /** The same, but it is evicted for a broken link to a node that the thread does not use, and so cannot join again. */
    public void originIsKeptOut() {
        MemberHost origin = cluster.clients.getFirst();
        List<Ref> objects = scripts.objectsApart(2);
        List<Host> ends = List.of(origin, scripts.owner(objects.get(1)));
        Plan plan = workload.sleepAtEndOf(objects.subList(0, 1), origin, 40 * SECOND);
        faults.after(timeline.between(SECOND, 5 * SECOND), () -> {
            faults.strike(
                    Fault.LINK,
                    ends,
                    12 * SECOND,
                    () -> cluster.wires.cut((from, to) -> from != to && ends.contains(from) && ends.contains(to)));
            workload.call(objects.get(1), false, origin);
            scripts.expectErrorInTime(plan);
        });
    }

    /** A client's block loses its monitor's node. Just before the eviction it calls another node, and a third freezes. */
    public void secondSilentNode() {
        workload.stop();
        faults.after(20 * SECOND, () -> {
            List<Ref> objects = scripts.objectsApart(3);
            Plan plan = workload.sleepInBlockThenCall(
                    objects.get(0), 2_300 * MILLI, objects.get(1), cluster.clients.getFirst());
            faults.after(100 * MILLI, () -> {
                scripts.pause(scripts.owner(objects.get(0)), 9 * SECOND);
                scripts.expectErrorInTime(plan);
            });
            faults.after(2_600 * MILLI, () -> scripts.pause(scripts.owner(objects.get(2)), 9 * SECOND));
        });
    }

    /** The last client, and the two nodes that can save its write to the object. */
    private List<Host> savingIsland(Ref target) {
        List<Host> island = new ArrayList<>(scripts.twoCopiesOf(target));
        island.add(cluster.clients.getLast());
        return island;
    }

    /** Cuts the hosts off together, for less than a lease. */
    private void cutOff(List<Host> island) {
        faults.strike(
                Fault.LINK,
                Stream.<Host>concat(cluster.members.stream(), cluster.controllers.stream())
                        .toList(),
                2 * SECOND,
                () -> cluster.wires.cut((from, to) -> island.contains(from) != island.contains(to)));
    }

    /** A thread sleeps that long on the second node of its chain, and then writes there. The fault gets both nodes. */
    private void behindAMiddle(long nanos, BiConsumer<MemberHost, MemberHost> fault) {
        workload.stop();
        faults.after(20 * SECOND, () -> {
            Ref target = workload.hotObject();
            Ref middle = scripts.objectsApart(2).stream()
                    .filter(ref -> scripts.owner(ref) != scripts.owner(target))
                    .findFirst()
                    .orElseThrow();
            writeAfterErrorOf(
                    workload.writeFromEndOf(List.of(middle, target), nanos, target, cluster.clients.getFirst()),
                    target);
            faults.after(500 * MILLI, () -> fault.accept(scripts.owner(middle), scripts.owner(target)));
        });
    }

    /** The last client hears of the plan's error from outside the cluster. */
    private void writeAfterErrorOf(Plan plan, Ref target) {
        workload.observe(new Observer() {
            @Override
            public void ended(Plan ended, @Nullable Throwable failure) {
                if (ended == plan && failure != null) {
                    writeAsToldOf(plan, target);
                }
            }
        });
    }

    private void writeAsToldOf(Plan failed, Ref target) {
        faults.after(
                10 * MILLI,
                () -> workload.writeFromEndOf(List.of(), 0, target, cluster.clients.getLast()).toldOf = failed);
    }

    private void tellAnotherClient(boolean reachesNoNode) {
        Ref target = workload.hotObject();
        MemberHost origin = cluster.clients.getFirst();
        List<Host> cutOff = new ArrayList<>(reachesNoNode ? cluster.nodes : List.of(scripts.owner(target)));
        List<Host> struck = Stream.concat(cutOff.stream(), Stream.of(origin)).toList();
        workload.stop();
        faults.after(20 * SECOND, () -> {
            Plan plan =
                    workload.writeFromEndOf(List.of(target), timeline.between(4 * SECOND, 6 * SECOND), target, origin);
            writeAfterErrorOf(plan, target);
            long untilCut = timeline.between(100 * MILLI, 2 * SECOND);
            if (reachesNoNode) {
                faults.after(untilCut, () -> workload.timeAsProbe(plan));
            }
            faults.after(
                    untilCut,
                    () -> faults.strike(
                            Fault.LINK,
                            struck,
                            8 * SECOND,
                            () -> cluster.wires.cut((from, to) -> (from == origin && cutOff.contains(to))
                                    || (to == origin && cutOff.contains(from)))));
        });
    }
}
