package dev.weft.thread;

import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.LoneNode.Counter;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    /** As in {@code for (Item item : items) synchronized (item) { item.count++; }}, which reads the field only once. */
    @Test
    void eachReleaseOfAPrivateLockSavesChangesMadeThroughALocalVariable() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.method = frame -> {
                frame.reach(1);
                for (byte value = 1; value <= 2; value++) {
                    ((Counter) frame.body()).value = value;
                    node.threads.checkpoint();
                }
                return node.written();
            };

            assertThat(ended(node.call()).value()).isEqualTo((byte) 2);
        }
    }
}
