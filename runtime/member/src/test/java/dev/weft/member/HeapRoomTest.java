package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapRoomTest {
    private static final long MB = 1 << 20;
    private static final long SECOND = 1_000_000_000L;

    /** It has once reached that size before its rest was over, and has since had a short cycle that left 50 MB. */
    private static HeapRoom afterTouching(long touched, long limit) {
        HeapRoom room = new HeapRoom(limit);
        room.collected(50 * MB, SECOND / 10, 1);
        assertThat(room.bytesLeft(touched, 4 * SECOND)).isNotPositive();
        room.collected(50 * MB, 0, 1);
        return room;
    }

    @Test
    void aHeapDoublesAndGrowsFurtherOnlyInARest() {
        HeapRoom room = new HeapRoom(8_000 * MB);
        room.collected(50 * MB, SECOND / 10, 1);
        assertThat(room.bytesLeft(50 * MB, 3 * SECOND)).isEqualTo(512 * MB);
        assertThat(room.bytesLeft(50 * MB, 4 * SECOND)).isEqualTo(50 * MB);
    }

    @Test
    void touchedMemoryIsFilledAgainButNotForLong() {
        HeapRoom room = afterTouching(300 * MB, 8_000 * MB);
        assertThat(room.bytesLeft(200 * MB, 11 * SECOND)).isEqualTo(100 * MB);
        assertThat(room.bytesLeft(200 * MB, 12 * SECOND)).isEqualTo(-100 * MB);
    }

    @Test
    void lateLooksDoNotMakeTheHeapCreepUp() {
        HeapRoom room = afterTouching(300 * MB, 8_000 * MB);
        for (int cycle = 0; cycle < 3; cycle++) {
            assertThat(room.bytesLeft(200 * MB, SECOND)).isEqualTo(100 * MB);
            assertThat(room.bytesLeft(310 * MB, 2 * SECOND)).isEqualTo(-10 * MB);
            room.collected(50 * MB, 0, 1);
        }
    }

    @Test
    void garbageIsNotLeftToFillOverHalfOfASmallHeap() {
        assertThat(afterTouching(300 * MB, 400 * MB).bytesLeft(200 * MB, SECOND))
                .isEqualTo(0);
    }
}
