package dev.weft.tests;

import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Test;

/** Kills and restarts under the check's workload. */
@Timed
class KillsUnderLoadTest {
    @Test
    void killsAndRestarts() throws InterruptedException {
        UnderLoad.survives("kill,restart", 8, "", "P6", "P7");
    }
}
