package dev.weft.tests;

import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Test;

/** Lost machines under the check's workload. */
@Timed
class PowerCutsUnderLoadTest {
    @Test
    void lossOfAMachineOfTheMajorityAndOfAllPower() throws InterruptedException {
        UnderLoad.survives("machine,majority,power-cut", 3, "--victims leader", "P6", "P7", "P9");
    }
}
