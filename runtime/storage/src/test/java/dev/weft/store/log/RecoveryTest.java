package dev.weft.store.log;

import static dev.weft.store.log.Rig.bytes;
import static dev.weft.store.log.Rig.put;
import static dev.weft.store.log.Rig.ref;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.table.TableTest;
import dev.weft.wire.Allocation;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    private static final int SHARDS = 3;

    /** Random work on a store, remembering what it held at each log position. */
    private static final class Run {
        final Random random;
        final Rig rig;
        final TreeMap<Long, List<String>> history = new TreeMap<>();
        private Store.Staged staged;
        private Store.Scan scan;
        private Store.Copy source;

        Run(Random random, MemoryDisk disk) throws IOException {
            this.random = random;
            this.rig = new Rig(disk);
            history.put(rig.store.appended(), state(rig.store));
        }

        void work(int steps, boolean diskFaults) {
            for (int i = 0; i < steps; i++) {
                change(rig.store);
                history.put(rig.store.appended(), state(rig.store));
                switch (random.nextInt(4)) {
                    case 0 -> rig.store.commit();
                    case 1 -> rig.store.sync();
                    default -> {}
                }
                for (int n = random.nextInt(12); n > 0; n--) {
                    rig.step(random);
                }
                if (diskFaults && random.nextInt(25) == 0) {
                    rig.disk.failing(false);
                    rig.disk.failAfter(random.nextInt(40));
                    rig.disk.full(random.nextInt(4) == 0);
                }
            }
        }

        private void change(Store store) {
            int shard = random.nextInt(SHARDS);
            Store.Copy copy = store.copy(shard);
            int choice = random.nextInt(200);
            if (copy == null) {
                store.create(shard);
            } else if (choice == 0) {
                store.drop(shard);
            } else if (choice < 3) {
                store.setMeta(bytes(random, 4));
            } else if (choice < 6) {
                copy.setMeta(bytes(random, 4));
            } else if (choice < 8) {
                source = copy;
                scan = copy.scan();
                staged = store.stage(0);
            } else if (choice < 60 && staged != null && staged.complete()) {
                staged.commit(bytes(random, 4));
                staged = null;
            } else if (choice < 60 && staged != null) {
                Out chunk = new Out();
                scan.next(chunk, 500);
                staged.install(chunk.array(), 0, chunk.size());
            } else {
                Ref ref = ref(random.nextInt(8));
                byte[] change = choice > 160
                        ? Rig.changeGuests(copy, random, 8)
                        : put(copy, ref, TableTest.mutate(random, copy.read(ref)));
                if (staged != null && copy == source) {
                    staged.apply(change, 0, change.length);
                }
            }
        }
    }

    /** Each shard's copy, then the node's metadata. */
    private static List<String> state(Store store) {
        List<String> state = new ArrayList<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            state.add(store.copy(shard) == null ? "none" : Rig.describe(store.copy(shard)));
        }
        state.add(Arrays.toString(store.meta()));
        return state;
    }

    @Test
    void hugeChangesAreLoggedWithoutACopy() throws IOException {
        Random random = new Random(0);
        Rig rig = new Rig(new MemoryDisk());
        Store.Copy copy = rig.store.create(0);
        Store.Copy backup = rig.store.create(1);
        for (int key = 0; key < 2; key++) {
            Ref ref = ref(key);
            byte[] first = put(copy, ref, bytes(random, 100));
            backup.apply(first, 0, first.length);
            byte[] value = Arrays.copyOf(copy.read(ref), 4 * Bytes.HUGE);
            byte[][] head = {null};
            copy.sendTo((_, _, _, _) -> {});
            assertThat(Allocation.of(() -> head[0] = copy.write(ref, value, 0, 0)))
                    .as("the primary")
                    .isLessThan(Bytes.HUGE / 4);
            byte[] sent = Out.holding(head[0]).raw(value, 0, value.length).toBytes();
            assertThat(Allocation.of(() -> backup.apply(sent, 0, sent.length)))
                    .as("a backup")
                    .isLessThan(Bytes.HUGE / 4);
            assertThat(Rig.describe(backup)).isEqualTo(Rig.describe(copy));
        }
        put(copy, ref(2), bytes(random, 100));
        rig.settle();
        rig.disk.powerCut(random);
        Store reopened = new Rig(rig.disk).store;
        assertThat(reopened.damage()).isNull();
        assertThat(state(reopened)).isEqualTo(state(rig.store));
    }

    @Test
    void crashesAndDiskFaultsKeepAPrefixWithAllThatWasDurable() throws IOException {
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            MemoryDisk disk = new MemoryDisk();
            Run run = new Run(random, disk);
            for (int crash = 0; crash < 8; crash++) {
                run.work(random.nextInt(4) == 0 ? 2 : random.nextInt(400), true);
                if (random.nextBoolean()) {
                    disk.powerCut(random);
                }
                disk.failing(false);
                disk.full(false);
                Run next = new Run(random, disk);
                Store store = next.rig.store;
                assertThat(store.damage()).as("seed %d", seed).isNull();
                assertThat(store.durable()).as("seed %d", seed).isGreaterThanOrEqualTo(run.rig.store.durable());
                assertThat(state(store))
                        .as("seed %d", seed)
                        .isEqualTo(run.history.floorEntry(store.durable()).getValue());
                run = next;
            }
        }
    }

    /** A start forgets the copies that were being received, so it needs less of the log than its last frame says. */
    @Test
    void aSecondCrashJustAfterAStartIsNoDamage() throws IOException {
        Random random = new Random(0);
        Rig first = new Rig(new MemoryDisk());
        Store.Staged _ = first.store.stage(0);
        for (int i = 0; i < 8; i++) {
            put(first.store.create(1), ref(0), bytes(random, 300));
            first.settle();
        }
        new Rig(first.disk).settle();
        Store third = new Rig(first.disk).store;
        assertThat(third.damage()).isNull();
        assertThat(state(third)).isEqualTo(state(first.store));
    }

    @Test
    void damageLeavesOnlyStatesThatCopiesReallyHad() throws IOException {
        int reported = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            Run run = new Run(random, new MemoryDisk());
            run.work(300, false);
            run.rig.settle();
            MemoryDisk disk = run.rig.disk;
            String name = disk.list().get(random.nextInt(disk.list().size()));
            byte[] file = disk.read(name);
            switch (random.nextInt(4)) {
                case 0 -> file = Arrays.copyOf(file, random.nextInt(file.length));
                case 1 -> random.nextBytes(file);
                default -> file[random.nextInt(file.length)] ^= 1;
            }
            disk.put(name, file);
            try {
                disk.failAfter(random.nextInt(30));
                new Rig(disk);
            } catch (IOException crash) {
                disk.powerCut(random);
            }
            disk.failing(false);
            Rig reopened = new Rig(disk);
            List<String> state = state(reopened.store);
            for (int shard = 0; shard < SHARDS; shard++) {
                int index = shard;
                assertThat(run.history.values())
                        .as("seed %d", seed)
                        .anyMatch(had -> had.get(index).equals(state.get(index)));
            }
            if (disk.list().stream().anyMatch(kept -> kept.startsWith("damaged-") && kept.endsWith(name))) {
                reported++;
            } else {
                assertThat(state)
                        .as("seed %d", seed)
                        .isEqualTo(
                                run.history.floorEntry(reopened.store.durable()).getValue());
            }
            put(reopened.store.create(0), ref(0), new byte[1]);
            reopened.settle();
            Store again = new Rig(disk).store;
            assertThat(again.damage()).isNull();
            assertThat(state(again)).isEqualTo(state(reopened.store));
        }
        assertThat(reported).isGreaterThan(50);
    }

    @Test
    void corruptionInTheMiddleIsReportedAndTheFileKept() throws IOException {
        Rig rig = new Rig(new MemoryDisk());
        Store.Copy copy = rig.store.create(4);
        for (int i = 0; i < 3; i++) {
            put(copy, ref(i), new byte[100]);
            rig.settle();
        }
        put(rig.store.create(5), ref(0), new byte[7]);
        rig.settle();
        byte[] file = rig.disk.read(Segment.name(1));
        file[250] ^= 1;
        rig.disk.put(Segment.name(1), file);

        Store store = new Rig(rig.disk).store;
        assertThat(store.damage()).isEqualTo(new Store.Damage(List.of(4), List.of()));
        assertThat(store.copy(4).refs(new byte[0])).containsExactly(ref(0));
        assertThat(store.copy(5).read(ref(0))).hasSize(7);
        assertThat(rig.disk.read(rig.disk.list().getFirst())).isEqualTo(file);
    }

    @Test
    void aReadErrorAnywhereIsSalvagedAndTheFileNeverUsedAgain() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            Run run = new Run(random, new MemoryDisk());
            run.work(300, false);
            run.rig.settle();
            MemoryDisk disk = run.rig.disk;
            String name = disk.list().get(random.nextInt(disk.list().size()));
            disk.badSector(name, random.nextLong(disk.size(name)));

            List<String> state = state(new Rig(disk).store);
            for (int shard = 0; shard < SHARDS; shard++) {
                int index = shard;
                assertThat(run.history.values()).anyMatch(had -> had.get(index).equals(state.get(index)));
            }
            if (name.equals("identity")) {
                assertThat(state).isEqualTo(state(run.rig.store));
            } else {
                assertThat(disk.list()).doesNotContain(name).anyMatch(kept -> kept.endsWith("-" + name));
            }
            Store again = new Rig(disk).store;
            assertThat(again.damage()).isNull();
            assertThat(state(again)).isEqualTo(state);
        }
    }

    @Test
    void whatFollowsABadSectorInItsFileIsRead() throws IOException {
        Rig rig = new Rig(new MemoryDisk(), LogStore.Sizes.DEFAULT);
        Store.Copy copy = rig.store.create(4);
        rig.settle();
        put(copy, ref(0), bytes(new Random(1), 20_000));
        rig.settle();
        put(rig.store.create(5), ref(0), new byte[7]);
        rig.settle();
        rig.disk.badSector(Segment.name(1), 10_000);

        Store store = new Rig(rig.disk).store;
        assertThat(store.damage().shortened()).contains(4);
        assertThat(store.copy(4).size()).isZero();
        assertThat(store.copy(5).read(ref(0))).hasSize(7);
    }

    @Test
    void compactionBoundsTheDisk() throws IOException {
        Random random = new Random(1);
        Rig rig = new Rig(new MemoryDisk());
        rig.store.setMeta(new byte[] {7});
        put(rig.store.create(1), ref(0), new byte[10]);
        Store.Copy copy = rig.store.create(0);
        for (int i = 0; i < 20_000; i++) {
            put(copy, ref(i % 200), bytes(random, 100));
            if (i % 10 == 0) {
                rig.settle();
                assertThat(rig.disk.bytes()).isLessThan(4 * copy.bytes() + 50_000);
            }
        }
        rig.settle();
        assertThat(state(new Rig(rig.disk).store)).isEqualTo(state(rig.store));
    }

    @Test
    void aBusyLogIsCompactedEvenly() throws IOException {
        assertThat(sharesOfCompaction(false)).allMatch(share -> share < 1).anyMatch(share -> share > 0.4);
    }

    @Test
    void anOverloadedLoopPutsCompactionOffButStillBoundsTheDisk() throws IOException {
        List<Double> shares = sharesOfCompaction(true);
        assertThat(shares.subList(0, 3)).allMatch(share -> share < 0.1);
        assertThat(shares).anyMatch(share -> share > 0.4);
    }

    /** Fills eight copies together and then changes them without pause. Gives the compactor's bytes over the others' in each period. */
    private static List<Double> sharesOfCompaction(boolean overloaded) throws IOException {
        Random random = new Random(1);
        Rig rig = new Rig(new MemoryDisk(), new LogStore.Sizes(64 << 10, 64 << 10, 4 << 10, 8 << 20));
        rig.isOverloaded = overloaded;
        List<Store.Copy> copies =
                IntStream.range(0, 8).mapToObj(rig.store::create).toList();
        List<Double> shares = new ArrayList<>();
        for (int period = 0, key = 0; period < 60; period++) {
            long start = rig.store.appended();
            long others = 0;
            for (int commit = 0; commit < 50; commit++, key++) {
                others -= rig.store.appended();
                for (Store.Copy copy : copies) {
                    put(copy, ref(key % 200), bytes(random, 1000));
                }
                others += rig.store.appended();
                rig.commitOnce();
                long live = copies.stream()
                        .mapToLong(copy -> copy.bytes() + (1 + Long.BYTES) * copy.size())
                        .sum(); // each has a kind and a version
                assertThat(rig.disk.bytes()).isLessThan(4 * live + (7 << 16));
            }
            shares.add((rig.store.appended() - start - others) / (double) others);
        }
        rig.settle();
        assertThat(state(new Rig(rig.disk).store)).isEqualTo(state(rig.store));
        return shares.subList(4, shares.size());
    }

    @Test
    void compactionAfterHugeWritesGoesInShortSteps() throws IOException {
        Random random = new Random(1);
        Rig rig = new Rig(new MemoryDisk(), new LogStore.Sizes(1 << 10, 4 << 10, 64 << 10, 8 << 20));
        Store.Copy copy = rig.store.create(0);
        long compacted = 0;
        for (int i = 0; i < 4; i++) {
            put(copy, ref(0), bytes(random, Bytes.HUGE + 1));
            rig.store.sync();
            for (int step = 0; step < 500; step++) {
                long before = rig.store.appended();
                rig.step(random);
                rig.stall(0);
                assertThat(rig.store.appended() - before).isLessThan(1 << 20);
                compacted += rig.store.appended() - before;
            }
        }
        assertThat(compacted).isGreaterThan(Bytes.HUGE);
        rig.settle();
        assertThat(state(new Rig(rig.disk).store)).isEqualTo(state(rig.store));
    }

    @Test
    void aFailingDiskAcknowledgesNothingUntilItWorks() throws IOException {
        Rig rig = new Rig(new MemoryDisk());
        Store.Copy copy = rig.store.create(0);
        rig.settle();
        long durable = rig.store.durable();
        rig.disk.failing(true);
        for (int i = 0; i < 10; i++) {
            put(copy, ref(i), new byte[600]);
            rig.settle();
        }
        assertThat(rig.store.durable()).isEqualTo(durable);
        assertThat(rig.store.failure()).contains("Input/output error");

        rig.disk.failing(false);
        rig.settle();
        assertThat(rig.store.durable()).isEqualTo(rig.store.appended());
        assertThat(rig.store.failure()).isNull();
        rig.disk.powerCut(new Random(1));
        assertThat(state(new Rig(rig.disk).store)).isEqualTo(state(rig.store));
    }

    @Test
    void aStalledDiskSaysWhenToStop() throws IOException {
        Rig rig = new Rig(new MemoryDisk());
        put(rig.store.create(0), ref(0), new byte[100_000]);
        rig.stall(0);
        assertThat(rig.store.congested()).isTrue();
        assertThat(rig.store.full()).isFalse();
        rig.stall(2_000_000_000L);
        assertThat(rig.store.full()).isTrue();
        rig.settle();
        assertThat(rig.store.congested()).isFalse();
    }
}
