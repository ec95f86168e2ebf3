package dev.weft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.Change;
import dev.weft.store.table.ChangeMaker;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableBuilder;
import dev.weft.store.table.TableScan;
import dev.weft.store.table.TableTest;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A small patch names its key by a hash. Here every key shares its hash with another, and often its value too. */
class CollidingKeysTest {
    private static final int STEPS = 60;

    /** Keys 2n and 2n + 1 collide. */
    private static final List<Ref> KEYS = new ArrayList<>();

    static {
        Map<Integer, Ref> seen = new HashMap<>();
        for (int i = 0; KEYS.size() < 6; i++) {
            Ref key = Ref.of("T", "key-" + i);
            Ref twin = seen.put(Table.hash(key.hash()), key);
            KEYS.addAll(twin == null ? List.of() : List.of(twin, key));
        }
    }

    private final Pages pages = new Pages();
    private final Table primary = new Table(pages);
    private final ChangeMaker maker = new ChangeMaker();
    private final Map<Ref, Long> previous = new HashMap<>();
    private byte[] record;
    private final Random random = new Random(1);
    private long stamp = Stamp.of(1, 0);

    private static byte[] read(Table table, Ref key) {
        return table.cursor.seek(table, key) ? table.cursor.copyOfValue() : null;
    }

    private Ref writeAny() {
        int number = random.nextInt(KEYS.size());
        Ref key = KEYS.get(number);
        record = maker.write(
                primary,
                0,
                ++stamp,
                previous.getOrDefault(key, 0L),
                0,
                key,
                switch (random.nextInt(8)) {
                    case 0 -> null;
                    case 1 -> read(primary, KEYS.get(number ^ 1));
                    default -> TableTest.mutate(random, read(primary, key));
                });
        return key;
    }

    private void applyTo(Table table) {
        Change.apply(table, record, 0, false);
    }

    @Test
    void aCopyThatIsTakenDuringTheWritesEndsUpTheSame() {
        for (int run = 0; run < 500; run++) {
            TableBuilder copy = new TableBuilder(pages, 0);
            TableScan scan = new TableScan(primary, () -> stamp);
            for (int step = 0; step < STEPS || !copy.complete(); step++) {
                if (!copy.complete() && random.nextInt(3) == 0) {
                    Out chunk = new Out();
                    var _ = scan.next(chunk, 100);
                    copy.install(Slice.of(chunk));
                }
                var _ = writeAny();
                copy.apply(Slice.of(record), false);
            }
            KEYS.forEach(key -> assertThat(read(copy.table, key)).isEqualTo(read(primary, key)));
            copy.table.clear();
        }
    }

    /** A key's twin may be deleted in the lost records, so that a patch which was made for a lone entry meets two. */
    @Test
    void aRescueOfOneKeysRecordsDoesNotDependOnItsTwins() {
        for (int run = 0; run < 2000; run++) {
            primary.clear();
            stamp = Stamp.of(1, 0);
            long cut = stamp + STEPS / 2;
            Table successor = new Table(pages);
            Table backup = new Table(pages);
            Map<Ref, byte[]> expected = new HashMap<>();
            previous.clear();
            Set<Ref> lost = new HashSet<>();
            Out rescued = new Out();
            for (int step = 0; step < STEPS; step++) {
                Ref key = writeAny();
                if (stamp <= cut) {
                    applyTo(successor);
                    applyTo(backup);
                } else if (lost.contains(key) || random.nextInt(4) == 0) {
                    lost.add(key);
                    continue;
                } else {

                    rescued.raw(record, 0, record.length);
                }
                previous.put(key, stamp);
                expected.put(key, read(primary, key));
            }

            stamp = Stamp.of(2, 1);
            for (Table table : List.of(successor, backup)) {
                table.guests.add(stamp, 0, rescued.array(), 0, rescued.size());
            }
            Cuts cuts = new Cuts(Bytes.NONE, 0);
            cuts.add(cut);
            record = Change.open(successor, 0, ++stamp, new Opening(0, 0, cuts));
            applyTo(backup);
            for (Table table : List.of(successor, backup)) {
                KEYS.forEach(key -> assertThat(read(table, key)).isEqualTo(expected.get(key)));
                table.clear();
            }
        }
    }
}
