package dev.weft.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LargeArraysTest {
    @Test
    void anAllocationThatHasLostItsRoomToOthersIsMadeAgain() {
        AtomicInteger tries = new AtomicInteger();
        byte[] made = LargeArrays.make(() -> {
            if (tries.incrementAndGet() == 1) {
                throw new OutOfMemoryError("Java heap space");
            }
            return new byte[7];
        });
        assertThat(made).hasSize(7);
    }

    @Test
    void oneThatCanNeverSucceedStillFails() {
        assertThatThrownBy(() -> LargeArrays.bytes(Integer.MAX_VALUE)).isInstanceOf(OutOfMemoryError.class);
    }
}
