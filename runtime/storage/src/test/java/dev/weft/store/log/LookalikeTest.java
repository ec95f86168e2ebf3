package dev.weft.store.log;

import static dev.weft.store.log.Rig.bytes;
import static dev.weft.store.log.Rig.put;
import static dev.weft.store.log.Rig.ref;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.Store;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that are laid out like the log's frames stay in recycled files, where a restart must not believe them. */
class LookalikeTest {
    private static final int OWN = new FolderOwner("c1", "n1").mark();

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true", "2, false", "3, true", "4, true", "9, true"})
    void aRestartPassesOverThem(int format, boolean own) throws IOException {
        Rig rig = new Rig(new MemoryDisk());
        rig.store.create(0);
        assertEveryRestartIsExact(rig, format, own ? OWN : OWN + 1);
    }

    /**
     * Each fixture is what that format left after many rounds of {@link #writeLookalikes}, and then "first" under key 1
     * and "second" under key 2. Format 1's own recovery refused its folder.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aStoredFolderOpensDespiteThemAndIsSafeFromThenOn(int format) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (var files = Files.list(Path.of("src/test/resources/store-format-" + format))) {
            for (Path file : files.toList()) {
                disk.put(file.getFileName().toString(), Files.readAllBytes(file));
            }
        }
        Rig rig = new Rig(disk);
        assertThat(rig.store.damage()).isNull();
        assertThat(rig.store.copy(0).read(ref(1))).asString().isEqualTo("first");
        assertThat(rig.store.copy(0).read(ref(2))).asString().isEqualTo("second");
        assertThat(disk.read("identity")).asString().startsWith("weft-store 4\n");
        assertEveryRestartIsExact(rig, 1, OWN);
    }

    private void assertEveryRestartIsExact(Rig rig, int format, int owner) throws IOException {
        for (int round = 0; round < 100; round++) {
            writeLookalikes(rig, format, owner, random);
            MemoryDisk disk = rig.disk.copy();
            if (round % 2 == 1) {
                disk.delete("identity");
            }
            Store reopened = new Rig(disk).store;
            assertThat(reopened.damage()).isNull();
            assertThat(Rig.describe(reopened.copy(0))).isEqualTo(Rig.describe(rig.store.copy(0)));
        }
    }

    /** Stores frames that drop shard 0, for each of the next files and at every alignment, and then other values. */
    static void writeLookalikes(Rig rig, int format, int owner, Random random) throws IOException {
        long[] files = Segment.list(rig.disk);
        long newest = files.length == 0 ? 0 : files[files.length - 1];
        Out value = new Out();
        for (int i = 0; i < 24; i++) {
            Out body = format == 1 ? new Out() : new Out().i64(0);
            RecordType.DROP.writeHead(body, 0, 0);
            int checksum = Bytes.checksum(body.array(), 0, body.size());
            Slice header = new LogFrame(newest + 2 + i / 8, format, owner, 0, 0, body.size(), checksum).header();
            value.raw(header.array(), 0, header.length())
                    .raw(body.array(), 0, body.size())
                    .u8(0);
        }
        for (byte[] next : List.of(value.toBytes(), bytes(random, random.nextInt(900)))) {
            put(rig.store.copy(0), ref(0), null);
            put(rig.store.copy(0), ref(0), next);
            rig.settle();
        }
    }
}
