package dev.weft.sim;

import dev.weft.membership.View;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.Shape;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Measures what an idle cluster of some size sends: at rest, when a machine loses power, and when that machine returns. */
final class Costs {
    private static final long REST_NANOS = 5 * Timeline.SECOND;
    private static final long LOOK_NANOS = 100 * Timeline.MILLI;
    private static final long LIMIT_NANOS = 300 * Timeline.SECOND;

    /** The frames that processes sent and received in one phase. Those of a fault are beyond what rest would have cost. */
    record Phase(String name, double seconds, long epochs, double medianNode, double busiestNode, double controller) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%-16s seconds=%.2f epochs=%d median_node=%.1f busiest_node=%.1f busiest_controller=%.0f",
                    name,
                    seconds,
                    epochs,
                    medianNode,
                    busiestNode,
                    controller);
        }
    }

    private final Timeline timeline;
    private final Cluster cluster;
    private final List<Phase> phases = new ArrayList<>();

    private Costs(long seed, int nodes) {
        timeline = new Timeline(seed, null);
        cluster = new Cluster(
                timeline,
                Shape.large(nodes),
                () -> timeline.now() / Timeline.MILLI,
                new Workload(timeline)::application);
    }

    /** The first phase is one second of rest. */
    static List<Phase> measure(long seed, int nodes) {
        return new Costs(seed, nodes).run();
    }

    private List<Phase> run() {
        Machine lost = cluster.machines.reversed().stream()
                .filter(machine -> cluster.nodes.containsAll(machine.hosts))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no machine has only nodes; give more nodes"));
        cluster.start();
        await(() -> cluster.whyNotReady() == null);
        timeline.runUntil(() -> false, REST_NANOS);

        long restEnds = timeline.now() + REST_NANOS;
        Phase rest = phase("rest", () -> timeline.now() >= restEnds);
        phases.add(new Phase(
                "rest, a second",
                1,
                rest.epochs,
                rest.medianNode / rest.seconds,
                rest.busiestNode / rest.seconds,
                rest.controller / rest.seconds));

        int survivors = cluster.members.size() - lost.hosts.size();
        lost.cutPower();
        phases.add(phase("until served", () -> view().members().size() == survivors && all(Costs::isServed)));
        phases.add(phase("until copied", () -> all(entry -> entry.voters().size() == 3 && isSettled(entry))));
        phases.add(phase("until even", this::isQuiet));
        lost.restorePower();
        phases.add(phase("return", () -> view().members().size() == cluster.members.size() && isQuiet()));
        return phases;
    }

    private Phase phase(String name, BooleanSupplier isOver) {
        long[] nodes = frames(cluster.nodes);
        long[] controllers = frames(cluster.controllers);
        long from = timeline.now();
        long epoch = view().epoch();
        await(isOver);
        double seconds = (double) (timeline.now() - from) / Timeline.SECOND;
        double nodeAtRest = phases.isEmpty() ? 0 : phases.getFirst().medianNode * seconds;
        double controllerAtRest = phases.isEmpty() ? 0 : phases.getFirst().controller * seconds;
        long[] byNode = growth(nodes, cluster.nodes);
        long[] byController = growth(controllers, cluster.controllers);
        return new Phase(
                name,
                seconds,
                view().epoch() - epoch,
                byNode[byNode.length / 2] - nodeAtRest,
                byNode[byNode.length - 1] - nodeAtRest,
                byController[byController.length - 1] - controllerAtRest);
    }

    private void await(BooleanSupplier condition) {
        long limit = timeline.now() + LIMIT_NANOS;
        while (!condition.getAsBoolean()) {
            timeline.runUntil(() -> false, LOOK_NANOS);
            if (timeline.violation() != null || timeline.now() > limit) {
                throw new IllegalStateException(
                        "after " + phases + ": " + timeline.violation() + "; " + cluster.whyNotReady());
            }
        }
    }

    private static long[] frames(List<? extends Host> hosts) {
        return hosts.stream().mapToLong(Host::frames).toArray();
    }

    /** Ascending. */
    private static long[] growth(long[] before, List<? extends Host> hosts) {
        return IntStream.range(0, before.length)
                .mapToLong(i -> hosts.get(i).frames() - before[i])
                .sorted()
                .toArray();
    }

    private boolean isQuiet() {
        return all(Costs::isSettled);
    }

    private static boolean isServed(Entry entry) {
        return entry.serving() && !entry.closed();
    }

    private static boolean isSettled(Entry entry) {
        return isServed(entry) && entry.whole() && entry.still();
    }

    private boolean all(Predicate<Entry> holds) {
        return view().stableEpoch() == view().fenceEpoch()
                && ((Layout) view().shards()).shards(holds.negate()).isEmpty();
    }

    /** A client's, since no fault here touches a client. */
    private View view() {
        return Objects.requireNonNull(cluster.clients.getFirst().stack())
                .membership
                .view();
    }
}
