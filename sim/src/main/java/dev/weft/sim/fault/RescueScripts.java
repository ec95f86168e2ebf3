package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.cluster.WatchedShards;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.Timeline;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.timers.WakeUpKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Faults after which a shard's own log lacks records that other nodes or logs have. */
public final class RescueScripts {
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final MemberHost client;

    RescueScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        this.client = cluster.clients.getFirst();
    }

    /** The power fails under load, and one machine's nodes stay away. The operator goes on without them, which must lose nothing. */
    public void machineStaysOff() {
        Machine missing = timeline.any(cluster.machines);
        faults.after(2 * SECOND, () -> workload.burst(50 * MILLI));
        faults.after(2 * SECOND + timeline.between(20 * MILLI, 150 * MILLI), () -> {
            cluster.machines.forEach(machine -> cutPower(machine, SECOND));
            faults.after(
                    SECOND,
                    () -> cluster.nodes.stream()
                            .filter(node -> node.machine == missing)
                            .forEach(node -> scripts.kill(node, 40 * SECOND)));
            faults.after(15 * SECOND, faults.operator::acceptDataLoss);
            faults.after(
                    30 * SECOND,
                    () -> expectSuccess(
                            workload.objects().stream()
                                    .map(ref -> workload.call(ref, false, client))
                                    .toList(),
                            5 * SECOND));
        });
    }

    /**
     * Two copies of a shard go back in a power cut, and the third lags. So that shard loses saved writes, which is beyond what the
     * promises assume, and waits for an operator if the controllers knew of them. Shards with at most
     * one such copy keep every write that followed those.
     */
    public void twoOldDisks() {
        atRest(() -> {
            Ref cause = workload.hotObject();
            List<MemberHost> copies = scripts.copiesOf(cause);
            List<MemberHost> struck = copies.subList(0, 2);
            Map<MemberHost, MemoryDisk> oldDisks = new LinkedHashMap<>();
            struck.forEach(node -> oldDisks.put(node, node.drive().files().copy()));
            List<Ref> sound = workload.lockedObjects().stream()
                    .filter(ref -> !scripts.copiesOf(ref).containsAll(struck) && scripts.owner(ref) != copies.getLast())
                    .toList();

            // An early cut finds the causes still as guests in other logs, which may bring them back.
            boolean isLate = timeline.chance(0.5);
            long lag = isLate ? 2_500 * MILLI : timeline.between(700 * MILLI, 1_500 * MILLI);
            faults.strike(
                    Fault.DISK_STALL, copies, lag + MILLI, copies.getLast().drive()::stall);
            expectSuccess(
                    sound.stream()
                            .map(ref -> workload.writeAfter(cause, ref, client))
                            .toList(),
                    450 * MILLI);
            faults.after(lag, () -> {
                sound.forEach(ref -> expectKept(ref, true));
                if (isLate) {
                    expectKept(cause, false);
                }
                cluster.machines.forEach(machine -> cutPower(machine, SECOND));
                oldDisks.forEach((node, disk) -> node.drive().replace(disk));
                faults.after(10 * SECOND, () -> {
                    if (!scripts.isServed(cause)) {
                        faults.operator.acceptDataLoss();
                    }
                });
            });
        });
    }

    /** A restored shard gives out fencing tokens. All its disks then go back to before it had reserved those. */
    public void tokenMarkGoesBack() {
        atRest(() -> {
            Ref object = workload.hotObject();
            int shard = object.shard(cluster.shape.shards());
            Stack primary = Objects.requireNonNull(scripts.owner(object).stack());
            WatchedShards shards = Objects.requireNonNull(primary.shards);
            byte[] mark =
                    FencingTokens.markAt(Stamp.of(shards.term(shard) + 1, 0)).state();
            primary.process.execute(() -> shards.writePrivately(shard, FencingTokens.MARK, StoredValue.of(mark)));
            faults.after(SECOND, () -> cluster.machines.forEach(machine -> cutPower(machine, SECOND)));
            Map<MemberHost, MemoryDisk> oldDisks = new LinkedHashMap<>();
            beforeEachService(shard, () -> {
                cluster.nodes.forEach(
                        node -> oldDisks.put(node, node.drive().files().copy()));
                faults.after(0, () -> workload.takeToken(object, client));
            });
            Runnable takeToken = () -> expectSuccess(List.of(workload.takeToken(object, client)), 2 * SECOND);
            faults.after(12 * SECOND, takeToken);
            faults.after(15 * SECOND, () -> {
                cluster.machines.forEach(machine -> cutPower(machine, SECOND));
                oldDisks.forEach((node, disk) -> node.drive().replace(disk));
            });
            faults.after(25 * SECOND, faults.operator::acceptDataLoss);
            faults.after(40 * SECOND, takeToken);
        });
    }

    /** Runs the step whenever a process that is yet to start is about to serve the shard. */
    private void beforeEachService(int shard, Runnable step) {
        WatchedShards.Watcher watcher = new WatchedShards.Watcher() {
            @Override
            public void serving(int served) {
                if (served == shard) {
                    step.run();
                }
            }

            @Override
            public void saved(int saved) {}
        };
        cluster.onBoot(stack -> {
            if (stack.shards != null) {
                stack.shards.watch(watcher);
            }
        });
    }

    private void expectKept(Ref ref, boolean isKept) {
        byte[] before = stored(ref, ref);
        String otherwise = ref + (isKept ? " has lost a write that its own log had saved" : " was to lose its writes");
        faults.after(
                20 * SECOND, () -> scripts.expect(Arrays.equals(before, stored(ref, ref)) == isKept, "P5", otherwise));
    }

    /**
     * A record's home dies. The only node that has the record does not hear of that, passes it to a node that has already reported
     * to the controllers, and dies too. The last node is then slow to deliver it.
     */
    public void recordPassesAReport() {
        atRest(() -> {
            List<Ref> objects = scripts.objectsApart(3);
            MemberHost last = scripts.owner(objects.get(0));
            MemberHost carrier = scripts.owner(objects.get(1));
            MemberHost home = scripts.owner(objects.get(2));
            workload.writeAndReturnSlowly(objects.subList(0, 2), objects.get(2), 1_500 * MILLI, client);
            faults.after(30 * MILLI, () -> {
                faults.strike(
                        Fault.LINK,
                        List.of(carrier),
                        1_600 * MILLI,
                        () -> cluster.wires.cut((from, to) -> from instanceof ControllerHost && to == carrier));
                scripts.kill(home, 100 * MILLI);
            });
            faults.after(1_600 * MILLI, () -> {
                faults.strike(
                        Fault.LINK,
                        cluster.nodes,
                        timeline.between(300 * MILLI, SECOND),
                        () -> cluster.wires.cut(
                                (from, to) -> from == last && to != last && cluster.nodes.contains(to)));
                scripts.kill(carrier, 100 * MILLI);
            });
        });
    }

    /** A node freezes with threads that have unsaved records. It wakes after its shard has opened elsewhere without those. */
    public void pausedWithRecords() {
        atRest(() -> {
            List<Ref> objects = scripts.objectsApart(2);
            Ref written = objects.getLast();
            MemberHost home = scripts.owner(written);
            workload.writeAndReturnSlowly(objects, written, 100 * MILLI, client);
            workload.writeAndReturnSlowly(List.of(written), written, 100 * MILLI, client);
            workload.writeAndReturnSlowly(List.of(written), written, 100 * MILLI, home);
            faults.after(30 * MILLI, () -> scripts.pause(home, timeline.between(7 * SECOND, 9 * SECOND)));
            faults.after(
                    5 * SECOND,
                    () -> expectSuccess(List.of(workload.writeFromEndOf(List.of(), 0, written, client)), 2 * SECOND));
        });
    }

    /** A thread writes on two nodes, and both die. Its second record must not be saved without its first, whichever log is read first. */
    public void twoHomesLost() {
        atRest(() -> {
            List<Ref> objects = scripts.objectsApart(3);
            List<Ref> written = objects.subList(1, 3);
            List<MemberHost> homes = written.stream().map(scripts::owner).toList();
            workload.writeEachAndSleep(objects.getFirst(), written, 2 * SECOND, client);
            faults.after(30 * MILLI, () -> homes.forEach(home -> scripts.kill(home, SECOND)));
        });
    }

    /**
     * A thread writes under a lock that it leaves unchanged, and goes on. The written shard cannot save, and the lock's node dies.
     * The next holder writes while that thread lives, so its write has followed. Then the thread's node dies too.
     */
    public void idleLockLost() {
        atRest(() -> {
            Ref written = workload.hotObject();
            List<MemberHost> copies = scripts.copiesOf(written);
            MemberHost home = scripts.owner(written);
            Ref lock = workload.lockedObjects().stream()
                    .filter(ref -> !copies.contains(scripts.owner(ref))
                            && !scripts.copiesOf(ref).contains(home))
                    .findFirst()
                    .orElseThrow();
            byte[] before = stored(written, written);
            faults.strike(
                    Fault.LINK,
                    copies,
                    3 * SECOND,
                    () -> cluster.wires.cut((from, to) -> from == home && to != home && copies.contains(to)));
            Plan first = workload.writeUnderAndSleep(written, lock, written, 5 * SECOND, client);
            faults.after(50 * MILLI, () -> scripts.kill(scripts.owner(lock), 9 * SECOND));
            faults.after(100 * MILLI, () -> {
                Plan next = workload.writeFromEndOf(List.of(), 0, lock, client);
                whenDone(next, () -> {
                    boolean hasFollowed = next.succeeded && !first.isDone();
                    scripts.kill(home, 9 * SECOND);
                    faults.after(
                            15 * SECOND,
                            () -> scripts.expect(
                                    !hasFollowed || !Arrays.equals(before, stored(written, written)),
                                    "Causality",
                                    "the write to " + lock + " survives without the one before it, to " + written));
                });
            });
        });
    }

    private void whenDone(Plan plan, Runnable step) {
        if (plan.isDone()) {
            step.run();
        } else {
            faults.after(MILLI, () -> whenDone(plan, step));
        }
    }

    /**
     * A record is saved only as a guest, and its home stays closed for long. Meanwhile the log that has the guest is handed over,
     * and its former primary dies.
     */
    public void guestIsHandedOver() {
        atRest(() -> {
            Ref cause = workload.hotObject();
            List<MemberHost> struck = scripts.copiesOf(cause).subList(0, 2);
            Ref effect = workload.lockedObjects().stream()
                    .filter(ref -> scripts.copiesOf(ref).stream().noneMatch(struck::contains))
                    .findFirst()
                    .orElseThrow();
            MemberHost giver = scripts.owner(effect);
            expectSuccess(List.of(workload.writeAfter(cause, effect, client)), 100 * MILLI);
            faults.after(100 * MILLI, () -> {
                struck.forEach(node -> scripts.kill(node, 12 * SECOND));
                faults.strike(Fault.DRAIN, List.of(giver), 15 * SECOND, () -> faults.operator.drain(giver));
            });
            faults.after(8 * SECOND, () -> {
                scripts.expect(scripts.owner(effect) != giver, "Progress", giver + " has not handed over " + effect);
                scripts.kill(giver, 8 * SECOND);
            });
        });
    }

    /** A timer is set and acknowledged, and its node dies before its own log is flushed. The wake-up must survive. */
    public void timerOutlivesItsNode() {
        atRest(() -> {
            List<Ref> objects = scripts.objectsApart(2);
            Ref object = objects.getLast();
            expectSuccess(List.of(workload.setTimer(objects.getFirst(), object, client)), 100 * MILLI);
            faults.after(100 * MILLI, () -> scripts.kill(scripts.owner(object), 9 * SECOND));
            faults.after(8 * SECOND, () -> {
                for (Ref key : List.of(WakeUpKey.FLAG, Workload.wakeUpOf(object).toRef())) {
                    scripts.expect(
                            stored(object, key) != null, "P5", "the timer of " + object + " has lost its wake-up");
                }
            });
        });
    }

    /** Runs the step once every object exists and the random plans are over, so that nothing else has a log flushed. */
    private void atRest(Runnable step) {
        workload.stop();
        workload.audit();
        faults.after(timeline.between(20 * SECOND, 21 * SECOND), step);
    }

    private void cutPower(Machine machine, long nanos) {
        faults.strike(Fault.MACHINE, machine.hosts, nanos, () -> {
            machine.cutPower();
            return machine::restorePower;
        });
    }

    private void expectSuccess(List<Plan> plans, long withinNanos) {
        faults.after(
                withinNanos,
                () -> plans.forEach(plan -> scripts.expect(plan.succeeded, "Progress", plan + " has not succeeded")));
    }

    /** The key's value in the object's shard, which must be served. */
    private byte @Nullable [] stored(Ref object, Ref key) {
        Stack primary = Objects.requireNonNull(scripts.owner(object).stack());
        return Objects.requireNonNull(primary.shards).read(object.shard(cluster.shape.shards()), key);
    }
}
