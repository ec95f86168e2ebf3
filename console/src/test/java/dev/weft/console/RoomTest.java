package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class RoomTest {
    @Test
    void aPlaceWhoseThreadNeverBeganIsFreedOnceAndRunsNothing() {
        Room room = new Room(1, 0);
        Room.Place place = room.take(10);
        assertThat(room.take(10)).isNull();
        place.giveUpIfUnused();
        place.use(() -> fail("it was given up"));
        assertThat(room.take(10)).isNotNull();
        assertThat(room.take(10)).isNull();
    }

    @Test
    void largeRequestsShareTheBytesUntilTheirCallsEnd() {
        Room room = new Room(10, 5_000);
        Room.Place place = room.take(6_000);
        place.use(() -> {
            place.giveUpIfUnused();
            assertThat(room.take(6_000)).isNull();
            assertThat(room.take(1_000)).isNotNull();
        });
        assertThat(room.take(6_000)).isNotNull();
    }
}
