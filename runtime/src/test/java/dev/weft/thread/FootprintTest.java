package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.security.MessageDigest;
import java.util.List;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;

class FootprintTest {
    private static final long DOCK = 0x1234_5678_9ABC_DEF1L;
    private static final long SHIP = -7;

    /** A frame on member 1, then the dock on 2, the ship on 3, and the dock again. */
    private static Footprint chain() {
        Footprint footprint = new Footprint(0);
        footprint.push(1, 0);
        footprint.push(2, DOCK);
        footprint.push(3, SHIP);
        footprint.push(2, DOCK);
        return footprint;
    }

    @Test
    void aMonitorIsHeldUntilItsLastEntryIsPopped() {
        Footprint footprint = chain();
        assertThat(footprint.holdsTwice(DOCK)).isTrue();
        assertThat(footprint.holdsTwice(SHIP)).isFalse();
        assertThat(footprint.monitors()).containsExactly(DOCK, SHIP);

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
    void aMemberKeepsThePrefixThatHasAllItsHolds() {
        Footprint footprint = chain();
        assertThat(List.of(1L, 2L, 3L, 4L)).map(footprint::names).containsExactly(true, true, true, false);

        footprint.leave(3, 0);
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

    @Test
    void monitorsAreNamedBySipHashUnderTheSecret() throws Exception {
        byte[] secret = {1, 2, 3};
        KeyParameter key = new KeyParameter(MessageDigest.getInstance("SHA-256").digest(secret), 0, 16);
        for (int length = 0; length < 40; length++) {
            Ref ref = Ref.of("Dock", "é".repeat(length / 2) + "x".repeat(length % 2));
            SipHash reference = new SipHash(1, 3);
            reference.init(key);
            reference.update(ref.bytes(), 0, ref.bytes().length);

            assertThat(new MonitorNames(secret).of(ref)).isEqualTo(reference.doFinal() | 1);
        }
    }

    /** The thread may leave the ship without a word to member 2, which would then blame the eviction of member 3. */
    @Test
    void aMemberRemembersNothingThatLiesBetweenItsHoldAndAReentry() {
        Footprint footprint = chain();
        footprint.leave(2, 0);

        assertThat(footprint.holder(DOCK)).isEqualTo(2);
        assertThat(footprint.names(3)).isFalse();
    }
}
