package dev.weft.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class VarintTest {
    @Test
    void everyWidthIsReadBackAndRefusedIfCutShort() {
        for (int bit = 0; bit < Long.SIZE; bit++) {
            for (long value : new long[] {(1L << bit) - 1, 1L << bit}) {
                byte[] bytes = new Out(0).varint(value).toBytes();
                assertThat(bytes).hasSize(Math.max(1, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value), 7)));
                In in = new In(bytes);
                assertThat(in.varint()).isEqualTo(value);
                assertThat(in.remaining()).isZero();
                assertThatThrownBy(() -> new In(bytes, 0, bytes.length - 1).varint())
                        .hasMessageContaining("bytes wanted");
            }
        }
    }

    @Test
    void oneOfElevenBytesIsRefused() {
        byte[] bytes = new byte[11];
        Arrays.fill(bytes, 0, 10, (byte) 0x80);
        assertThatThrownBy(() -> new In(bytes).varint()).hasMessageContaining("over ten bytes");
    }
}
