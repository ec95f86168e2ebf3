package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import org.junit.jupiter.api.Test;

class FootprintTest {
    private static final Ref DOCK = Ref.of("Dock", "1");
    private static final Ref SHIP = Ref.of("Ship", "1");

    /** A frame on member 1, then the dock on 2, the ship on 3, and the dock again. */
    private static Footprint chain() {
        Footprint footprint = new Footprint(0);
        footprint.push(1, 0);
        footprint.push(2, DOCK.hash());
        footprint.push(3, SHIP.hash());
        footprint.push(2, DOCK.hash());
        return footprint;
    }

    @Test
    void aMonitorIsHeldUntilItsLastEntryIsPopped() {
        Footprint footprint = chain();
        assertThat(footprint.holdsTwice(DOCK)).isTrue();
        assertThat(footprint.holdsTwice(SHIP)).isFalse();
        assertThat(footprint.monitors()).containsExactly(DOCK.hash(), SHIP.hash());

        footprint.pop(DOCK);
        assertThat(footprint.holdsTwice(DOCK)).isFalse();
        assertThat(footprint.holder(DOCK)).isEqualTo(2);

        footprint.pop(DOCK);
        footprint.pop(DOCK);
        assertThat(footprint.holder(DOCK)).isZero();
        assertThat(footprint.holder(SHIP)).isEqualTo(3);
        assertThat(footprint.size()).isEqualTo(2);
    }

    @Test
    void aMemberKeepsThePrefixThatHasAllItsEntries() {
        Footprint footprint = chain();
        assertThat(List.of(1L, 2L, 3L, 4L)).map(footprint::through).containsExactly(1, 4, 3, 0);

        footprint.truncate(footprint.through(3));
        footprint.truncate(9);
        assertThat(footprint.size()).isEqualTo(3);
        assertThat(footprint.holdsTwice(DOCK)).isFalse();
    }

    @Test
    void survivesTheWire() {
        Footprint sent = chain();
        Out out = new Out();
        sent.write(out);

        Footprint received = Footprint.read(new In(out.toBytes()));

        assertThat(received.size()).isEqualTo(sent.size());
        for (int i = 0; i < sent.size(); i++) {
            assertThat(received.member(i)).isEqualTo(sent.member(i));
            assertThat(received.monitor(i)).isEqualTo(sent.monitor(i));
        }
    }
}
