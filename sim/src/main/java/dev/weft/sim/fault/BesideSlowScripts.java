package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Itinerary;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Timeline;
import java.util.List;

/** A node has been found slow. The time limits must spare the calls that it holds up, and no others. */
public final class BesideSlowScripts {
    private static final long FAULT_NANOS = 12 * SECOND;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final MemberHost origin;

    BesideSlowScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        origin = cluster.clients.getFirst();
        workload.stop();
    }

    /** The second node of a chain fails in some way, before the call comes or while it sleeps there. The slow node has no part in it. */
    public void chainIsLost() {
        List<Ref> objects = objectsBesideASlowNode(2);
        faults.after(20 * SECOND, () -> {
            MemberHost lost = scripts.owner(objects.getLast());
            if (timeline.chance(0.7)) {
                keepCallsFrom(scripts.owner(objects.getFirst()), lost);
                scripts.expectErrorInTime(workload.sleepAtEndOf(objects, origin, 20 * SECOND));
                return;
            }
            Plan plan = workload.sleepAtEndOf(objects, origin, 20 * SECOND);
            faults.after(timeline.between(10 * MILLI, 4 * SECOND), () -> {
                silence(origin, lost);
                scripts.expectErrorInTime(plan);
            });
        });
    }

    /** In half of the runs something takes the node's messages and passes none on. Nobody is evicted for that within 15 s. */
    private void keepCallsFrom(MemberHost caller, MemberHost lost) {
        if (timeline.chance(0.5)) {
            faults.strike(Fault.BACKLOG, List.of(lost), FAULT_NANOS, Scripts.stack(lost).links::hold);
        } else {
            silence(caller, lost);
        }
    }

    /** The listener no longer hears the node. */
    private void silence(MemberHost listener, MemberHost lost) {
        switch (timeline.random.nextInt(4)) {
            case 0 -> scripts.kill(lost, FAULT_NANOS);
            case 1 -> scripts.pause(lost, FAULT_NANOS);
            case 2 -> faults.strike(Fault.STALL, List.of(lost), FAULT_NANOS, () -> Faults.stall(lost));
            default -> cut(listener, lost, FAULT_NANOS);
        }
    }

    private void cut(MemberHost one, MemberHost other, long nanos) {
        faults.strike(
                Fault.LINK,
                List.of(one, other),
                nanos,
                () -> cluster.wires.cut((from, to) -> (from == one && to == other) || (from == other && to == one)));
    }

    /** As {@link Scripts#freezesInTurn}. */
    public void freezesAddUp() {
        List<Ref> chain = objectsBesideASlowNode(3);
        faults.after(20 * SECOND, () -> {
            scripts.pause(scripts.owner(chain.getFirst()), 1_500 * MILLI);
            scripts.expectErrorInTime(workload.sleepAtEndOf(chain, origin, 0));
            faults.after(1_490 * MILLI, () -> scripts.pause(scripts.owner(chain.get(1)), 1_500 * MILLI));
            faults.after(2_980 * MILLI, () -> scripts.pause(scripts.owner(chain.getLast()), 9 * SECOND));
        });
    }

    private List<Ref> objectsBesideASlowNode(int count) {
        List<Ref> objects = scripts.objectsApart(count + 1);
        MemberHost slow = scripts.owner(objects.getLast());
        workload.sleepAtEndOf(objects.subList(0, count), origin, 0); // an object's first call saves
        faults.after(5 * SECOND, () -> faults.stutter(slow, 200 * MILLI, 8 * SECOND));
        faults.after(19 * SECOND, () -> expectSlow(slow));
        return objects.subList(0, count);
    }

    /** Calls come to a slow node from others, with their frames or without, and it reads none for 9 s. It is found slow only after they have come. */
    public void unreadFurtherOn() {
        List<Ref> chain = scripts.objectsApart(3);
        MemberHost slow = scripts.owner(chain.getLast());
        MemberHost caller = scripts.owner(chain.get(1));
        workload.sleepAtEndOf(chain, origin, 0); // an object's first call saves
        workload.sleepAtEndOf(List.of(chain.getLast()), slow, 40 * SECOND);
        faults.after(20 * SECOND, () -> faults.stutter(slow, 300 * MILLI, 8 * SECOND));
        faults.after(21 * SECOND, () -> {
            long sender = Scripts.stack(caller).membership.self();
            faults.strike(
                    Fault.BACKLOG,
                    List.of(slow),
                    9 * SECOND,
                    () -> Scripts.stack(slow).links.holdThreadsFrom(sender));
            expectLateSuccess(workload.sleepAtEndOf(chain, origin, 0), 8, 12);
            expectLateSuccess(
                    new Itinerary(workload).pass(chain.toArray(Ref[]::new)).start(origin), 8, 12);
        });
    }

    /** A slow node's loop stands still just as it is to hand a shard over, and it is far from the other nodes. A call waits for over 4 s. */
    public void handOverTakesLong() {
        Ref ref = scripts.objectsApart(1).getFirst();
        MemberHost slow = scripts.owner(ref);
        workload.call(ref, false, origin); // an object's first call saves
        workload.sleepAtEndOf(List.of(), slow, 40 * SECOND); // an idle node is never found slow
        cluster.controllers.forEach(controller -> cluster.wires.moveApart(slow, controller, 10 * MILLI));
        faults.after(20 * SECOND, () -> stutterUntilSlow(slow));
        faults.after(20 * SECOND, () -> onceHandedOver(ref, slow));
    }

    private void stutterUntilSlow(MemberHost node) {
        if (!isSlow(node)) {
            faults.strike(Fault.BLIPS, List.of(node), 200 * MILLI, () -> Faults.pause(node));
            faults.after(400 * MILLI, () -> stutterUntilSlow(node));
        }
    }

    private void onceHandedOver(Ref ref, MemberHost slow) {
        if (scripts.maybeOwner(ref) == slow) {
            faults.after(2 * MILLI, () -> onceHandedOver(ref, slow));
            return;
        }
        faults.strike(Fault.STALL, List.of(slow), 2_800 * MILLI, () -> Faults.stall(slow));
        faults.after(20 * MILLI, () -> expectLateSuccess(workload.call(ref, true, origin), 4, 10));
        faults.after(
                2_700 * MILLI,
                () -> faults.strike(Fault.BACKLOG, List.of(slow), 300 * MILLI, () -> {
                    moveFromNodes(slow, 1_500 * MILLI);
                    return () -> moveFromNodes(slow, 0);
                }));
    }

    private void moveFromNodes(MemberHost node, long nanos) {
        cluster.nodes.stream()
                .filter(other -> other != node)
                .forEach(other -> cluster.wires.moveApart(node, other, nanos));
    }

    /** An overloaded borrower makes a write, and reads its primary's answer only after 6 s. */
    public void borrowersWriteIsTakenLate() {
        Ref ref = scripts.objectsApart(1).getFirst();
        MemberHost slow = scripts.owner(ref);
        Plan plan = workload.writeFromEndOf(List.of(ref), 20 * SECOND, ref, origin);
        Scripts.stack(slow).process.overload();
        faults.after(5 * SECOND, () -> faults.stutter(slow, 200 * MILLI, 8 * SECOND));
        faults.after(18 * SECOND, () -> {
            expectSlow(slow);
            long primary = Scripts.stack(scripts.owner(ref)).membership.self();
            faults.strike(
                    Fault.BACKLOG,
                    List.of(slow),
                    9 * SECOND,
                    () -> Scripts.stack(slow).links.holdThreadsFrom(primary));
            expectLateSuccess(plan, 8, 12);
        });
    }

    private void expectSlow(MemberHost node) {
        scripts.expect(isSlow(node), "Progress", node + " is not slow");
    }

    private boolean isSlow(MemberHost node) {
        return scripts.view()
                .shards()
                .laggingNodes()
                .contains(Scripts.stack(node).membership.self());
    }

    private void expectLateSuccess(Plan plan, int leastSeconds, int mostSeconds) {
        faults.after(
                leastSeconds * SECOND,
                () -> scripts.expect(!plan.isDone(), "Progress", plan + " has failed, or was not held up"));
        faults.after(
                mostSeconds * SECOND, () -> scripts.expect(plan.succeeded, "Progress", plan + " has not succeeded"));
    }
}
