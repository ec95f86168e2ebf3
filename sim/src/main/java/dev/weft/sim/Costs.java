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
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures what a cluster of some size sends while every shard is written: with no fault, when a machine loses power, when it returns,
 * and when another loses power while one machine in twenty is slow.
 */
final class Costs {
    private static final long REST_NANOS = 5 * Timeline.SECOND;
    private static final long WRITE_NANOS = 400 * Timeline.MILLI;
    private static final Ref WRITTEN = Ref.of("Cost", "written");
    private static final long LOOK_NANOS = 100 * Timeline.MILLI;
    private static final long LIMIT_NANOS = 300 * Timeline.SECOND;

    private static final int MACHINES_PER_SLOW = 20;

    /** A slow machine stands still for this long, and then runs for as long. */
    private static final long STUTTER_NANOS = 300 * Timeline.MILLI;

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
                    "%-18s seconds=%.2f epochs=%d%n  frames %s%n  bytes  %s",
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

    private final Consumer<Phase> listener;

    private Costs(long seed, int nodes, Consumer<Phase> listener) {
        this.listener = listener;
        timeline = new Timeline(seed, null);
        cluster = new Cluster(
                timeline,
                Shape.large(nodes),
                () -> timeline.now() / Timeline.MILLI,
                new Workload(timeline)::application);
    }

    /** The first phase is one second with no fault. */
    static List<Phase> measure(long seed, int nodes) {
        return measure(seed, nodes, _ -> {});
    }

    /** The listener hears of each phase as it ends. */
    static List<Phase> measure(long seed, int nodes, Consumer<Phase> listener) {
        return new Costs(seed, nodes, listener).run();
    }

    /** Some seconds in which nothing is written. */
    static Phase measureIdle(long seed, int nodes) {
        return new Costs(seed, nodes, _ -> {}).idle();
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
        List<Machine> machines = cluster.machines.reversed().stream()
                .filter(machine -> cluster.nodes.containsAll(machine.hosts))
                .toList();
        if (machines.size() < 3) {
            throw new IllegalArgumentException("too few machines have only nodes; give more nodes");
        }
        Machine lost = machines.getFirst();
        cluster.start();
        await(() -> cluster.whyNotReady() == null);
        cluster.nodes.forEach(node ->
                timeline.after(timeline.between(0, WRITE_NANOS), () -> write(node, Layout.EMPTY, IntList.of())));
        Phase rest = rest();
        add(new Phase(
                "steady, a second",
                1,
                rest.epochs,
                rest.frames.times(1 / rest.seconds),
                rest.bytes.times(1 / rest.seconds)));

        add(lose(lost, "until served"));
        add(phase("until copied", () -> all(entry -> entry.voters().size() == 3 && isSettled(entry))));
        add(phase("until even", this::isQuiet));
        lost.restorePower();
        add(phase("return", () -> view().members().size() == cluster.members.size() && isQuiet()));

        int slow = Math.max(1, cluster.machines.size() / MACHINES_PER_SLOW);
        for (int i = 0; i < slow; i++) {
            Machine machine = machines.get(2 + i * (machines.size() - 2) / slow);
            timeline.after(timeline.between(0, 2 * STUTTER_NANOS), () -> stutter(machine));
        }
        long relieved = timeline.now() + 2 * REST_NANOS;
        add(phase("5% turn slow", () -> timeline.now() >= relieved));
        add(lose(machines.get(1), "served beside them"));
        return phases;
    }

    private void add(Phase phase) {
        phases.add(phase);
        listener.accept(phase);
    }

    private Phase lose(Machine machine, String name) {
        int survivors = view().members().size() - machine.hosts.size();
        machine.cutPower();
        return phase(name, () -> view().members().size() == survivors && all(Costs::isServed));
    }

    private void stutter(Machine machine) {
        for (Host host : machine.hosts) {
            SimProcess process = Objects.requireNonNull(host.process());
            process.pause();
            timeline.after(STUTTER_NANOS, process::resume);
        }
        timeline.after(2 * STUTTER_NANOS, () -> stutter(machine));
    }

    /** Writes each shard that the node serves, again and again. It leads those shards in that layout. */
    private void write(MemberHost node, Layout searched, IntList led) {
        Stack stack = node.stack();
        Shards shards = stack == null ? null : stack.shards;
        if (stack == null || shards == null) {
            timeline.after(WRITE_NANOS, () -> write(node, Layout.EMPTY, IntList.of()));
            return;
        }
        Layout layout = (Layout) stack.membership.view().shards();
        IntList own = layout.equals(searched)
                ? led
                : layout.shards(entry -> layout.incarnation(entry.primary()) == stack.membership.self());
        timeline.after(WRITE_NANOS, () -> write(node, layout, own));
        stack.process.execute(() -> own.intStream()
                .filter(shards::serves)
                .forEach(shard -> shards.writePrivately(shard, WRITTEN, new byte[] {(byte) timeline.now()})));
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
