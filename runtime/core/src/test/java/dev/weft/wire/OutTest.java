package dev.weft.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutTest {
    @Test
    void theBytesAfterALargeValueDoNotDoubleTheBuffer() {
        Out out = new Out().bytes(new byte[1 << 20]).string("what follows");

        assertThat(out.array().length).isBetween(out.size(), out.size() / 10 * 11);
    }
}
