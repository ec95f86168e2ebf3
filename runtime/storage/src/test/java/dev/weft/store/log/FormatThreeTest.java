package dev.weft.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.table.Change;
import dev.weft.store.table.Table;
import dev.weft.wire.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Release 0.6.0 wrote the fixture, and printed the summaries below. Shard 0 has a snapshot, every kind of change, two openings, and 36
 * guests of its own that it has not applied. Shard 1 is a staged copy of it, taken under writes.
 */
class FormatThreeTest {
    private static final String AS_WRITTEN = "10 -780035486";
    private static final String WITH_ITS_GUESTS = "9 -516651186";

    private final Rig rig = new Rig(fixture());
    private final Store.Copy copy = rig.store.copy(0);

    FormatThreeTest() throws IOException {}

    private static MemoryDisk fixture() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (var files = Files.list(Path.of("src/test/resources/store-format-3"))) {
            for (Path file : files.toList()) {
                disk.put(file.getFileName().toString(), Files.readAllBytes(file));
            }
        }
        return disk;
    }

    private static String summary(Store.Copy copy) {
        Map<String, Integer> values = new TreeMap<>();
        copy.refs(new byte[0]).forEach(ref -> values.put(ref.key(), Arrays.hashCode(copy.read(ref))));
        return values.size() + " " + values.hashCode();
    }

    @Test
    void itOpensWholeWithOneVersionForAll() {
        assertThat(rig.store.damage()).isNull();
        assertThat(copy.stamp()).isEqualTo(Stamp.of(3, 11));
        assertThat(copy.guests().mark()).isEqualTo(Stamp.of(3, 0));
        assertThat(copy.guests().of(0)).hasSize(36);
        assertThat(summary(copy)).isEqualTo(AS_WRITTEN);
        assertThat(summary(rig.store.copy(1))).isEqualTo(AS_WRITTEN);
        assertThat(rig.store.copy(1).guests().of(0)).hasSize(20);
        assertThat(copy.refs(new byte[0])).allMatch(ref -> copy.version(ref) == Table.OLD_VERSION);
    }

    @Test
    void itsGuestsAreReplayedHereAndOnANewCopyAndBothGoOnThroughRestarts() throws IOException {
        Store.Staged staged = new Rig(new MemoryDisk()).store.stage(0);
        Store.Scan scan = copy.scan();
        for (boolean more = true; more; ) {
            Out chunk = new Out();
            more = scan.next(chunk, 1000);
            staged.install(chunk.array(), 0, chunk.size());
        }
        Store.Copy backup = staged.commit(new byte[0]);
        byte[] start = Change.start(0, Stamp.of(4, 0));
        copy.apply(start, 0, start.length);
        backup.apply(start, 0, start.length);
        copy.sendTo((run, length, _, _) -> backup.apply(run, 0, length));

        copy.open((own, applies) -> assertThat(own).allMatch(applies));
        assertThat(summary(copy)).isEqualTo(WITH_ITS_GUESTS);

        Random random = new Random(1);
        Edits edits = new Edits();
        for (int round = 0; round < 100; round++) {
            for (Ref ref : copy.refs(new byte[0])) {
                edits.clear();
                edits.set(random.nextInt(10), random.nextLong(), Long.BYTES);
                var _ = ref.key().hashCode() % 2 == 0
                        ? copy.edit(ref, edits, 0)
                        : copy.write(ref, Arrays.copyOf(copy.read(ref), copy.read(ref).length + 1), 0, 0);
            }
            rig.settle();
            Store restarted = new Rig(rig.disk.copy()).store;
            assertThat(restarted.damage()).isNull();
            assertThat(Rig.describe(restarted.copy(0))).isEqualTo(Rig.describe(copy));
            assertThat(Rig.describe(backup)).isEqualTo(Rig.describe(copy));
            assertThat(summary(restarted.copy(1))).isEqualTo(AS_WRITTEN);
        }
    }
}
