package dev.weft.store.log;

import static dev.weft.store.log.Rig.bytes;
import static dev.weft.store.log.Rig.ref;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.wire.Out;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One store whose values go cold. */
class ColdValuesTest {
    private static final int KEYS = 60;

    private Random random = new Random(1);
    private Rig rig = start(new MemoryDisk());
    private Store.Copy copy = rig.store.create(0);
    private Map<Ref, byte[]> values = new HashMap<>();

    private static Rig start(MemoryDisk disk) {
        try {
            Rig rig = new Rig(disk);
            rig.store.keepWarmAtMost(0);
            return rig;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void restart() {
        rig.disk.powerCut(random);
        rig = start(rig.disk);
        assertThat(rig.store.damage()).isNull();
        copy = rig.store.copy(0);
    }

    private void put(int key, int length) {
        values.put(ref(key), bytes(random, length));
        var _ = copy.write(ref(key), values.get(ref(key)).clone(), 0, 0);
    }

    private void fillAndCool(int keys, int length) {
        IntStream.range(0, keys).forEach(key -> put(key, length));
        for (int i = 0; i < 5_000 && rig.store.coldUse().values() < keys; i++) {
            rig.settle(1);
        }
        assertThat(rig.store.coldUse().values()).isEqualTo(keys);
        rig.settle();
    }

    private void checkAll() {
        assertThat(copy.refs(Ref.prefix("T"))).containsExactlyInAnyOrderElementsOf(values.keySet());
        values.forEach((ref, value) -> {
            assertThatCode(() -> copy.read(ref)).doesNotThrowAnyException();
            assertThat(Arrays.equals(copy.read(ref), value)).as("%s", ref).isTrue();
            assertThat(copy.firstByte(ref)).isEqualTo(value[0] & 0xFF);
        });
    }

    private List<String> coldFiles() {
        return rig.disk.list().stream().filter(name -> name.startsWith("cold-")).toList();
    }

    private void changeOne() {
        int key = random.nextInt(KEYS);
        Ref ref = ref(key);
        byte[] old = values.get(ref);
        int kind = old == null ? 0 : random.nextInt(6);
        if (kind == 0) {
            put(key, 1 + random.nextInt(random.nextInt(10) == 0 ? 6_000 : 200));
        } else if (kind == 1) {
            values.remove(ref);
            var _ = copy.write(ref, null, 0, 0);
        } else if (kind < 4) {
            edit(ref);
        } else {
            values.put(ref, Arrays.copyOf(old, 1 + random.nextInt(old.length + 50)));
            var _ = copy.patch(ref, Rig.patch(old, values.get(ref)), 0);
        }
    }

    private void edit(Ref ref) {
        byte[] value = values.get(ref).clone();
        Edits edits = new Edits();
        edits.set(random.nextInt(Math.min(value.length, 100)), random.nextInt(), 1);
        edits.applyTo(value);
        values.put(ref, value);
        var _ = copy.edit(ref, edits, 0);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("cold.seeds", 60));
    }

    /** The cuts fall among batches, snapshots, reads and the emptying of files, and some while the disk fails or is full. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aPowerCutKeepsAPrefixWithAllThatWasDurable(long seed) {
        random = new Random(seed);
        rig.settle();
        long wentCold = 0;
        for (int life = 0; life < 8; life++) {
            Map<Long, Map<Ref, byte[]>> byStamp = new HashMap<>(Map.of(copy.stamp(), Map.copyOf(values)));
            Map<Long, Long> positions = new HashMap<>(Map.of(copy.stamp(), 0L));
            if (seed % 3 == 2) {
                rig.store.limitMemory(1_000, 1_000); // so changes stay put off
            }
            int busyOneIn = 1 + random.nextInt(30);
            for (int steps = random.nextInt(6_000); steps > 0; steps--) {
                rig.step(random);
                if (random.nextInt(busyOneIn) == 0) {
                    changeOne();
                    byStamp.put(copy.stamp(), Map.copyOf(values));
                    positions.put(copy.stamp(), rig.store.appended());
                }
                switch (random.nextInt(1_000)) {
                    case 0 -> rig.disk.failing(true);
                    case 1 -> rig.disk.full(true);
                    case 2, 3, 4, 5, 6, 7, 8, 9 -> heal();
                    case 10 -> checkAll();
                    default -> {}
                }
            }
            long durable = rig.store.durable();
            wentCold += rig.store.coldUse().values();
            heal();
            restart();
            positions.forEach((stamp, position) ->
                    assertThat(position > durable || stamp <= copy.stamp()).isTrue());
            values = new HashMap<>(byStamp.get(copy.stamp()));
            checkAll();
            assertThat(rig.store.coldUse().damagedFiles()).isZero();
        }
        assertThat(wentCold).isPositive();
    }

    private void heal() {
        rig.disk.failing(false);
        rig.disk.full(false);
    }

    @Test
    void noChangeAndNoQuestionAboutAKeyNeedsTheDisk() {
        fillAndCool(KEYS, 100);
        copy.refs(Ref.prefix("T")).forEach(ref -> {
            assertThat(copy.length(ref)).isEqualTo(100);
            assertThat(copy.firstByte(ref)).isEqualTo(values.get(ref)[0] & 0xFF);
        });
        IntStream.range(0, 200).forEach(_ -> changeOne());
        rig.settle(50);
        assertThat(rig.store.coldUse().blockingReads()).isZero();
        checkAll();
    }

    @Test
    void aRestartLeavesColdWhatWasCold() {
        fillAndCool(400, 1_000);
        rig.settle(5);
        long inMemory = copy.bytes();
        assertThat(inMemory).isLessThan(400 * 30);
        restart();
        assertThat(copy.bytes()).isEqualTo(inMemory);
        assertThat(rig.store.coldUse().reads() + rig.store.coldUse().blockingReads())
                .isZero();
        checkAll();
    }

    @Test
    void aValueTurnsWarmOnlyWhenCallsHaveItReadTwice() {
        fillAndCool(KEYS, 100);
        rig.store.keepWarmAtMost(Long.MAX_VALUE);
        for (int pass = 0; pass < 3; pass++) {
            awaitNotAtHand(ref(1));
            assertThat(copy.fetch(List.of(ref(1), ref(2)), () -> {})).isFalse();
            rig.commitOnce();
            assertThat(copy.read(ref(1))).isEqualTo(values.get(ref(1)));
            assertThat(copy.read(ref(2))).isEqualTo(values.get(ref(2)));
        }
        for (int pass = 0; pass < 2; pass++) {
            assertThat(rig.store.coldUse().values()).isEqualTo(KEYS);
            awaitNotAtHand(ref(1));
            copy.fetchForCall(ref(1), () -> {});
            rig.commitOnce();
        }
        assertThat(rig.store.coldUse().values()).isEqualTo(KEYS - 1);
        assertThat(rig.store.coldUse().blockingReads()).isZero();
    }

    /** False if it is warm. */
    private boolean awaitNotAtHand(Ref ref) {
        for (int i = 0; i < 1_000 && copy.isAtHand(ref); i++) {
            rig.settle(1);
        }
        return !copy.isAtHand(ref);
    }

    @Test
    void whatIsUsedOutlastsWhatIsWrittenOnce() {
        rig.store.keepWarmAtMost(10_000);
        IntStream.range(0, 10).forEach(key -> put(key, 100));
        for (int key = 10; key < 1_000; key++) {
            put(key, 100);
            var _ = copy.read(ref(key % 10));
            var _ = copy.read(ref((key + 5) % 10));
            rig.settle(1);
        }
        assertThat(rig.store.coldUse().values()).isGreaterThan(800);
        assertThat(rig.store.coldUse().blockingReads()).isZero();
    }

    @Test
    void theRuntimesOwnKeysStayInMemory() {
        var _ = copy.write(Ref.of("weft.wake-up", "a"), bytes(random, 100), 0, 0);
        var _ = copy.write(Ref.of("weft.Order", "a"), bytes(random, 100), 0, 0);
        rig.settle(50);
        assertThat(rig.store.coldUse().values()).isOne();
        assertThat(copy.bytes()).isGreaterThan(100);
    }

    @Test
    void theFilesFollowTheLiveValues() {
        fillAndCool(600, 500);
        for (int key = 0; key < 600; key++) {
            if (key % 6 != 0) {
                values.remove(ref(key));
                var _ = copy.write(ref(key), null, 0, 0);
            }
        }
        rig.settle(600);
        assertThat(rig.store.coldUse().fileBytes()).isLessThan(100 * 530 * 3 / 2 + (4 << 10));
        restart();
        checkAll();
        rig.store.drop(0);
        rig.settle(50);
        assertThat(coldFiles()).isEmpty();
    }

    @Test
    void aFileOutlastsWhatTheLogOnDiskPointsInto() throws IOException {
        fillAndCool(KEYS, 100);
        rig.settle(5);
        values.keySet().forEach(ref -> copy.write(ref, null, 0, 0));
        rig.runWithoutTheLog(20);
        rig.disk.syncFolder();
        restart();
        checkAll();
    }

    @Test
    void changesThatAwaitTheirValueOutlastACompaction() throws IOException {
        fillAndCool(1, 100);
        rig.store.keepWarmAtMost(Long.MAX_VALUE);
        awaitNotAtHand(ref(0));
        String name = coldFiles().getFirst();
        byte[] whole = rig.disk.read(name);
        rig.disk.put(name, new byte[whole.length]);
        byte[] old = values.get(ref(0));
        values.put(ref(0), Arrays.copyOf(old, 120));
        var _ = copy.patch(ref(0), Rig.patch(old, values.get(ref(0))), 0);
        List<String> before = rig.disk.list();
        for (int i = 0; i < 300; i++) {
            put(1, 500);
            rig.settle();
        }
        assertThat(rig.disk.list()).filteredOn(file -> file.startsWith("log-")).doesNotContainAnyElementsOf(before);
        rig.disk.put(name, whole);
        restart();
        checkAll();
    }

    @Test
    void anEntryThatIsWrittenOnItsWayToTheDiskStaysWarm() {
        for (int steps = 0; steps < 200; steps++) {
            put(0, 100);
            for (int i = 0; i < steps; i++) {
                rig.step(random);
            }
            assertThat(copy.version(ref(0))).isEqualTo(copy.stamp());
        }
        checkAll();
    }

    @Test
    void aDiskThatIsNearlyFullIsLeftToTheLog() {
        rig.disk.capacity(300_000);
        IntStream.range(0, 200).forEach(key -> put(key, 500));
        rig.settle(200);
        assertThat(coldFiles()).isEmpty();
        assertThat(rig.store.failure()).isNull();
        assertThat(rig.store.isMakingRoom()).isFalse();
        heal();
        rig.settle(500);
        assertThat(rig.store.coldUse().values()).isEqualTo(200);
        checkAll();
    }

    /** Four times the memory is in files that may not grow. */
    private void fillTheDisk() {
        fillAndCool(200, 20_000);
        rig.store.keepWarmAtMost(Long.MAX_VALUE);
        rig.store.limitMemory(1 << 20, 1 << 20);
        rig.store.limitColdFiles(0);
    }

    private void assertThatItFits() {
        assertThat(copy.bytes()).isLessThan(900 << 10);
    }

    @Test
    void readsBringBackOnlyWhatFits() {
        fillTheDisk();
        for (Ref ref : values.keySet()) {
            for (int pass = 0; pass < 2 && awaitNotAtHand(ref); pass++) {
                copy.fetchForCall(ref, () -> {});
                rig.commitOnce();
            }
        }
        assertThatItFits();
        assertThat(rig.store.coldUse().values()).isLessThan(200);
    }

    @Test
    void mendingBringsBackOnlyWhatFits() {
        fillTheDisk();
        values.forEach((ref, value) -> {
            copy.mend(ref, copy.version(ref), value);
            assertThat(copy.isAtHand(ref)).isTrue();
            assertThat(copy.read(ref)).isEqualTo(value);
        });
        assertThatItFits();
    }

    @Test
    void editsStayPutOffUntilThereIsRoom() {
        fillTheDisk();
        values.keySet().forEach(this::edit);
        rig.settle(100);
        assertThatItFits();
        checkAll();
        rig.store.limitColdFiles(Long.MAX_VALUE);
        rig.settle(2_000);
        long before = rig.store.coldUse().blockingReads();
        values.keySet().forEach(copy::firstByte);
        assertThat(rig.store.coldUse().blockingReads())
                .as("reads for changes that are put off")
                .isEqualTo(before);
        restart();
        checkAll();
    }

    @Test
    void editsThatArePutOffNeverTakeMuchMoreThanTheirValue() {
        fillTheDisk();
        values.keySet().forEach(this::edit);
        rig.settle(100);
        Ref cold = values.keySet().stream()
                .filter(this::awaitNotAtHand)
                .findFirst()
                .orElseThrow();
        long before = copy.bytes();
        for (int i = 0; i < 300; i++) {
            IntStream.range(0, 100).forEach(_ -> edit(cold));
            rig.settle(1);
        }
        assertThat(copy.bytes() - before).isLessThan(40_000);
        checkAll();
    }

    @Test
    void aFileIsEmptiedOfValuesWhoseEditsArePutOff() {
        fillAndCool(600, 500);
        rig.store.keepWarmAtMost(Long.MAX_VALUE);
        rig.store.limitMemory(1_000, 1_000);
        for (int key = 0; key < 600; key++) {
            if (key % 4 == 0) {
                edit(ref(key));
            } else {
                values.remove(ref(key));
                var _ = copy.write(ref(key), null, 0, 0);
            }
        }
        rig.settle(1_000);
        assertThat(rig.store.coldUse().values()).isEqualTo(150);
        assertThat(rig.store.coldUse().fileBytes()).isLessThan(150 * 530 * 3 / 2 + (4 << 10));
        restart();
        checkAll();
    }

    @Test
    void anyDamagedByteIsNoticed() throws IOException {
        fillAndCool(1, 30);
        String name = coldFiles().getFirst();
        byte[] whole = rig.disk.read(name);
        restart();
        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 1;
            rig.disk.put(name, damaged);
            assertThatThrownBy(() -> copy.read(ref(0))).hasMessageContaining("T[k0] cannot be read");
        }
    }

    @Test
    void aWholeEntryOfAnotherVersionIsNoticedToo() throws IOException {
        fillAndCool(1, 30);
        byte[] older = rig.disk.read(coldFiles().getFirst());
        restart();
        fillAndCool(1, 30);
        restart();
        rig.disk.put(coldFiles().getLast(), older);
        assertThatThrownBy(() -> copy.read(ref(0))).hasMessageContaining("cannot be read");
    }

    @Test
    void damageIsFoundWithoutACallAndMendedOnlyByTheSameVersion() throws IOException {
        fillAndCool(KEYS, 100);
        rig.settle(5);
        rig.disk.badSector(coldFiles().getFirst(), 10);
        restart();
        List<Ref> lacked = new ArrayList<>();
        copy.sendTo(new Store.Sender() {
            @Override
            public void send(byte[] run, int length, byte[] rest, long position) {}

            @Override
            public void lacks(Ref ref) {
                lacked.add(ref);
            }
        });
        rig.settle(100);
        assertThat(lacked).isNotEmpty().containsOnly(lacked.getFirst());
        Ref ref = lacked.getFirst();
        copy.mend(ref, copy.version(ref) + 1, bytes(random, 100));
        assertThat(copy.isAtHand(ref)).isFalse();
        copy.mend(ref, copy.version(ref), values.get(ref));
        rig.settle(100);
        assertThat(rig.store.coldUse().damagedFiles()).isZero();
        restart();
        checkAll();
    }

    @Test
    void aScanForAPeerNeverBlocksAndLeavesOutWhatThePeerHas() {
        fillAndCool(KEYS, 300);
        Rig peer = start(new MemoryDisk());
        assertThat(copyTo(peer, 0)).isGreaterThan(KEYS * 300);
        peer.settle(100);
        long shared = copy.stamp();
        IntStream.range(0, 3).forEach(key -> put(key, 300));
        assertThat(copyTo(peer, shared)).isBetween(3 * 300L, KEYS * 60L);
        assertThat(rig.store.coldUse().blockingReads()).isZero();

        var _ = peer.store.copy(0).write(ref(9), bytes(random, 300), 0, 0);
        assertThat(copyTo(peer, shared)).as("the peer has diverged").isNegative();
        assertThat(copyTo(peer, 0)).isPositive();
        assertThat(copyTo(peer, shared)).isPositive();
        peer.settle(100);
        rig = peer;
        restart();
        checkAll();
    }

    /** Both stores cool, rewrite and compact while the chunks go, and the receiver keeps what it has from the last round. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aCopyThatIsTakenUnderWritesOutlastsPowerCuts(long seed) {
        random = new Random(seed);
        Rig peer = start(new MemoryDisk());
        Map<Ref, byte[]> peersValues = Map.of();
        for (int round = 0; round < 4; round++) {
            if (random.nextBoolean()) {
                peer.store.limitMemory(1_000, 1_000);
            }
            IntStream.range(0, 40).forEach(_ -> changeOne());
            rig.settle(random.nextInt(30));
            Store.Copy old = peer.store.copy(0);
            boolean isWhole = copyUnderWrites(peer, old == null ? 0 : old.stamp(), random.nextInt(3_000));
            peersValues = isWhole ? Map.copyOf(values) : peersValues;
            peer.settle(isWhole ? 1 + random.nextInt(30) : 0);
            peer.disk.powerCut(random);
            peer = start(peer.disk);
            assertThat(peer.store.damage()).isNull();
            Store.Copy kept = peer.store.copy(0);
            assertThat(kept == null ? 0 : kept.size()).isEqualTo(peersValues.size());
            peersValues.forEach((ref, value) -> assertThat(kept.read(ref)).isEqualTo(value));
        }
    }

    /** False if it has not ended within so many steps. */
    private boolean copyUnderWrites(Rig peer, long knownUpTo, int steps) {
        copy.passOn();
        Store.Staged staged = peer.store.stage(0);
        Store.Scan scan = copy.scan(knownUpTo);
        copy.sendTo((run, length, _, _) -> staged.apply(run, 0, length));
        boolean more = true;
        for (int step = 0; step < steps && more; step++) {
            rig.step(random);
            peer.step(random);
            if (random.nextInt(10) == 0) {
                changeOne();
            }
            if (random.nextInt(5) == 0 && scan.isReady(256, () -> {})) {
                Out chunk = new Out();
                more = scan.next(chunk, 256);
                assertThat(staged.install(chunk.array(), 0, chunk.size())).isTrue();
            }
        }
        copy.sendTo((_, _, _, _) -> {});
        if (!more) {
            var _ = staged.commit(new byte[0]);
        }
        return !more;
    }

    @Test
    void keysOfAnyLengthGoCold() {
        for (int length = 1; length < 4_090; length += 1 + length / 20) {
            Ref ref = Ref.of("T", "k".repeat(length));
            values.put(ref, bytes(random, 100));
            var _ = copy.write(ref, values.get(ref).clone(), 0, 0);
        }
        rig.settle(1_000);
        assertThat(rig.store.coldUse().values()).isEqualTo(values.size());
        values.keySet().forEach(this::edit);
        checkAll();
        rig.settle(1_000);
        restart();
        checkAll();
    }

    /** Returns the bytes of the chunks, or -1 if one was refused. */
    private long copyTo(Rig peer, long knownUpTo) {
        Store.Staged staged = peer.store.stage(0);
        Store.Scan scan = copy.scan(knownUpTo);
        long sent = 0;
        for (boolean more = true; more; peer.settle()) {
            while (!scan.isReady(256, () -> {})) {
                rig.commitOnce();
            }
            Out chunk = new Out();
            more = scan.next(chunk, 256);
            sent += chunk.size();
            if (!staged.install(chunk.array(), 0, chunk.size())) {
                staged.abort();
                return -1;
            }
        }
        var _ = staged.commit(new byte[0]);
        return sent;
    }
}
