package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.LongWaiters;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import java.util.List;
import java.util.Objects;

/** The nodes that have the gates are drained again and again, while threads wait there and are interrupted. */
public final class MoveScripts {
    private static final int ROUNDS = 8;
    private static final long ROUND_NANOS = 1_500 * MILLI;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final LongWaiters waiters;
    private int moved;

    MoveScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        waiters = new LongWaiters(workload);
    }

    /** The weather hears of no drain, so no thread may fail, and every limit of a calm cluster holds. */
    public void waitersMove() {
        workload.runOneVersion();
        workload.stop(); // the usual plans keep the gates, by their stacks and their holds
        workload.observe(new Observer() {
            @Override
            public void moved(Step step, Place place) {
                moved++;
            }
        });
        drainInTurn();
        faults.after((ROUNDS + 1) * ROUND_NANOS, () -> scripts.expect(moved > 0, "Move", "no frame has moved"));
    }

    /** The same, and a member is killed, paused or cut off within milliseconds of a packing: the borrower, the primary, or any. */
    public void faultsMeetMoves() {
        long end = timeline.now() + (ROUNDS - 1) * ROUND_NANOS;
        workload.stop();
        workload.observe(new Observer() {
            private long calmUntil;

            @Override
            public void packed(Step step, Place place) {
                if (timeline.now() < end && timeline.now() > calmUntil && timeline.chance(0.3)) {
                    calmUntil = timeline.now() + 3 * SECOND;
                    Host borrower = place.host();
                    Host primary = Objects.requireNonNullElse(
                            scripts.maybeOwner(workload.objects().get(step.object)), borrower);
                    Host victim = timeline.any(List.of(borrower, primary, timeline.any(cluster.members)));
                    faults.after(
                            timeline.between(0, timeline.any(List.of(MILLI / 4, MILLI, 70 * MILLI))),
                            () -> strike(victim));
                }
            }
        });
        drainInTurn();
    }

    private void strike(Host victim) {
        long nanos = timeline.between(0, 5 * SECOND);
        List<Host> hosts = List.of(victim);
        switch (timeline.random.nextInt(3)) {
            case 0 -> faults.strike(Fault.KILL, hosts, nanos, () -> Faults.kill(hosts, () -> {}));
            case 1 -> faults.strike(Fault.PAUSE, hosts, nanos, () -> Faults.pause(victim));
            default ->
                faults.strike(
                        Fault.ISOLATE,
                        hosts,
                        nanos,
                        () -> cluster.wires.cut((from, to) -> from != to && (from == victim || to == victim)));
        }
    }

    private void drainInTurn() {
        for (int round = 0; round < ROUNDS; round++) {
            faults.after(round * ROUND_NANOS, this::round);
        }
    }

    private void round() {
        long drainAt = 100 * MILLI;
        for (int i = 0; i < 5; i++) {
            // Some are woken just as their gate moves, and some outlast several moves.
            long nanos =
                    timeline.chance(0.5) ? drainAt + timeline.between(0, 60 * MILLI) : timeline.between(0, 4 * SECOND);
            Plan plan = waiters.start(timeline.any(cluster.clients), nanos);
            if (timeline.chance(0.4)) {
                faults.after(
                        drainAt + timeline.between(0, 60 * MILLI),
                        () -> workload.interrupt(plan, timeline.any(cluster.members)));
            }
        }
        faults.after(drainAt, () -> {
            MemberHost node = scripts.maybeOwner(timeline.any(waiters.gates()));
            if (node != null) {
                faults.after(ROUND_NANOS / 2, faults.operator.drain(node));
            }
        });
    }
}
