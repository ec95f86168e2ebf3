package dev.weft.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Records;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GuestBlocksTest {
    private static final int SHARD = 3;
    private static final int BLOCKS_A_ROUND = 500;

    private final Pages pages = new Pages();
    private final GuestBlocks guests = new GuestBlocks(pages);
    private long stamp;

    @Test
    void aSteadyLoadUsesItsPagesAgain() {
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int round = 0; round < 50; round++) {
            round();
            long first = Math.max(0, stamp - BLOCKS_A_ROUND * 2) + 1;
            Out expected = new Out();
            for (long kept = first; kept <= stamp; kept++) {
                expected.raw(record(kept), 0, record(kept).length);
            }
            assertThat(Arrays.equals(guests.toSet(), expected.toBytes())).isTrue();
            guests.forEach(Long.MAX_VALUE, record -> arrays.add(record.array()));
        }
        assertThat(arrays.size()).isLessThan(60);
        guests.clear();
        assertThat(pages.guestBytes()).isZero();
    }

    @Test
    void anImageOutlivesItsBlocks() {
        round();
        checkThatTheyStay(guests.image());
    }

    @Test
    void aShardsOwnGuestsOutliveTheirBlocks() {
        round();
        checkThatTheyStay(guests.of(SHARD).values().stream()
                .map(GuestBlocks.Guest::record)
                .toList());
    }

    private void checkThatTheyStay(List<Slice> slices) {
        byte[] before = joined(slices);
        for (int round = 0; round < 10; round++) {
            round();
        }
        assertThat(Arrays.equals(joined(slices), before)).isTrue();
    }

    /** Adds blocks, and drops all but those of this round and the last. */
    private void round() {
        for (int i = 0; i < BLOCKS_A_ROUND; i++) {
            byte[] record = record(++stamp);
            guests.add(stamp, 1, record, 0, record.length);
        }
        guests.trim(stamp - BLOCKS_A_ROUND * 2);
    }

    private static byte[] record(long stamp) {
        byte[] change = new byte[300];
        Arrays.fill(change, (byte) stamp);
        return Records.encode(Change.PUT, SHARD, stamp, 0, 1, Out.holding(change), 0);
    }

    private static byte[] joined(List<Slice> slices) {
        Out all = new Out();
        slices.forEach(slice -> all.raw(slice.array(), slice.offset(), slice.length()));
        return all.toBytes();
    }
}
