package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Horizon;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.placement.Entry;
import dev.weft.store.Store;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.log.Rig;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Simulated nodes under a steady stream of writes, each shard with its {@link Ledger}. */
final class Cluster {
    final Timeline time;
    final FakeControllers controllers;
    final List<FakeNode> nodes = new ArrayList<>();
    final List<Ledger> ledgers;

    /** What each node keeps in memory of its values. */
    private long warmBytes = Long.MAX_VALUE;

    boolean writing = true;
    int valueBytes = 40;
    int keys = 12;
    double hurriedShare = 0.3;

    Cluster(long seed, int nodeCount, int machines, int shards) {
        this(seed, nodeCount, machines, shards, _ -> "");
    }

    Cluster(long seed, int nodeCount, int machines, int shards, UnaryOperator<String> zoneOfMachine) {
        time = new Timeline(seed);
        controllers = new FakeControllers(time, shards, nodeCount);
        controllers.zoneOf = zoneOfMachine;
        ledgers = IntStream.range(0, shards).mapToObj(Ledger::new).toList();
        for (int i = 0; i < nodeCount; i++) {
            add("m" + i % machines);
        }
        writeForEver();
    }

    /** The nodes, in the order of their shard's voters. */
    List<FakeNode> voters(int shard) {
        return entry(shard)
                .voters()
                .intStream()
                .mapToObj(id -> nodes.get(index(id)))
                .toList();
    }

    void keepWarmAtMost(long bytes) {
        warmBytes = bytes;
        nodes.forEach(node -> node.store.keepWarmAtMost(bytes));
    }

    void add(String machine) {
        nodes.add(start("n" + nodes.size(), machine, new MemoryDisk()));
    }

    void crash(int index, long noticedAfterNanos) {
        FakeNode node = nodes.get(index);
        node.crash();
        time.after(noticedAfterNanos, () -> controllers.evict(node.self()));
    }

    void restart(int index, MemoryDisk disk) {
        nodes.set(index, start(nodes.get(index).name, nodes.get(index).machine, disk));
    }

    void restartTheDead() {
        for (int i = 0; i < nodes.size(); i++) {
            if (!nodes.get(i).alive()) {
                restart(i, nodes.get(i).disk);
            }
        }
    }

    private FakeNode start(String name, String machine, MemoryDisk disk) {
        FakeNode node = new FakeNode(time, controllers, name, machine, disk);
        node.store.keepWarmAtMost(warmBytes);
        node.shards.listen(new Shards.Listener() {
            @Override
            public void read(int shard, List<byte[]> guests) {
                ledgers.get(shard).read(node, guests.getFirst());
            }

            @Override
            public void ended(int shard) {
                ledgers.get(shard).ended(node);
            }

            @Override
            public void serving(int shard, byte @Nullable [] note) {
                ledgers.get(shard).serving(node, note);
            }

            @Override
            public void saved(int shard) {
                ledgers.get(shard).saved(node);
            }

            @Override
            public byte[] handOver(int shard) {
                return ledgers.get(shard).handOver(node);
            }
        });
        return node;
    }

    /** Whoever believes that it serves writes, evicted or not. */
    private void writeForEver() {
        int shard = time.random.nextInt(ledgers.size());
        for (FakeNode node : nodes) {
            if (writing && node.alive() && node.shards.serves(shard) && !node.shards.congested(shard)) {
                node.run(() -> IntStream.rangeClosed(0, time.random.nextInt(3)).forEach(_ -> writeOne(node, shard)));
            }
        }
        time.after(time.random.nextLong(4 * MILLI), this::writeForEver);
    }

    /** From now on the logs get guests and trim them, and some of each term's lost records are rescued. */
    void entertainGuests() {
        ledgers.forEach(ledger -> ledger.rescuer = time.random);
        if (writing) {
            keepAndTrim(nodes.get(time.random.nextInt(nodes.size())));
        }
        checkCopies(time.random.nextInt(ledgers.size()));
        time.after(time.random.nextLong(20 * MILLI), this::entertainGuests);
    }

    private void keepAndTrim(FakeNode node) {
        IntSet excepted = new IntOpenHashSet(IntSet.of(Ledger.BLOCKED_SHARD));
        long horizon = time.now() / MILLI - time.random.nextInt(100, 400);
        for (int shard = 0; shard < ledgers.size(); shard++) {
            Ledger ledger = ledgers.get(shard);
            ledger.horizon = Math.max(ledger.horizon, horizon);
            if (node.shards.isRead(shard) && !node.shards.congested(shard)) {
                node.run(() -> ledger.keep(node, time.random.nextInt(50) == 0, time.now() / MILLI));
            }
            if (!node.shards.serves(shard)) {
                excepted.add(shard);
            }
        }
        node.moveHorizon(new Horizon(horizon, excepted));
    }

    /** Copies with one stamp are equal, unless they stand at a term's start, which may have been given out twice. */
    private void checkCopies(int shard) {
        Map<Long, String> byStamp = new HashMap<>();
        for (FakeNode node : nodes) {
            Store.Copy copy = node.store.copy(shard);
            if (copy != null && Stamp.index(copy.stamp()) > 0) {
                String contents = Rig.describeContents(copy);
                assertThat(byStamp.computeIfAbsent(copy.stamp(), _ -> contents)).isEqualTo(contents);
            }
        }
    }

    private void writeOne(FakeNode node, int shard) {
        byte[] value = new byte[1 + time.random.nextInt(valueBytes)];
        time.random.nextBytes(value);
        ledgers.get(shard)
                .write(node, Ref.of("T", "k" + time.random.nextInt(keys)), time.random.nextInt(8) == 0 ? null : value);
        if (time.random.nextDouble() < hurriedShare) {
            node.shards.hurry(shard);
        }
    }

    Entry entry(int shard) {
        return controllers.placer.layout().entry(shard);
    }

    /** The node with that id in the map. */
    int index(int id) {
        return Integer.parseInt(
                controllers.placer.layout().nodes().get(id).name().substring(1));
    }

    FakeNode primary(int shard) {
        return nodes.get(index(entry(shard).primary()));
    }

    boolean served(int shard) {
        return entry(shard).serving()
                && primary(shard).alive()
                && primary(shard).shards.serves(shard);
    }

    boolean allSaved(int shard) {
        Shards shards = primary(shard).shards;
        return shards.saved(shard) == shards.written(shard);
    }

    boolean whole() {
        return nodes.stream().allMatch(FakeNode::settledIn) && controllers.placer.ready();
    }

    void await(String what, BooleanSupplier condition) {
        assertThat(time.runUntil(condition, 60_000 * MILLI))
                .as(() -> what + ": " + controllers.placer.whyNotReady()
                        + IntStream.range(0, ledgers.size())
                                .mapToObj(shard -> "\n" + entry(shard))
                                .toList())
                .isTrue();
    }

    /** Waits until the live nodes have nothing left to move or save, and checks every value. */
    void settleAndCheck() {
        await(
                "balance",
                () -> nodes.stream().allMatch(node -> !node.alive() || node.settledIn())
                        && nodes.stream().noneMatch(node -> !node.alive() && controllers.member(node.self()) != null)
                        && controllers.placer.balanced());
        writing = false;
        await("saving", () -> IntStream.range(0, ledgers.size()).allMatch(shard -> served(shard) && allSaved(shard)));
        for (int shard = 0; shard < ledgers.size(); shard++) {
            ledgers.get(shard).checkContents(primary(shard));
        }
        writing = true;
    }
}
