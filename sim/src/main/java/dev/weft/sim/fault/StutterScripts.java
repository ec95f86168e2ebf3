package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import dev.weft.spi.Signals;
import dev.weft.thread.state.ThreadSegments;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;

/** Nodes stand still again and again, each time too briefly to lose anything, or are slow in other ways. */
public final class StutterScripts {
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private int callsOnBorrower;
    private boolean hasTriedLock;

    StutterScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
    }

    /** Two nodes stutter, recover and relapse. The weather takes that for mild, so no thread may fail. */
    public void recoverAndRelapse() {
        cluster.members.forEach(scripts::mustStay);
        List<MemberHost> nodes =
                scripts.objectsApart(2).stream().map(scripts::owner).toList();
        for (MemberHost node : nodes) {
            long stop = timeline.between(100 * MILLI, 300 * MILLI);
            faults.after(5 * SECOND, () -> faults.stutter(node, stop, 10 * SECOND));
            faults.after(70 * SECOND, () -> faults.stutter(node, stop, 10 * SECOND));
        }
        faults.after(20 * SECOND, workload::stop);
        faults.after(55 * SECOND, () -> workload.begin(cluster));
        faults.after(80 * SECOND, workload::stop);
        List.of(12, 44, 77, 139).forEach(second -> faults.after(second * SECOND, () -> expect(nodes, true, second)));
        List.of(69, 165).forEach(second -> faults.after(second * SECOND, () -> expect(nodes, false, second)));
    }

    /** A slow node has too much to do, and a sleeper keeps a hot object there. The calls wait at its primary for over 4 s, and none fails. */
    public void crowdMeetsAnOverloadedBorrower() {
        MemberHost slow = crowdMeetsABorrower(20 * SECOND, 20 * SECOND);
        faults.after(12 * SECOND, () -> callsOnBorrower = 0);
        Objects.requireNonNull(slow.process()).overload();
        faults.after(20 * SECOND, () -> scripts.expect(callsOnBorrower == 0, "Progress", "the crowd goes to " + slow));
    }

    /** The same, but the borrower is cut off. The calls that have waited are served once it is evicted. */
    public void crowdOutlivesItsBorrower() {
        MemberHost slow = crowdMeetsABorrower(60 * SECOND, 12 * SECOND);
        Objects.requireNonNull(slow.process()).overload();
        faults.after(
                14 * SECOND,
                () -> faults.strike(
                        Fault.ISOLATE,
                        List.of(slow),
                        20 * SECOND,
                        () -> cluster.wires.cut((from, to) -> from != to && (from == slow || to == slow))));
    }

    /** While such a crowd waits, a thread comes back to its private lock in the object, and another has a time limit for the monitor. Neither waits. */
    public void crowdMeetsLocks() {
        Ref hot = scripts.objectsApart(1).getFirst();
        Objects.requireNonNull(crowdMeetsABorrower(20 * SECOND, 20 * SECOND).process())
                .overload();
        if (timeline.chance(0.5)) {
            Plan holder = workload.lockBetweenCalls(hot, 13 * SECOND, cluster.clients.getFirst());
            faults.after(17 * SECOND, () -> scripts.expect(holder.succeeded, "P2", holder + " is kept from its lock"));
            return;
        }
        faults.after(13 * SECOND, () -> {
            Stack stack = Scripts.stack(cluster.clients.getFirst());
            stack.process.newThread(() -> tryLock(stack, hot), Workload.OPEN).start();
        });
        faults.after(15 * SECOND, () -> scripts.expect(hasTriedLock, "Progress", "a tryLock of 50 ms has taken 2 s"));
    }

    private void tryLock(Stack stack, Ref ref) {
        Signals signals = stack.threads.signals();
        long monitor = Objects.requireNonNull(ThreadSegments.of(Thread.currentThread()))
                .monitorName(ref);
        int scope = signals.begin(Signals.Kind.TRY_LOCK, Duration.ofMillis(50), monitor);
        try {
            stack.threads.enter(ref);
            stack.threads.exit(ref);
        } catch (CancellationException _) {
            timeline.trace(() -> "the monitor is taken");
        } finally {
            signals.end(scope);
        }
        hasTriedLock = true;
    }

    /** The node's backlog ends soon after it is found slow, and the sleeper stays for long. The calls soon go to it again. */
    public void crowdMeetsACalmBorrower() {
        SimProcess slow = Objects.requireNonNull(
                crowdMeetsABorrower(40 * SECOND, 4 * SECOND).process());
        slow.overload();
        faults.after(9 * SECOND, slow::endOverload);
    }

    /** The slow node has no backlog, but runs for only moments between freezes of 1.5 s. Each call of the crowd ends within 5 s. */
    public void crowdMeetsAFreezingBorrower() {
        Ref hot = scripts.objectsApart(1).getFirst();
        MemberHost slow = scripts.owner(hot);
        workload.stop();
        workload.sleepAtEndOf(List.of(hot), cluster.clients.getFirst(), 40 * SECOND);
        faults.after(5 * SECOND, () -> faults.stutter(slow, 200 * MILLI, 8 * SECOND));
        for (long at = 13 * SECOND; at < 25 * SECOND; at += 1_600 * MILLI) {
            faults.after(at, () -> scripts.pause(slow, 1_500 * MILLI));
        }
        for (long at = 13 * SECOND; at < 18 * SECOND; at += 50 * MILLI) {
            faults.after(at, () -> workload.timeAsProbe(workload.call(hot, false, timeline.any(cluster.clients))));
        }
    }

    /** A slow node reads no call for 7 s, and so names none to its origin. The call must not fail, though a client is lost meanwhile. */
    public void slowNodeReadsLate() {
        cluster.nodes.forEach(scripts::mustStay);
        Ref kept = scripts.objectsApart(1).getFirst();
        MemberHost slow = scripts.owner(kept);
        workload.stop();
        workload.sleepAtEndOf(List.of(kept), slow, 30 * SECOND);
        faults.after(5 * SECOND, () -> faults.stutter(slow, 200 * MILLI, 8 * SECOND));
        List<MemberHost> bystander = List.of(cluster.clients.getLast());
        faults.after(
                13 * SECOND,
                () -> faults.strike(Fault.KILL, bystander, 12 * SECOND, () -> Faults.kill(bystander, () -> {})));
        faults.after(14 * SECOND, () -> {
            faults.strike(Fault.BACKLOG, List.of(slow), 7 * SECOND, Objects.requireNonNull(slow.stack()).links::hold);
            Plan plan = workload.call(kept, true, cluster.clients.getFirst());
            faults.after(6 * SECOND, () -> scripts.expect(!plan.isDone(), "Progress", plan + " has failed"));
            faults.after(10 * SECOND, () -> scripts.expect(plan.succeeded, "Progress", plan + " has not succeeded"));
        });
    }

    private MemberHost crowdMeetsABorrower(long sleepNanos, long mostForACall) {
        Ref hot = scripts.objectsApart(1).getFirst();
        MemberHost slow = scripts.owner(hot);
        workload.stop();
        workload.sleepAtEndOf(List.of(hot), cluster.clients.getFirst(), sleepNanos);
        workload.observe(new Observer() {
            @Override
            public void began(Step step, Place place) {
                callsOnBorrower += place.host() == slow ? 1 : 0;
            }
        });
        faults.after(5 * SECOND, () -> faults.stutter(slow, 200 * MILLI, 20 * SECOND));
        for (long at = 6 * SECOND; at < 24 * SECOND; at += 25 * MILLI) {
            faults.after(at, () -> {
                Plan plan = workload.call(hot, timeline.chance(0.5), timeline.any(cluster.clients));
                faults.after(
                        mostForACall, () -> scripts.expect(plan.succeeded, "Progress", plan + " has not succeeded"));
            });
        }
        return slow;
    }

    /** One node's disk is slow for a while, and another's network. No thread may fail. */
    public void diskAndNetworkAreSlow() {
        cluster.members.forEach(scripts::mustStay);
        List<MemberHost> nodes =
                scripts.objectsApart(2).stream().map(scripts::owner).toList();
        faults.after(5 * SECOND, () -> slowDown(nodes, timeline.between(120 * MILLI, 200 * MILLI), 30 * MILLI));
        faults.after(17 * SECOND, () -> expect(nodes, true, 17));
        faults.after(18 * SECOND, () -> slowDown(nodes, 0, 0));
        faults.after(25 * SECOND, workload::stop);
        faults.after(75 * SECOND, () -> expect(nodes, false, 75));
    }

    private void slowDown(List<MemberHost> two, long diskNanos, long packetNanos) {
        two.getFirst().drive().slowDown(diskNanos);
        Stream.concat(cluster.members.stream(), cluster.controllers.stream())
                .filter(other -> other != two.getLast())
                .forEach(other -> cluster.wires.moveApart(two.getLast(), other, packetNanos));
    }

    private void expect(List<MemberHost> stuttering, boolean areSlow, int second) {
        Layout layout = (Layout) scripts.view().shards();
        for (Node node : layout.nodes()) {
            boolean isSlow = areSlow && stuttering.stream().anyMatch(host -> host.name.equals(node.name()));
            int led = layout.loads().get(node.id()).primaries();
            scripts.expect(
                    node.slow() == isSlow && (led == 0) == isSlow,
                    "Progress",
                    "after " + second + " s, " + node.name() + " is " + node.speed() + " and leads " + led + " shards");
        }
    }
}
