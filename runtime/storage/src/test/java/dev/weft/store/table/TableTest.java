package dev.weft.store.table;

import static dev.weft.store.log.Rig.bytes;
import static dev.weft.store.log.Rig.put;
import static dev.weft.store.log.Rig.ref;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.log.Rig;
import dev.weft.wire.Allocation;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

public class TableTest {
    private final Random random = new Random(1);
    private final Store store = new Rig(new MemoryDisk()).store;
    private final Store.Copy copy = store.create(0);
    private final Store.Copy backup = store.create(2);

    private long stamp;

    TableTest() throws IOException {}

    /** The value with a few bytes replaced, inserted or removed; or something else altogether. */
    public static byte[] mutate(Random random, byte[] old) {
        if (random.nextInt(12) == 0) {
            return null;
        }
        if (old == null || random.nextInt(12) == 0) {
            return bytes(random, random.nextInt(random.nextInt(40) == 0 ? 9000 : 200));
        }
        int at = random.nextInt(old.length + 1);
        int removed = random.nextInt(Math.min(20, old.length - at) + 1);
        return splice(old, at, removed, bytes(random, random.nextBoolean() ? removed : random.nextInt(20)));
    }

    private static byte[] splice(byte[] old, int at, int removed, byte[] added) {
        return new Out()
                .raw(old, 0, at)
                .raw(added, 0, added.length)
                .raw(old, at + removed, old.length - at - removed)
                .toBytes();
    }

    @Test
    void agreesWithAMap() {
        Map<Ref, byte[]> model = new HashMap<>();
        for (int i = 0; i < 200_000; i++) {
            Ref ref = ref(random.nextInt(5000));
            assertThat(Arrays.equals(copy.read(ref), model.get(ref))).isTrue();
            assertThat(Arrays.equals(backup.read(ref), model.get(ref))).isTrue();
            putInBoth(ref, model.compute(ref, (_, old) -> mutate(random, old)));
        }
        assertThat(new HashSet<>(copy.refs(Ref.prefix("T")))).isEqualTo(model.keySet());
        assertThat(copy.refs(Ref.prefix("U"))).isEmpty();
        for (int parts : new int[] {3, 128}) {
            List<Ref> inParts = new ArrayList<>();
            for (int part = 0; part < parts; part++) {
                inParts.addAll(copy.refs(Ref.prefix("T"), part, parts));
            }
            assertThat(inParts).isEqualTo(copy.refs(Ref.prefix("T")));
        }
        assertThat(copy.size()).isEqualTo(model.size());
        model.keySet().forEach(ref -> put(copy, ref, null));
        assertThat(copy.bytes()).isZero();
    }

    @Test
    void listsWhatHasChangedSinceAnyStampInAnyCopy() {
        Map<Ref, byte[]> model = new HashMap<>();
        for (int keys : new int[] {3, 10, 200, 5000}) {
            for (int round = 0; round < 30; round++) {
                long since = round == 0 ? 0 : copy.stamp();
                for (int i = random.nextInt(1 + random.nextInt(keys)); i >= 0; i--) {
                    Ref ref = Ref.of(i % 5 == 4 ? "U" : "T", "" + random.nextInt(keys));
                    putInBoth(ref, model.compute(ref, (_, old) -> mutate(random, old)));
                }
                List<Ref> expected = copy.refs(Ref.prefix("T")).stream()
                        .filter(ref -> copy.version(ref) > since)
                        .toList();
                List<Ref> listed = new ArrayList<>();
                for (long from = 0; from < Table.HASHES; ) {
                    from = (random.nextBoolean() ? copy : backup).changed(Ref.prefix("T"), since, from, 20, listed);
                    if (from < Table.HASHES && !listed.isEmpty() && random.nextInt(3) == 0) {
                        from = Table.place(listed.removeLast());
                    }
                }
                assertThat(listed).isEqualTo(expected);
            }
        }
    }

    @Test
    void fewChangesAmongManyEntriesTakeLittleEffort() {
        for (int key = 0; key < 100_000; key++) {
            put(copy, ref(key), new byte[] {1});
        }
        long since = copy.stamp();
        for (int key = 0; key < 100; key++) {
            put(copy, ref(key), new byte[] {2});
        }
        List<Ref> listed = new ArrayList<>();
        assertThat(copy.changed(Ref.prefix("T"), since, 0, 1_500, listed)).isEqualTo(Table.HASHES);
        assertThat(listed).hasSize(100);
    }

    private void write(Table table, Ref ref, byte[] value) {
        var _ = new ChangeMaker().write(table, 0, ++stamp, 0, 0, ref, value);
    }

    private static Cursor entry(Table table, Ref ref) {
        assertThat(table.cursor.seek(table, ref)).isTrue();
        return table.cursor;
    }

    private byte[] putInBoth(Ref ref, byte[] value) {
        byte[] change = put(copy, ref, value);
        backup.apply(change, 0, change.length);
        return change;
    }

    @Test
    void keysWithOneHashAndKeysOfAnyLengthStayApart() {
        Map<Integer, Ref> byHash = new HashMap<>();
        List<Ref> refs = new ArrayList<>(List.of(Ref.of("T", "x".repeat(4096)), Ref.of("T", "x".repeat(4000))));
        for (int key = 0; refs.size() < 10; key++) {
            Ref twin = byHash.put(Table.hash(ref(key).hash()), ref(key));
            if (twin != null) {
                refs.addAll(List.of(twin, ref(key)));
            }
        }
        Map<Ref, byte[]> model = new HashMap<>();
        for (int i = 0; i < 5000; i++) {
            Ref changed = refs.get(random.nextInt(refs.size()));
            putInBoth(changed, model.compute(changed, (_, old) -> mutate(random, old)));
            assertThat(refs).allMatch(ref -> Arrays.equals(backup.read(ref), model.get(ref)));
        }
    }

    @Test
    void aCellHasNoKeyThatDiffersInOneByte() {
        Pages pages = new Pages();
        Patterns patterns = pages.patterns;
        long place = pages.take();
        CellDraft draft = new CellDraft();
        Cell cell = new Cell();
        for (int typeLength = 1; typeLength < 26; typeLength++) {
            for (int keyLength = 0; keyLength < 26; keyLength++) {
                byte[] key =
                        Ref.of("T".repeat(typeLength), "k".repeat(keyLength)).bytes();
                Patterns.Pattern pattern = patterns.find(key, 0, key.length, key, 0, 0);
                draft.begin(0, pattern, key, 0, key.length);
                draft.pack(pattern, 1, 0, key, 0, 0);
                draft.copyTo(place);
                cell.view(place);
                for (int before : new int[] {0, 11}) {
                    byte[] other = splice(key, 0, 0, bytes(random, before));
                    assertThat(cell.hasKey(pattern, other, before, key.length)).isTrue();
                    assertThat(cell.hasKey(pattern, other, before, key.length - 1))
                            .isFalse();
                    for (int at = before; at < other.length; at++) {
                        other[at] ^= 1;
                        assertThat(cell.hasKey(pattern, other, before, key.length))
                                .isFalse();
                        other[at] ^= 1;
                    }
                }
            }
        }
        assertThat(pages.bytes()).isEqualTo(Pages.BYTES); // the cell lasts only as long as they do
    }

    @Test
    void memoryFollowsTheLiveDataAsValuesGrowAndCopiesGo() {
        for (int length = 20; length <= 200; length += 20) {
            for (int key = 0; key < 20_000; key++) {
                put(copy, ref(key), bytes(random, length));
            }
        }
        long taken = store.offHeapBytes();
        assertThat(taken).isBetween(copy.bytes(), (copy.bytes() + Long.BYTES * copy.size()) * 5 / 4);
        store.drop(0);
        for (int key = 0; key < 20_000; key++) {
            put(backup, ref(key), bytes(random, 200));
        }
        assertThat(store.offHeapBytes()).isEqualTo(taken);
    }

    @Test
    void valuesThatResembleOthersOfTheirClassComeBackWhole() {
        Map<Ref, byte[]> model = new HashMap<>();
        Map<Integer, byte[]> firsts = new HashMap<>();
        for (int i = 0; i < 100_000; i++) {
            // There are more classes than patterns, and keys and values on both sides of each limit.
            int type = random.nextInt(300);
            Ref ref = Ref.of("T".repeat(type % 140) + type, "k".repeat(random.nextInt(12)));
            byte[] first = firsts.computeIfAbsent(type, _ -> bytes(random, type % 10 == 0 ? 4090 - type % 140 : type));
            assertThat(Arrays.equals(backup.read(ref), model.get(ref))).isTrue();
            putInBoth(ref, model.compute(ref, (_, old) -> mutate(random, random.nextInt(4) == 0 ? first : old)));
        }
        Store.Staged staged = store.stage(1);
        Store.Scan scan = copy.scan();
        for (boolean more = true; more; ) {
            Out chunk = new Out();
            more = scan.next(chunk, 10_000);
            staged.install(chunk.array(), 0, chunk.size());
        }
        Store.Copy third = staged.commit(new byte[0]);
        model.forEach((ref, value) -> assertThat(third.read(ref)).isEqualTo(value));
        assertThat(new HashSet<>(third.refs(new byte[0]))).isEqualTo(model.keySet());
    }

    @Test
    void whatValuesHaveInCommonTakesNoMemoryButIsSpokenFor() {
        Pages pages = new Pages();
        Table table = new Table(pages);
        byte[] common = bytes(random, 400);
        for (int key = 0; key < 20_000; key++) {
            write(table, ref(key), splice(common, 200, 16, bytes(random, 16)));
        }
        long spokenFor = pages.bytesSpokenFor();
        assertThat(pages.bytes()).isLessThan(table.bytes() / 6);

        for (int key = 0; key < 20_000; key++) {
            int changed = random.nextInt(401);
            write(table, ref(key), splice(common, 0, changed, bytes(random, changed)));
        }
        assertThat(pages.bytesSpokenFor()).isBetween(table.bytes(), spokenFor * 21 / 20);

        for (int key = 0; key < 10_000; key++) {
            entry(table, ref(key)).remove();
        }
        assertThat(pages.bytesSpokenFor()).isBetween(table.bytes(), spokenFor * 11 / 20);
        table.clear();
        assertThat(pages.bytesSpokenFor()).isZero();
    }

    @Test
    void aLargeValueTakesAnyEditsAtTheCostOfTheEdits() {
        byte[] value = bytes(random, 1 << 20);
        Table table = new Table(new Pages());
        write(table, ref(0), value);
        put(copy, ref(0), value);
        for (int i = 0; value.length > 0; i++) {
            int at = random.nextInt(value.length);
            int removed = i > 300 ? value.length - at : random.nextInt(Math.min(value.length - at, 1 << (i % 15)) + 1);
            value = splice(value, at, removed, bytes(random, i > 300 ? 0 : random.nextInt(1 << (i % 15))));
            byte[] change = put(copy, ref(0), value);
            long allocated = Allocation.of(() -> Change.apply(table, change, 0, false));
            assertThat(allocated).isLessThan(i > 0 && i <= 300 ? 200_000 : 2 << 20);
            assertThat(Arrays.equals(entry(table, ref(0)).copyOfValue(), value)).isTrue();
        }
    }

    @Test
    void aLargeValueKeepsNoMoreAliveThanTheBudgetCounts() {
        Pages pages = new Pages();
        Table table = new Table(pages);
        byte[] value = bytes(random, 500_000);
        put(copy, ref(0), value);
        assertThat(table.cursor.seek(table, ref(0))).isFalse();
        table.cursor.create(
                copy.stamp(), Slice.of(ref(0).bytes()), Arrays.copyOf(value, 900_000), 0, value.length, true);
        assertThat(bytesKeptAlive(table)).isLessThan(pages.heapBytes());

        for (int at = 0; at < 450_000; at += 4_000) {
            value[at]++;
        }
        for (byte[] next : List.of(value, Arrays.copyOfRange(value, 350_000, 500_000))) {
            byte[] change = put(copy, ref(0), next);
            Change.apply(table, change, 0, false);
            assertThat(bytesKeptAlive(table)).isLessThan(pages.heapBytes());
        }
    }

    private static long bytesKeptAlive(Table table) {
        return entry(table, ref(0)).large().pieces().stream()
                .map(Slice::array)
                .distinct()
                .mapToInt(array -> array.length)
                .sum();
    }

    @Test
    void valuesThatShrinkStayInTheHeapWhileThereIsNoRoomOutsideIt() {
        Pages pages = new Pages();
        pages.limit(2 << 20);
        Table crowded = new Table(pages);
        Map<Ref, byte[]> model = new HashMap<>();
        List<UnaryOperator<byte[]>> edits = List.of(
                _ -> bytes(random, 5_000),
                old -> Arrays.copyOf(old, 3_500),
                old -> splice(old, 9, 1, bytes(random, 1)));
        for (UnaryOperator<byte[]> edit : edits) {
            for (int key = 0; key < 2_000; key++) {
                // The primary has room, so its last changes name cells by their hashes.
                byte[] change = put(copy, ref(key), model.compute(ref(key), (_, old) -> edit.apply(old)));
                Change.apply(crowded, change, 0, false);
            }
            assertThat(pages.bytesSpokenFor()).isLessThan(2 << 20);
            model.forEach((ref, value) ->
                    assertThat(entry(crowded, ref).copyOfValue()).isEqualTo(value));
        }
    }

    @Test
    void anEditAllocatesNothingButItsRecord() {
        Table primary = new Table(new Pages());
        Table other = new Table(new Pages());
        ChangeMaker maker = new ChangeMaker();
        Edits edits = new Edits();
        Ref ref = ref(0);
        byte[] value = bytes(random, 200);
        Change.apply(other, maker.put(primary, 0, 2, 0, 0, ref, value), 0, false);
        long allocated = Allocation.of(() -> {
            for (int i = 0; i < 100_000; i++) {
                edits.clear();
                edits.set(i % value.length, ++value[i % value.length], 1);
                Change.apply(other, maker.edit(primary, 0, 3 + i, 0, ref, edits), 0, false);
            }
        });
        assertThat(allocated / 100_000).isLessThan(60);
        assertThat(entry(other, ref).copyOfValue()).isEqualTo(value);
    }

    /** Values of every length around the words, the mask's words and the limit of a cell, in cells and in the heap. */
    @Test
    void editsAgreeWithAnArrayAndGiveTheirStampAsTheVersion() {
        Edits edits = new Edits();
        for (int near : new int[] {1, 55, 503, 1015, Cell.MAX_ENTRY - 20}) {
            for (int length = near; length < near + 20; length++) {
                byte[] value = length % 2 == 0 ? bytes(random, length) : new byte[length];
                putInBoth(ref(length), value);
                for (int round = 0; round < 300; round++) {
                    edits.clear();
                    for (int i = random.nextInt(8); i > 0; i--) {
                        int count = 1 + random.nextInt(Math.min(length, Long.BYTES));
                        edits.set(random.nextInt(length - count + 1), random.nextLong(), count);
                    }
                    edits.applyTo(value);
                    byte[] record = copy.edit(ref(length), edits, 0);
                    backup.apply(record, 0, record.length);
                    for (Store.Copy each : List.of(copy, backup)) {
                        assertThat(Arrays.mismatch(each.read(ref(length)), value))
                                .isEqualTo(-1);
                        assertThat(each.version(ref(length))).isEqualTo(copy.stamp());
                    }
                }
            }
        }
    }

    @Test
    void aSmallPatchLeavesOutItsKeyAndFitsNoOtherValue() {
        Ref ref = Ref.of("T", "x".repeat(100));
        byte[] value = bytes(random, 200);
        putInBoth(ref(0), value); // so that the next stamp is no old version
        putInBoth(ref, value);
        value[100]++;
        byte[] change = putInBoth(ref, value);

        assertThat(change).hasSize(Change.KEYLESS_REST + 3);
        Table table = new Table(new Pages());
        write(table, ref, value);
        assertThatThrownBy(() -> Change.apply(table, change, 0, false)).hasMessageContaining("another value");
        assertThat(entry(table, ref).copyOfValue()).isEqualTo(value);
    }

    @Test
    void smallEditsGiveSmallChanges() {
        byte[] small = bytes(random, 200);
        putInBoth(ref(0), small);
        assertChangeUnder(40, splice(splice(small, 10, 1, bytes(random, 1)), 100, 8, bytes(random, 8)));

        byte[] large = bytes(random, 10 << 20);
        putInBoth(ref(0), large);
        large[5_000_000]++;
        assertChangeUnder(50, large);
        large[3]++;
        large = splice(large, 7_000_000, 0, bytes(random, 100));
        assertChangeUnder(160, large);
        large = splice(splice(large, 9_000_000, 0, bytes(random, 33)), 1_000_000, 77, new byte[0]);
        assertChangeUnder(100, large);
    }

    @Test
    void aQueueOfNumbersThatMovesOnGivesASmallChange() {
        Out numbers = new Out();
        for (long i = 0; i <= 100_000; i++) {
            numbers.i64(i);
        }
        putInBoth(ref(0), Arrays.copyOfRange(numbers.array(), 0, 800_000));
        assertChangeUnder(100, Arrays.copyOfRange(numbers.array(), 8, 800_008));
    }

    private void assertChangeUnder(int limit, byte[] value) {
        assertThat(putInBoth(ref(0), value).length).isLessThan(Records.CHANGE + limit);
        assertThat(Arrays.equals(backup.read(ref(0)), value)).isTrue();
    }

    @Test
    void aCopyThatHasLoggedASmallChangeAgainstAnotherValueIsNeverRead() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        Rig rig = new Rig(disk);
        Store.Copy drifting = rig.store.create(0);
        byte[] value = bytes(random, 200);
        put(drifting, ref(0), value);
        value[0]++;
        byte[] change = put(drifting, ref(0), value);
        drifting.apply(restamped(change, 3), 0, change.length);
        rig.settle();

        assertThatIllegalArgumentException().isThrownBy(() -> drifting.read(ref(1)));
        assertThatIllegalArgumentException().isThrownBy(() -> drifting.scan().next(new Out(), 1000));
        Store restarted = new Rig(disk).store;
        assertThat(restarted.damage().shortened()).containsExactly(0);
        assertThat(restarted.copy(0).stamp()).isEqualTo(2);
        assertThat(restarted.copy(0).read(ref(0))).isEqualTo(value);
    }

    @Test
    void aBackupThatIsSeldomReadHasEveryChange() {
        Map<Ref, byte[]> model = new HashMap<>();
        for (int i = 0; i < 500; i++) {
            model.put(ref(i), bytes(random, 200));
            putInBoth(ref(i), model.get(ref(i)));
        }
        for (int i = 1; i <= 60_000; i++) {
            Ref ref = ref(random.nextInt(500));
            model.get(ref)[random.nextInt(200)]++;
            putInBoth(ref, model.get(ref));
            if (i % 20_000 == 0) {
                model.forEach((key, value) -> assertThat(backup.read(key)).isEqualTo(value));
            }
        }
    }

    @Test
    void aChangeAgainstAnotherValueIsRefused() {
        byte[] value = bytes(random, 5000);
        put(copy, ref(0), value);
        value[0]++;
        byte[] change = put(copy, ref(0), value);
        long appended = store.appended();
        assertThatIllegalArgumentException().isThrownBy(() -> copy.apply(restamped(change, 3), 0, change.length));
        assertThat(copy.stamp()).isEqualTo(2);
        assertThat(store.appended()).isEqualTo(appended);
    }

    @Test
    void editsThatDoNotFitChangeNothing() {
        for (int length : new int[] {200, Edits.MAX_BYTES - 1}) {
            put(copy, ref(0), bytes(random, length));
            Edits edits = new Edits();
            edits.set(0, random.nextLong(), Long.BYTES);
            edits.set(length, 1, 1);
            String before = Rig.describe(copy);
            for (Ref ref : List.of(ref(0), ref(1))) {
                assertThatIllegalArgumentException().isThrownBy(() -> copy.edit(ref, edits, 0));
            }
            assertThat(Rig.describe(copy)).isEqualTo(before);
        }
    }

    @Test
    void aRecordOfAnUnknownKindOrOutOfTurnIsRefused() {
        byte[] first = put(copy, ref(0), new byte[10]);
        byte[] second = put(copy, ref(1), new byte[10]);
        assertThatIllegalArgumentException().isThrownBy(() -> backup.apply(second, 0, second.length));
        for (int kind : new int[] {0, Change.OLDER + 1, 200}) {
            Records.setHeader(first, 0, first.length, kind, 0, 1, 0);
            assertThatIllegalArgumentException().isThrownBy(() -> backup.apply(first, 0, first.length));
        }
        assertThat(backup.stamp()).isZero();
    }

    @Test
    void aGarbledChangeIsAppliedOrRefusedAndHarmsNoNeighbour() {
        ChangeMaker maker = new ChangeMaker();
        Pages pages = new Pages();
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            Table primary = new Table(pages);
            Table other = new Table(pages);
            byte[] value = bytes(random, 1 + random.nextInt(100));
            for (int key = 0; key < 3; key++) {
                Change.apply(other, maker.put(primary, 0, 2 + key, 0, 0, ref(key), value), 0, false);
            }
            byte[] record = maker.write(primary, 0, 9, 0, 0, ref(1), mutate(random, value));
            int keyEnd = Change.KEYLESS_REST + record[Change.KEY_LENGTH];
            int length = random.nextBoolean() ? record.length : random.nextInt(Records.HEADER_BYTES, record.length);
            Records.setHeader(record, 0, length, Records.kind(record, 0), 0, 9, 0);
            if (keyEnd < record.length) {
                record[keyEnd + random.nextInt(record.length - keyEnd)] = (byte) random.nextInt();
            }
            try {
                Change.apply(other, record, 0, false);
            } catch (IllegalArgumentException malformed) {
                refused++;
                assertThat(entry(other, ref(1)).copyOfValue()).isEqualTo(value);
            }
            assertThat(entry(other, ref(0)).copyOfValue()).isEqualTo(value);
            assertThat(entry(other, ref(2)).copyOfValue()).isEqualTo(value);
            primary.clear();
            other.clear();
        }
        assertThat(refused).isBetween(2_000, 18_000);
        assertThat(pages.bytesSpokenFor()).isZero();
    }

    private static byte[] restamped(byte[] record, long stamp) {
        Records.setHeader(record, 0, record.length, Records.kind(record, 0), 0, stamp, 0);
        return record;
    }

    @Test
    void aCopyTakenUnderWritesEqualsItsSource() {
        for (int i = 0; i < 1000; i++) {
            put(copy, ref(i), bytes(random, i < 20 ? 30_000 : 100));
        }
        for (int i = 0; i < 300; i++) {
            Rig.keep(copy, random, 4000);
        }
        Store.Staged staged = store.stage(1);
        Store.Scan scan = copy.scan();
        for (boolean more = true; more; ) {
            Out chunk = new Out();
            more = scan.next(chunk, 1000);
            assertThat(chunk.size()).isLessThan(1050);
            staged.install(chunk.array(), 0, chunk.size());
            for (int i = 0; i < 10; i++) {
                Ref ref = ref(random.nextInt(i == 0 ? 20 : 4000));
                byte[] change = i > 6
                        ? Rig.changeGuests(copy, random, i == 7 ? 20 : 4000)
                        : put(copy, ref, mutate(random, copy.read(ref)));
                staged.apply(change, 0, change.length);
            }
        }
        assertThat(Rig.describe(staged.commit(new byte[0]))).isEqualTo(Rig.describe(copy));
    }

    @Test
    void aChunkThatOvertookAChangeIsRefused() {
        put(copy, ref(0), new byte[100]);
        Store.Staged staged = store.stage(1);
        Store.Scan scan = copy.scan();
        Out chunk = new Out();
        scan.next(chunk, 10);
        staged.install(chunk.array(), 0, chunk.size());
        put(copy, ref(1), new byte[1]);
        chunk.truncate(0);
        scan.next(chunk, 10);
        assertThatIllegalArgumentException().isThrownBy(() -> staged.install(chunk.array(), 0, chunk.size()));
    }
}
