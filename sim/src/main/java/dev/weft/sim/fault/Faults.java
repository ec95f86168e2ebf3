package dev.weft.sim.fault;

import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Drive;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import dev.weft.store.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Strikes the cluster. Faults overlap freely, with one limit, which is the promises' own: between two moments when the
 * cluster has all its copies, at most one node's disk and one controller's lose what they had synced.
 */
public final class Faults {
    private static final long BURST_NANOS = 15 * Timeline.MILLI;
    private static final long MILD_PAUSE_NANOS = 600 * Timeline.MILLI;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Weather weather;
    private final Workload workload;
    final Operator operator;
    final Rolls rolls;
    private final Map<MemberHost, MemoryDisk> oldDisks = new HashMap<>();
    private final Map<ControllerHost, Runnable> oldControllerDisks = new HashMap<>();
    private boolean nodeDiskLost;
    private boolean controllerDiskLost;
    private int pending;

    /** What a fault touches, whether it is mild, and how it starts, which gives how it ends. */
    private record Strike(List<? extends Host> hosts, boolean mild, Supplier<Runnable> start) {}

    public Faults(Cluster cluster, Weather weather, Workload workload) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.weather = weather;
        this.workload = workload;
        this.operator = new Operator(cluster);
        this.rolls = new Rolls(cluster, workload, operator);
    }

    /** Plans several faults. Each comes at once, during the recovery from the last, or well after it. */
    void planRandom() {
        long at = timeline.between(0, 2 * Timeline.SECOND);
        backUpDisks();
        for (int left = timeline.random.nextInt(3, 7); left > 0; left--) {
            Fault fault = Fault.draw(timeline);
            long nanos = fault == Fault.BLIPS ? 2 * duration() : duration();
            long lasts = fault == Fault.ROLL ? nanos + 4 * Timeline.SECOND : nanos;
            plan(fault, at, lasts, () -> choose(fault, nanos));
            at += timeline.between(0, timeline.any(List.of(20L, 500L, 3_500L, 3_500L, 9_000L)) * Timeline.MILLI);
        }
    }

    /** Strikes now, as a script says. The start gives what heals it. */
    void strike(Fault fault, List<? extends Host> hosts, long nanos, Supplier<Runnable> start) {
        pending++;
        strike(fault, nanos, () -> new Strike(hosts, false, start));
    }

    /** The host stands still for half of the time, in stops of that length. That is one mild fault. */
    void stutter(Host host, long stopNanos, long nanos) {
        pending++;
        strike(
                Fault.BLIPS,
                nanos,
                () -> new Strike(List.of(host), true, () -> {
                    for (long at = 0; at + stopNanos < nanos; at += 2 * stopNanos) {
                        timeline.after(at, () -> timeline.after(stopNanos, pause(host)));
                    }
                    return () -> {};
                }));
    }

    void cutPower(Machine machine, long nanos) {
        pending++;
        strike(Fault.MACHINE, nanos, () -> powerCut(List.of(machine)));
    }

    void planPowerCut(Machine machine, long delayNanos, long nanos) {
        plan(Fault.MACHINE, delayNanos, nanos, () -> powerCut(List.of(machine)));
    }

    /** The faults are not over until this step of a script has run. */
    void after(long delayNanos, Runnable step) {
        pending++;
        timeline.after(delayNanos, () -> {
            pending--;
            step.run();
        });
    }

    /** The fault lands in a burst of plans. */
    private void plan(Fault fault, long delayNanos, long nanos, Supplier<Strike> choice) {
        pending++;
        timeline.after(delayNanos, () -> {
            workload.burst(BURST_NANOS);
            timeline.after(timeline.between(BURST_NANOS / 4, BURST_NANOS * 2), () -> strike(fault, nanos, choice));
        });
    }

    public boolean areOver() {
        return pending == 0 && operator.isIdle();
    }

    /** Short, around the length of a lease, or long. */
    private long duration() {
        int choice = timeline.random.nextInt(100);
        long millis = choice < 15
                ? timeline.between(0, 50)
                : choice < 40
                        ? timeline.between(50, 2_000)
                        : choice < 70
                                ? timeline.between(2_000, 4_500)
                                : choice < 99 ? timeline.between(4_500, 8_000) : timeline.between(8_000, 60_000);
        return millis * Timeline.MILLI;
    }

    private void strike(Fault fault, long nanos, Supplier<Strike> choice) {
        if (weather.isSettled()) {
            nodeDiskLost = false;
            controllerDiskLost = false;
        }
        if (timeline.chance(0.3)) {
            backUpDisks();
        }
        Strike strike = choice.get();
        timeline.trace(() -> "FAULT " + fault + " " + strike.hosts + " for " + nanos / Timeline.MILLI + " ms");
        Runnable ended = weather.begin(fault, strike.hosts, strike.mild);
        Runnable heal = strike.start.get();
        timeline.after(nanos, () -> {
            timeline.trace(() -> "HEAL " + fault + " " + strike.hosts);
            heal.run();
            ended.run();
            pending--;
        });
    }

    private Strike choose(Fault fault, long nanos) {
        Host host = anyHost();
        MemberHost node = timeline.any(cluster.nodes);
        boolean controller = host instanceof ControllerHost;
        return switch (fault) {
            case KILL -> new Strike(List.of(host), controller, () -> kill(List.of(host), () -> {}));
            case PAUSE -> new Strike(List.of(host), controller || nanos < MILD_PAUSE_NANOS, () -> pause(host));
            case STALL -> new Strike(List.of(host), controller || nanos < MILD_PAUSE_NANOS, () -> stall(host));
            case BLIPS -> new Strike(List.of(host), controller, () -> blip(host));
            case MACHINE -> powerCut(List.of(host.machine));
            case POWER_CUT -> powerCut(cluster.machines);
            case ISOLATE -> cut(List.of(host), (from, to) -> from != to && (from == host || to == host));
            case UNEVEN_POWER_CUT -> after(this::stallSomeDisks, powerCut(cluster.machines));
            case CUT_THEN_KILL ->
                after(
                        () -> cutFromSomeNodes(node),
                        new Strike(cluster.nodes, false, () -> kill(List.of(node), () -> {})));
            case STOP -> stop(timeline.any(cluster.members), nanos);
            case SPLIT -> split();
            case ONE_WAY ->
                cut(
                        List.of(host),
                        timeline.chance(0.5)
                                ? (from, to) -> from == host && to != host
                                : (from, to) -> to == host && from != host);
            case LINK -> link(host, timeline.any(cluster.members));
            case RESET -> new Strike(List.of(host), true, () -> reset(host));
            case PACKET_LOSS -> new Strike(List.of(host), false, () -> cluster.wires.losePackets(host));
            case DISK_STALL -> new Strike(List.of(node), true, node.drive()::stall);
            case DISK_ERRORS ->
                new Strike(List.of(node), true, () -> during(node.drive().files()::failing));
            case DISK_FULL ->
                new Strike(List.of(node), true, () -> during(node.drive().files()::full));
            case DISK_EMPTY, DISK_OLD, DISK_CORRUPT ->
                new Strike(List.of(node), false, () -> kill(List.of(node), () -> loseDisk(fault, node)));
            case CONTROLLER_MAJORITY -> controllerMajority();
            case CONTROLLER_DISK -> controllerDisk(anyController());
            case BACKLOG, GIVE_UP -> throw new IllegalArgumentException("only a script has " + fault);
            case DRAIN -> new Strike(List.of(), true, () -> operator.drain(node));
            case ROLL -> new Strike(List.of(node), true, () -> rolls.begin(node, () -> {})::end);
        };
    }

    /** The prelude lasts for one more burst, and ends with the strike. */
    private Strike after(Supplier<Runnable> prelude, Strike strike) {
        return new Strike(strike.hosts, false, () -> {
            Runnable endPrelude = prelude.get();
            workload.burst(BURST_NANOS);
            long delay = timeline.between(BURST_NANOS, 5 * BURST_NANOS);
            List<Runnable> heal = new ArrayList<>();
            timeline.after(delay, () -> {
                timeline.trace(() -> "FAULT, the second half");
                heal.add(strike.start.get());
                endPrelude.run();
            });
            return () -> timeline.after(delay, () -> heal.getFirst().run());
        });
    }

    private Runnable stallSomeDisks() {
        List<Runnable> ends = cluster.nodes.stream()
                .filter(_ -> timeline.chance(0.6))
                .map(node -> node.drive().stall())
                .toList();
        return () -> ends.forEach(Runnable::run);
    }

    private Runnable cutFromSomeNodes(MemberHost node) {
        List<MemberHost> others = cluster.nodes.stream()
                .filter(other -> other != node && timeline.chance(0.6))
                .toList();
        Runnable heal = cluster.wires.cut((from, to) -> from == node && others.contains(to));
        return () -> timeline.after(Timeline.SECOND, heal);
    }

    private Host anyHost() {
        int choice = timeline.random.nextInt(10);
        return choice < 6 ? timeline.any(cluster.nodes) : choice < 8 ? timeline.any(cluster.clients) : anyController();
    }

    private ControllerHost anyController() {
        ControllerHost leader = cluster.leader();
        return leader != null && timeline.chance(0.5) ? leader : timeline.any(cluster.controllers);
    }

    static Runnable kill(List<? extends Host> hosts, Runnable meanwhile) {
        hosts.forEach(Host::kill);
        meanwhile.run();
        return () -> hosts.forEach(Host::start);
    }

    private static Strike stop(MemberHost member, long nanos) {
        return new Strike(List.of(member), false, () -> {
            member.stop(nanos);
            return () -> {};
        });
    }

    static Runnable pause(Host host) {
        SimProcess process = host.process();
        if (process == null) {
            return () -> {};
        }
        process.pause();
        return process::resume;
    }

    static Runnable stall(Host host) {
        SimProcess process = host.process();
        if (process == null) {
            return () -> {};
        }
        process.stall();
        return process::endStall;
    }

    private Runnable blip(Host host) {
        return new Blips(timeline, () -> pause(host)).start();
    }

    private Runnable reset(Host host) {
        Runnable reset = () -> {
            SimProcess process = host.process();
            if (process != null) {
                process.resetConnections(0.7);
            }
        };
        reset.run();
        timeline.after(timeline.between(0, BURST_NANOS), reset);
        return reset;
    }

    private static Runnable during(Consumer<Boolean> setting) {
        setting.accept(true);
        return () -> setting.accept(false);
    }

    private Strike powerCut(List<Machine> machines) {
        return new Strike(
                machines.stream().flatMap(machine -> machine.hosts.stream()).toList(), false, () -> {
                    machines.forEach(Machine::cutPower);
                    return () -> machines.forEach(machine ->
                            timeline.after(timeline.between(0, 500 * Timeline.MILLI), machine::restorePower));
                });
    }

    private Strike cut(List<Host> hosts, BiPredicate<Host, Host> separates) {
        return new Strike(hosts, false, () -> cluster.wires.cut(separates));
    }

    private Strike split() {
        List<Machine> side =
                cluster.machines.stream().filter(_ -> timeline.chance(0.4)).toList();
        timeline.trace(() ->
                "one side has " + side.stream().map(machine -> machine.hosts).toList());
        return cut(cluster.hosts, (from, to) -> side.contains(from.machine) != side.contains(to.machine));
    }

    private Strike link(Host one, Host other) {
        boolean bothWays = timeline.chance(0.5);
        return cut(
                List.of(one, other),
                (from, to) -> from != to && ((from == one && to == other) || (bothWays && from == other && to == one)));
    }

    private void backUpDisks() {
        cluster.nodes.forEach(node -> oldDisks.put(node, node.drive().files().copy()));
        cluster.controllers.forEach(controller -> oldControllerDisks.put(controller, controller.backUp()));
    }

    private void loseDisk(Fault fault, MemberHost node) {
        if (nodeDiskLost) {
            timeline.trace(() -> "the disk is spared, as another was just lost");
            return;
        }
        nodeDiskLost = true;
        Drive drive = node.drive();
        if (fault == Fault.DISK_CORRUPT) {
            corrupt(drive.files());
        } else {
            drive.replace(
                    fault == Fault.DISK_OLD
                            ? Objects.requireNonNull(oldDisks.get(node)).copy()
                            : new MemoryDisk());
        }
    }

    private void corrupt(MemoryDisk files) {
        for (String name : files.list()) {
            try {
                byte[] bytes = files.read(name);
                if (bytes.length > 0 && timeline.chance(0.4)) {
                    int at = timeline.random.nextInt(bytes.length);
                    bytes[at] ^= 1;
                    files.put(name, timeline.chance(0.3) ? Arrays.copyOf(bytes, at) : bytes);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private Strike controllerMajority() {
        List<ControllerHost> all = new ArrayList<>(cluster.controllers);
        Collections.shuffle(all, timeline.random);
        List<ControllerHost> most = all.subList(0, timeline.random.nextInt(all.size() / 2, all.size()) + 1);
        return new Strike(most, false, () -> kill(most, () -> {}));
    }

    private Strike controllerDisk(ControllerHost controller) {
        int choice = timeline.random.nextInt(controllerDiskLost ? 2 : 4);
        controllerDiskLost |= choice >= 2;
        timeline.trace(() -> "the disk of " + controller
                + List.of(" stalls", " fails", " is empty", " is old").get(choice));
        return new Strike(List.of(controller), true, () -> switch (choice) {
            case 0 -> controller.stallDisk();
            case 1 -> {
                controller.failLog();
                yield () -> {};
            }
            case 2 -> kill(List.of(controller), controller::wipe);
            default -> kill(List.of(controller), Objects.requireNonNull(oldControllerDisks.get(controller)));
        });
    }
}
