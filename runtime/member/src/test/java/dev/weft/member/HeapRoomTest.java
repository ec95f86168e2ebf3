package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapRoomTest {
    private static final long MB = 1 << 20;
    private static final long SECOND = 1_000_000_000L;

    /** It has once had that much beyond its live data, and has since had a short cycle that left 50 MB. */
    private static HeapRoom afterTouching(long touched, long limit) {
        HeapRoom room = new HeapRoom(limit);
        room.collected(touched, 50 * MB, 0, 1);
        return room;
    }

    @Test
    void aHeapDoublesAndGrowsFurtherOnlyInARest() {
        HeapRoom room = new HeapRoom(1_600 * MB);
        room.collected(0, 50 * MB, SECOND / 10, 1);
        assertThat(room.bytesLeft(50 * MB, 3 * SECOND)).isEqualTo(200 * MB);
        assertThat(room.bytesLeft(50 * MB, 4 * SECOND)).isEqualTo(50 * MB);
    }

    @Test
    void mostOfTheTouchedMemoryIsFilledAgainButNotForLong() {
        HeapRoom room = afterTouching(200 * MB, 8_000 * MB);
        assertThat(room.bytesLeft(150 * MB, 11 * SECOND)).isEqualTo(60 * MB);
        assertThat(room.bytesLeft(150 * MB, 12 * SECOND)).isNegative();
    }

    @Test
    void garbageIsNotLeftToFillOverHalfOfASmallHeap() {
        assertThat(afterTouching(300 * MB, 300 * MB).bytesLeft(150 * MB, SECOND))
                .isEqualTo(0);
    }

    /** Each cycle takes 100 to 125 ms, after a wait of up to an eighth of the growth. */
    @ParameterizedTest
    @CsvSource({"20, 50", "50, 50", "100, 50", "100, 1000"})
    void underASteadyLoadOnlyTheFirstCyclesTouchFreshMemory(long megabytesASecond, long liveMegabytes) {
        long live = liveMegabytes * MB;
        Random random = new Random(1);
        HeapRoom room = new HeapRoom(8_000 * MB);
        room.collected(0, live, SECOND / 8, 1);
        List<Long> sizes = new ArrayList<>();
        for (int cycle = 0; cycle < 100; cycle++) {
            long grown = 0;
            for (long since = 0; room.bytesLeft(live + grown, since) > 0; since += SECOND / 20) {
                grown += megabytesASecond * MB / 20;
            }
            long cycleNanos = random.nextLong(SECOND / 10, SECOND / 8);
            sizes.add(live + grown + random.nextLong(grown / 8) + megabytesASecond * MB * cycleNanos / SECOND);
            room.collected(sizes.getLast(), live, cycleNanos, random.nextDouble(0.9, 1));
        }
        assertThat(Collections.max(sizes.subList(3, 100))).isLessThan(Collections.max(sizes.subList(0, 3)));
    }
}
