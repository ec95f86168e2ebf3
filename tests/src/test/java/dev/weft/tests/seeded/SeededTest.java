package dev.weft.tests.seeded;

import dev.weft.tests.harness.OnCluster;
import org.junit.jupiter.api.Test;

/** A short run of the seeded cases. */
@OnCluster
class SeededTest {
    @Test
    void noAcknowledgedWriteIsMissingAndEveryStateIsOneThatTheRuleAllows() throws Exception {
        Batches.run(0, 1_000, false);
        Batches.run(1_000, 1_000, true);
    }
}
