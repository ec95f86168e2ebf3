package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.store.table.OldFormats;
import dev.weft.store.table.Table;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three copies of a shard whose values are on their disks. */
class ColdCopiesTest {
    private static final int KEYS = 1_000;
    private static final int VALUE_BYTES = 1_000;

    private final Cluster cluster = new Cluster(1, 3, 3, 1);
    private final Random random = new Random(1);

    @BeforeEach
    void fill() {
        cluster.settleAndCheck();
        cluster.writing = false;
        cluster.keepWarmAtMost(0);
        IntStream.range(0, KEYS).forEach(key -> write(key, VALUE_BYTES));
        awaitCold();
    }

    private static Ref ref(int key) {
        return Ref.of("T", "cold " + key);
    }

    private void write(int key, int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        FakeNode primary = cluster.primary(0);
        primary.run(() -> cluster.ledgers.getFirst().write(primary, ref(key), value));
        cluster.time.run(MILLI);
    }

    private void awaitCold() {
        cluster.await(
                "cold values",
                () -> cluster.nodes.stream()
                        .allMatch(node -> node.store.copy(0) != null
                                && node.store.coldUse().values() >= KEYS
                                && node.store.coldUse().values()
                                        == node.store.copy(0).size()));
        cluster.time.run(2_000 * MILLI);
    }

    private static List<String> coldFiles(MemoryDisk disk) {
        return disk.list().stream().filter(name -> name.startsWith("cold-")).toList();
    }

    private void restart(int index, MemoryDisk disk) {
        cluster.crash(index, 0);
        cluster.restart(index, disk);
    }

    /** It reads every value, and so blocks. */
    private void checkEachCopy() {
        cluster.settleAndCheck();
        cluster.writing = false;
        for (FakeNode node : cluster.nodes) {
            for (int key = 0; key < KEYS; key++) {
                assertThat(node.store.copy(0).read(ref(key)))
                        .isEqualTo(cluster.primary(0).shards.read(0, ref(key)));
            }
        }
    }

    private long blockingReads() {
        return cluster.nodes.stream()
                .mapToLong(node -> node.store.coldUse().blockingReads())
                .sum();
    }

    private long bulkBytes() {
        return cluster.nodes.stream().mapToLong(node -> node.bulkBytes).sum();
    }

    @Test
    void anEmptyDiskIsFilledWithoutBlockingOrWarmingAnything() {
        cluster.ledgers.getFirst().waived = true; // it would read each value as the shard opens
        restart(0, new MemoryDisk());
        cluster.await("repair", cluster::whole);
        awaitCold();
        assertThat(blockingReads()).isZero();
        checkEachCopy();
    }

    @Test
    void aCopyMayBeLargerThanTheMemoryThatTakesIt() {
        cluster.keepWarmAtMost(Long.MAX_VALUE);
        IntStream.range(KEYS, KEYS + 500).forEach(key -> write(key, 20_000));
        restart(0, new MemoryDisk());
        cluster.nodes.getFirst().store.limitMemory(4 << 20, 4 << 20);
        cluster.await("repair", cluster::whole);
        checkEachCopy();
    }

    @Test
    void anOldDiskIsSentOnlyTheValuesThatItLacks() {
        MemoryDisk old = cluster.nodes.getFirst().disk.copy();
        for (int i = 0; i < 30; i++) {
            write(0, 50_000); // no tail reaches back past these
        }
        write(0, VALUE_BYTES);
        awaitCold();
        long before = bulkBytes() - cluster.nodes.getFirst().bulkBytes;
        restart(0, old);
        cluster.await("repair", cluster::whole);
        assertThat(bulkBytes() - before).isBetween(KEYS * 10L, KEYS * VALUE_BYTES / 10L);
        checkEachCopy();
    }

    @Test
    void aNodeThatHasBeenReplacedKeepsItsCopiesUntilItIsGivenThemAgain() {
        Cluster many = new Cluster(1, 3, 3, 24);
        many.settleAndCheck();
        FakeNode away = many.nodes.getFirst();
        many.crash(0, 0);
        many.await(
                "two voters",
                () -> IntStream.range(0, 24)
                        .allMatch(shard ->
                                many.entry(shard).whole() && many.voters(shard).size() == 2));
        many.restart(0, away.disk);
        many.await("repair", () -> {
            assertThat(many.nodes.getFirst().store.shards()).hasSize(24);
            return many.whole();
        });
    }

    @Test
    void aPrimaryThatHasDivergedInAColdValueIsSentThemAll() {
        FakeNode primary = cluster.primary(0);
        int index = cluster.nodes.indexOf(primary);
        cluster.nodes.forEach(node -> primary.stallLinks(node.self(), 60_000 * MILLI));
        write(0, VALUE_BYTES);
        cluster.time.run(1_000 * MILLI);
        long before = bulkBytes() - primary.bulkBytes;
        restart(index, primary.disk);
        cluster.await("repair", cluster::whole);
        assertThat(bulkBytes() - before).isGreaterThan((long) KEYS * VALUE_BYTES);
        checkEachCopy();
    }

    @Test
    void copiesThatAreAllDamagedMendEachOther() throws IOException {
        for (int index = 0; index < 3; index++) {
            MemoryDisk disk = cluster.nodes.get(index).disk;
            cluster.crash(index, 0);
            for (String name : coldFiles(disk)) {
                byte[] bytes = disk.read(name);
                String text = new String(bytes, ISO_8859_1);
                // Each key is damaged on two nodes.
                for (int at = text.indexOf("cold "); at >= 0; at = text.indexOf("cold ", at + 1)) {
                    bytes[at + 100] ^= (byte) (text.charAt(at + 5) % 3 == index ? 0 : 1);
                }
                disk.put(name, bytes);
            }
        }
        cluster.ledgers.getFirst().waived = true; // it would read each value as the shard opens
        cluster.restartTheDead();
        cluster.time.run(50_000 * MILLI);
        assertThat(cluster.nodes).allMatch(node -> node.store.coldUse().damagedFiles() == 0);
        checkEachCopy();
    }

    @Test
    void aBackupThatHasLostItsFilesTakesEditsAndGetsEveryValueBack() throws IOException {
        FakeNode backup = cluster.voters(0).stream()
                .filter(node -> !node.equals(cluster.primary(0)))
                .findFirst()
                .orElseThrow();
        int index = cluster.nodes.indexOf(backup);
        for (String name : coldFiles(backup.disk)) {
            backup.disk.delete(name);
        }
        backup.disk.syncFolder();
        restart(index, backup.disk);
        assertThat(cluster.nodes.get(index).store.coldUse().damagedFiles()).isPositive();
        cluster.await("repair", cluster::whole);
        IntStream.range(0, 50).forEach(key -> write(key, VALUE_BYTES + 1));
        IntStream.range(0, 50).forEach(key -> write(key, VALUE_BYTES + 1));
        cluster.await("mending", () -> cluster.nodes.get(index).store.coldUse().damagedFiles() == 0);
        checkEachCopy();
    }

    @Test
    void aDamagedValueIsMendedThoughOnlyItsOwnCopyHasItsLastEdit() throws IOException {
        FakeNode primary = cluster.primary(0);
        damage(primary.disk, ref(5));
        cutPowerWithThePrimaryAhead(() -> edit(primary, 5, 1));
        assertThat(cluster.primary(0).shards.read(0, ref(5)))
                .hasSize(VALUE_BYTES)
                .startsWith(1);
    }

    @Test
    void anUnsavedValueThatIsDamagedLeavesItsShardToTheOtherCopies() throws IOException {
        FakeNode primary = cluster.primary(0);
        byte[] saved = primary.shards.read(0, ref(5));
        byte[] unsaved = new byte[VALUE_BYTES];
        cluster.nodes.forEach(node -> primary.stallLinks(node.self(), 60_000 * MILLI));
        primary.run(() -> primary.shards.put(0, ref(5), unsaved, 0, 0));
        awaitCold();
        damage(primary.disk, ref(5));
        cutPower();
        assertThat(cluster.primary(0).shards.read(0, ref(5))).isEqualTo(saved);
        checkEachCopy();
    }

    @Test
    void aSavedValueThatIsDamagedIsNotGivenUpWhileItsOtherCopyIsAway() throws IOException {
        FakeNode primary = cluster.primary(0);
        int index = cluster.nodes.indexOf(primary);
        primary.stallLinks(cluster.nodes.get((index + 1) % 3).self(), 60_000 * MILLI);
        byte[] saved = new byte[VALUE_BYTES];
        primary.run(() -> primary.shards.put(0, ref(5), saved, 0, 0));
        cluster.await("the save", () -> primary.shards.saved(0) >= primary.shards.version(0, ref(5)));
        cluster.await("a cold value", () -> !primary.shards.isAtHand(0, ref(5)));
        cluster.time.run(2_000 * MILLI);
        damage(primary.disk, ref(5));
        cluster.ledgers.getFirst().waived = true; // it would read each value as the shard opens
        cluster.nodes.forEach(FakeNode::crash);
        cluster.controllers.restart(cluster.controllers.backUp());
        cluster.restart(index, primary.disk);
        cluster.restart((index + 1) % 3, cluster.nodes.get((index + 1) % 3).disk);
        cluster.time.run(30_000 * MILLI);
        cluster.restartTheDead();
        cluster.await("service", () -> cluster.whole() && cluster.served(0));
        assertThat(cluster.primary(0).shards.read(0, ref(5))).isEqualTo(saved);
    }

    @Test
    void aDamagedValueIsMendedWhileItsBackupsNeverCatchUp() throws IOException {
        FakeNode primary = cluster.primary(0);
        byte[] expected = primary.shards.read(0, ref(5));
        damage(primary.disk, ref(5));
        cluster.await("an empty cache", () -> !primary.shards.isAtHand(0, ref(5)));
        for (int i = 0; i < 20_000 && !primary.shards.isAtHand(0, ref(5)); i++) {
            int offset = i % VALUE_BYTES;
            expected[offset] ^= 1;
            primary.run(() -> edit(primary, 5, offset, expected[offset]));
            cluster.time.run(MILLI / 50);
        }
        assertThat(primary.shards.isAtHand(0, ref(5))).isTrue();
        assertThat(primary.shards.read(0, ref(5))).isEqualTo(expected);
    }

    @Test
    void aDamagedValueOfAnEarlierReleaseIsMendedAfterAPowerCut() throws IOException {
        byte[] value = new byte[VALUE_BYTES];
        Slice change = Slice.of(new Out().bytes(ref(5).bytes()).u8(1).raw(value, 0, value.length));
        byte[] record = OldFormats.record(0, cluster.primary(0).shards.written(0) + 1, change);
        cluster.nodes.forEach(node -> node.run(() -> node.store.copy(0).apply(record, 0, record.length)));
        awaitCold();
        cutPower();
        awaitCold();
        FakeNode primary = cluster.primary(0);
        assertThat(primary.shards.version(0, ref(5))).isEqualTo(Table.OLD_VERSION);
        damage(primary.disk, ref(5));
        cutPowerWithThePrimaryAhead(() -> edit(primary, 6, 1));
        assertThat(cluster.primary(0).shards.read(0, ref(5))).isEqualTo(value);
    }

    private static void edit(FakeNode primary, int key, int firstByte) {
        edit(primary, key, 0, firstByte);
    }

    private static void edit(FakeNode primary, int key, int offset, int value) {
        Edits edits = new Edits();
        edits.set(offset, value, 1);
        var _ = primary.shards.edit(0, ref(key), edits, 0);
    }

    /** Flips a bit wherever the key's value lies. */
    private static void damage(MemoryDisk disk, Ref key) throws IOException {
        String wanted = new String(
                new Out()
                        .i32(VALUE_BYTES)
                        .raw(key.bytes(), 0, key.bytes().length)
                        .toBytes(),
                ISO_8859_1);
        for (String name : coldFiles(disk)) {
            byte[] bytes = disk.read(name);
            String text = new String(bytes, ISO_8859_1);
            for (int at = text.indexOf(wanted); at >= 0; at = text.indexOf(wanted, at + 1)) {
                if (bytes[at - Integer.BYTES] == key.bytes().length) {
                    bytes[at + 100] ^= 1;
                }
            }
            disk.put(name, bytes);
        }
    }

    /** After a restart no copy has a tail, so the others need a full copy before the shard can be served. */
    private void cutPowerWithThePrimaryAhead(Runnable write) {
        FakeNode primary = cluster.primary(0);
        cluster.await("an empty cache", () -> !primary.shards.isAtHand(0, ref(5)));
        cluster.nodes.forEach(node -> primary.stallLinks(node.self(), 60_000 * MILLI));
        primary.run(write);
        cluster.time.run(1_000 * MILLI);
        cutPower();
    }

    private void cutPower() {
        cluster.ledgers.getFirst().waived = true; // it knows nothing of these writes
        cluster.nodes.forEach(FakeNode::crash);
        cluster.controllers.restart(cluster.controllers.backUp());
        cluster.restartTheDead();
        cluster.await("service", () -> cluster.whole() && cluster.served(0));
    }

    @Test
    void aFullDiskStopsChangesBeforeTheyHaveBroughtBackTooMuch() {
        IntStream.range(KEYS, 2 * KEYS).forEach(key -> write(key, 20_000));
        cluster.await(
                "every copy",
                () -> cluster.nodes.stream().allMatch(node -> node.store.copy(0).size() >= 2 * KEYS));
        awaitCold();
        cluster.keepWarmAtMost(Long.MAX_VALUE);
        FakeNode primary = cluster.primary(0);
        FakeNode small = cluster.nodes.get((cluster.nodes.indexOf(primary) + 1) % 3);
        small.store.limitMemory(8 << 20, 8 << 20);
        small.store.limitColdFiles(0);
        assertThat(small.store.budget().percentUsed()).isLessThan(5);
        Room room = primary.shards.room();
        int key = KEYS;
        for (; key < 2 * KEYS && room.nodeWithoutRoomToChange(0) == null; key++) {
            Ref ref = ref(key);
            primary.run(() -> primary.shards.put(0, ref, new byte[20_000], 0, 0));
            primary.run(() -> primary.shards.hurry(0));
            cluster.await("the backup", () -> small.store.copy(0).stamp() == primary.shards.written(0));
        }
        assertThat(key - KEYS).isBetween(300, 600);
        assertThat(room.nodeWithoutRoomToChange(0)).isEqualTo(small.name);
        small.store.limitColdFiles(Long.MAX_VALUE);
        cluster.await("room", () -> room.nodeWithoutRoomToChange(0) == null);
    }

    @Test
    void aNodeWithNoRoomInMemoryGetsItsLostFilesBack() throws IOException {
        int index = (cluster.nodes.indexOf(cluster.primary(0)) + 1) % 3;
        MemoryDisk disk = cluster.nodes.get(index).disk;
        for (String name : coldFiles(disk)) {
            disk.delete(name);
        }
        disk.syncFolder();
        restart(index, disk);
        cluster.await("repair", cluster::whole);
        FakeNode full = cluster.nodes.get(index);
        assertThat(full.store.coldUse().damagedFiles()).isPositive();
        full.store.limitMemory(1_000, 1_000);
        cluster.await("mending", () -> full.store.coldUse().damagedFiles() == 0);
        checkEachCopy();
    }

    @Test
    void aCallGetsItsValueFromABackupWhileTheDiskHangs() {
        FakeNode primary = cluster.primary(0);
        cluster.await("an empty cache", () -> !primary.shards.isAtHand(0, ref(5)));
        primary.stallDisk(5_000 * MILLI);
        primary.run(() -> primary.shards.fetchForCall(0, ref(5), () -> {}));
        cluster.time.run(1_000 * MILLI);
        assertThat(primary.shards.isAtHand(0, ref(5))).isTrue();
    }

    @Test
    void writersWaitForABackupThatIsMakingRoom() {
        cluster.keepWarmAtMost(Long.MAX_VALUE);
        FakeNode primary = cluster.primary(0);
        FakeNode small = cluster.nodes.get((cluster.nodes.indexOf(primary) + 1) % 3);
        small.store.limitMemory(8 << 20, 8 << 20);
        for (int key = KEYS; key < KEYS + 2_500; key++) {
            cluster.await("room", () -> !primary.shards.congested(0));
            Ref ref = ref(key);
            primary.run(() -> cluster.ledgers.getFirst().write(primary, ref, new byte[5_000]));
            if (key % 20 == 0) {
                primary.run(() -> primary.shards.hurry(0));
                cluster.await("the backup", () -> small.store.copy(0).stamp() == primary.shards.written(0));
                assertThat(small.store.budget().percentUsed()).isLessThan(MemoryBudget.WRITES_PERCENT);
            }
        }
    }
}
