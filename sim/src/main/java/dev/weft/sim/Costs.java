package dev.weft.sim;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.replication.Shards;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Shape;
import dev.weft.sim.cluster.Stack;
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
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Measures what a cluster of some size sends while every shard is written: with no fault, when a machine loses power, and when it returns. */
final class Costs {
    private static final long REST_NANOS = 5 * Timeline.SECOND;
    private static final long WRITE_NANOS = 400 * Timeline.MILLI;
    private static final Ref WRITTEN = Ref.of("Cost", "written");
    private static final long LOOK_NANOS = 100 * Timeline.MILLI;
    private static final long LIMIT_NANOS = 300 * Timeline.SECOND;

    /** What processes sent and received. */
    record Cost(double medianNode, double busiestNode, double controller) {
        Cost times(double factor) {
            return new Cost(medianNode * factor, busiestNode * factor, controller * factor);
        }

        Cost beyond(Cost usual) {
            return new Cost(
                    medianNode - usual.medianNode, busiestNode - usual.medianNode, controller - usual.controller);
        }

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "median_node=%.1f busiest_node=%.1f busiest_controller=%.0f",
                    medianNode,
                    busiestNode,
                    controller);
        }
    }

    /** The costs of a fault are beyond what the writes would have cost without it. */
    record Phase(String name, double seconds, long epochs, Cost frames, Cost bytes) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%-16s seconds=%.2f epochs=%d%n  frames %s%n  bytes  %s",
                    name,
                    seconds,
                    epochs,
                    frames,
                    bytes);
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

    /** The first phase is one second with no fault. */
    static List<Phase> measure(long seed, int nodes) {
        return new Costs(seed, nodes).run();
    }

    /** Some seconds in which nothing is written. */
    static Phase measureIdle(long seed, int nodes) {
        return new Costs(seed, nodes).idle();
    }

    private Phase idle() {
        cluster.start();
        await(() -> cluster.whyNotReady() == null);
        return rest();
    }

    private Phase rest() {
        timeline.runUntil(() -> false, REST_NANOS);
        long restEnds = timeline.now() + REST_NANOS;
        return phase("rest", () -> timeline.now() >= restEnds);
    }

    private List<Phase> run() {
        Machine lost = cluster.machines.reversed().stream()
                .filter(machine -> cluster.nodes.containsAll(machine.hosts))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no machine has only nodes; give more nodes"));
        cluster.start();
        await(() -> cluster.whyNotReady() == null);
        cluster.nodes.forEach(node -> timeline.after(timeline.between(0, WRITE_NANOS), () -> write(node)));
        Phase rest = rest();
        phases.add(new Phase(
                "steady, a second",
                1,
                rest.epochs,
                rest.frames.times(1 / rest.seconds),
                rest.bytes.times(1 / rest.seconds)));

        int survivors = cluster.members.size() - lost.hosts.size();
        lost.cutPower();
        phases.add(phase("until served", () -> view().members().size() == survivors && all(Costs::isServed)));
        phases.add(phase("until copied", () -> all(entry -> entry.voters().size() == 3 && isSettled(entry))));
        phases.add(phase("until even", this::isQuiet));
        lost.restorePower();
        phases.add(phase("return", () -> view().members().size() == cluster.members.size() && isQuiet()));
        return phases;
    }

    /** Writes each shard that the node serves, again and again. */
    private void write(MemberHost node) {
        timeline.after(WRITE_NANOS, () -> write(node));
        Stack stack = node.stack();
        Shards shards = stack == null ? null : stack.shards;
        if (stack != null && shards != null) {
            stack.process.execute(() -> {
                for (int shard = 0; shard < cluster.shape.shards(); shard++) {
                    if (shards.serves(shard)) {
                        shards.writePrivately(shard, WRITTEN, new byte[] {(byte) timeline.now()});
                    }
                }
            });
        }
    }

    private Phase phase(String name, BooleanSupplier isOver) {
        Supplier<Cost> frames = count(Host::frames);
        Supplier<Cost> bytes = count(Host::bytes);
        long from = timeline.now();
        long epoch = view().epoch();
        await(isOver);
        double seconds = (double) (timeline.now() - from) / Timeline.SECOND;
        if (phases.isEmpty()) {
            return new Phase(name, seconds, view().epoch() - epoch, frames.get(), bytes.get());
        }
        Phase steady = phases.getFirst();
        return new Phase(
                name,
                seconds,
                view().epoch() - epoch,
                frames.get().beyond(steady.frames.times(seconds)),
                bytes.get().beyond(steady.bytes.times(seconds)));
    }

    /** Gives what the counter has risen by since now. */
    private Supplier<Cost> count(ToLongFunction<Host> counter) {
        long[] nodes = cluster.nodes.stream().mapToLong(counter).toArray();
        long[] controllers = cluster.controllers.stream().mapToLong(counter).toArray();
        return () -> {
            long[] byNode = growth(nodes, cluster.nodes, counter);
            long[] byController = growth(controllers, cluster.controllers, counter);
            return new Cost((double) byNode[byNode.length / 2], (double) byNode[byNode.length - 1], (double)
                    byController[byController.length - 1]);
        };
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

    /** Ascending. */
    private static long[] growth(long[] before, List<? extends Host> hosts, ToLongFunction<Host> counter) {
        return IntStream.range(0, before.length)
                .mapToLong(i -> counter.applyAsLong(hosts.get(i)) - before[i])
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
