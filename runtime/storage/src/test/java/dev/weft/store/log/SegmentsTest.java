package dev.weft.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.Store;
import dev.weft.store.disk.MemoryDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SegmentsTest {
    private static final int FILE_BYTES = 4 << 20;

    private final Rig rig = new Rig(new MemoryDisk(), new LogStore.Sizes(FILE_BYTES, FILE_BYTES, 128 << 10, 8 << 20));

    /** Sixteen files become free at once. */
    SegmentsTest() throws IOException {
        fill(rig.store.create(0), 16);
        rig.store.drop(0);
    }

    private void fill(Store.Copy copy, int files) {
        for (int key = 0; key < files; key++) {
            Rig.put(copy, Rig.ref(key), new byte[FILE_BYTES * 3 / 4]);
            rig.settle();
        }
    }

    @Test
    void filesThatAreFreedTogetherAreDeletedOneAtATime() {
        long before = rig.disk.bytes();
        rig.settle();
        assertThat(before - rig.disk.bytes()).isEqualTo(FILE_BYTES);

        for (int tenths = 0; tenths < 16; tenths++) {
            rig.stall(100_000_000);
            rig.settle();
        }
        assertThat(rig.disk.bytes() / FILE_BYTES)
                .as("the present file and the spares")
                .isEqualTo(5);
    }
}
