package dev.weft.store.log;

import static dev.weft.store.log.Rig.bytes;
import static dev.weft.store.log.Rig.ref;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.table.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Release 0.7.0 wrote the fixture by {@link #write}, and printed the summaries below from its memory. */
class FormatFourTest {
    private static final Path FIXTURE = Path.of("src/test/resources/store-format-4");
    private static final int KEYS = 30;

    private static final String AS_WRITTEN = "26 1891783264";
    private static final String WITH_ITS_GUESTS = "28 1662939185";

    @Test
    void itOpensWithItsVersionsColdValuesAndGuests() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (var files = Files.list(FIXTURE)) {
            for (Path file : files.toList()) {
                disk.put(file.getFileName().toString(), Files.readAllBytes(file));
            }
        }
        Store store = new Rig(disk).store;
        assertThat(store.damage()).isNull();
        assertThat(store.coldUse().values()).isPositive();
        assertThat(summary(store.copy(0))).isEqualTo(AS_WRITTEN);
        replayGuests(store.copy(0));
        assertThat(summary(store.copy(0))).isEqualTo(WITH_ITS_GUESTS);
    }

    /** Leaves snapshots, every kind of change to warm and to cold values, and guests that have not been applied. */
    @Test
    @EnabledIfSystemProperty(named = "weft.release", matches = ".+")
    void write() throws IOException {
        Random random = new Random(1);
        Rig rig = new Rig(new MemoryDisk());
        rig.store.keepWarmAtMost(1_000);
        Store.Copy copy = rig.store.create(0);
        for (int round = 0; round < 400; round++) {
            change(copy, ref(random.nextInt(KEYS)), random);
            Rig.changeGuests(copy, random, KEYS);
            rig.settle(round < 380 ? 3 : 0);
        }
        for (int guests = 0; guests < 10; guests++) {
            Rig.keep(copy, random, KEYS);
        }
        rig.commitOnce();
        assertThat(rig.store.awaitsDisk()).isFalse();
        Files.createDirectory(FIXTURE);
        for (String name : rig.disk.list()) {
            byte[] bytes = new byte[(int) rig.disk.size(name)];
            rig.disk.read(name, 0, bytes, 0, bytes.length);
            Files.write(FIXTURE.resolve(name), bytes);
        }
        System.out.println("as written: " + summary(copy));
        replayGuests(copy);
        System.out.println("with its guests: " + summary(copy));
    }

    private static void change(Store.Copy copy, Ref ref, Random random) {
        byte[] old = copy.read(ref);
        switch (old == null || old.length < 10 ? 0 : random.nextInt(6)) {
            case 0 -> Rig.put(copy, ref, bytes(random, random.nextInt(20) == 0 ? 5_000 : 10 + random.nextInt(200)));
            case 1 -> Rig.put(copy, ref, null);
            case 2, 3 -> {
                Edits edits = new Edits();
                edits.set(random.nextInt(10), random.nextInt(), 1);
                var _ = copy.edit(ref, edits, 0);
            }
            default -> {
                var _ = copy.patch(ref, Rig.patch(old, Arrays.copyOf(old, old.length + 3)), 0);
            }
        }
    }

    private static void replayGuests(Store.Copy copy) {
        byte[] start = Change.start(0, Stamp.of(Stamp.term(copy.stamp()) + 1, 0));
        copy.apply(start, 0, start.length);
        copy.open((own, applies) ->
                assertThat(own).hasSizeGreaterThanOrEqualTo(10).allMatch(applies));
    }

    private static String summary(Store.Copy copy) {
        return copy.size() + " " + Rig.describe(copy).hashCode();
    }
}
