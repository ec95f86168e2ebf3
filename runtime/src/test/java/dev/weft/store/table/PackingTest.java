package dev.weft.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackingTest {
    @Test
    void anyEntryComesBackAndGrowsOnlyByItsHeader() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] entry = new byte[random.nextInt(round % 10 == 0 ? 4095 : 40)];
            double filled = random.nextDouble(1.2);
            for (int i = 0; i < entry.length; i++) {
                entry[i] = (byte) (random.nextDouble() < filled ? random.nextInt(1, 256) : 0);
            }
            Out cell = new Out(0);
            Out dirty = new Out(0).raw(entry, 0, entry.length).i64(-1);
            dirty.truncate(entry.length);
            Packing.pack(dirty, cell);
            assertThat(cell.size()).isLessThanOrEqualTo(Packing.HEADER + entry.length);

            // A cell may end with its entry, or go on with what an earlier one left.
            Out back = new Out(0).u8(7);
            Packing.unpack(round % 2 == 0 ? Out.holding(cell.toBytes()) : cell.i64(-1), back);
            assertThat(back.array()[0]).isEqualTo((byte) 7);
            assertThat(Arrays.copyOfRange(back.array(), 1, back.size())).isEqualTo(entry);
        }
    }

    @Test
    void smallNumbersTakeLittleRoomAtAnyOffset() {
        for (int offset = 0; offset < Long.BYTES; offset++) {
            Out entry = new Out().raw(new byte[offset], 0, offset);
            for (int i = 1; i <= 100; i++) {
                entry.i64(i);
            }
            Out cell = new Out();
            Packing.pack(entry, cell);
            assertThat(cell.size()).isLessThan(entry.size() / 3);
        }
    }
}
