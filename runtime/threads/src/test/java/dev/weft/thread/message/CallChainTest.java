package dev.weft.thread.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.thread.base.MonitorNames;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.security.MessageDigest;
import java.util.List;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;

class CallChainTest {
    private static final long DOCK = 0x1234_5678_9ABC_DEF1L;
    private static final long SHIP = -7;

    /** A frame on member 1, then the dock on 2, the ship on 3, and the dock again. */
    private static CallChain chain() {
        CallChain callChain = new CallChain(0);
        callChain.push(1, 0);
        callChain.push(2, DOCK);
        callChain.push(3, SHIP);
        callChain.push(2, DOCK);
        return callChain;
    }

    @Test
    void aMonitorIsHeldUntilItsLastEntryIsPopped() {
        CallChain callChain = chain();
        assertThat(callChain.holdsTwice(DOCK)).isTrue();
        assertThat(callChain.holdsTwice(SHIP)).isFalse();
        assertThat(callChain.monitors()).containsExactly(DOCK, SHIP);

        callChain.pop(DOCK);
        assertThat(callChain.holdsTwice(DOCK)).isFalse();
        assertThat(callChain.holder(DOCK)).isEqualTo(2);

        callChain.pop(DOCK);
        callChain.pop(DOCK);
        assertThat(callChain.holder(DOCK)).isZero();
        assertThat(callChain.holder(SHIP)).isEqualTo(3);
        assertThat(callChain.size()).isEqualTo(2);
    }

    @Test
    void aMemberKeepsThePrefixThatHasAllItsHolds() {
        CallChain callChain = chain();
        assertThat(List.of(1L, 2L, 3L, 4L)).map(callChain::names).containsExactly(true, true, true, false);

        callChain.leave(3, 0);
        callChain.truncate(9);
        assertThat(callChain.size()).isEqualTo(3);
        assertThat(callChain.holdsTwice(DOCK)).isFalse();
    }

    @Test
    void survivesTheWire() {
        CallChain sent = chain();
        Out out = new Out();
        sent.write(out);

        CallChain received = CallChain.read(new In(out.toBytes()));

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
        CallChain callChain = chain();
        callChain.leave(2, 0);

        assertThat(callChain.holder(DOCK)).isEqualTo(2);
        assertThat(callChain.names(3)).isFalse();
    }
}
