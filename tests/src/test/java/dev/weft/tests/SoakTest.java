package dev.weft.tests;

import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Half an hour of every fault at a real load. It needs about eight cores to itself. */
@Tag("long")
@Tag("root")
@Timed
class SoakTest {
    @Test
    void twoHundredFaultsInThirtyMinutes() throws InterruptedException {
        String output = UnderLoad.check(
                "soak",
                "--root --nodes 8 --rate 2000 --live 5000 --seconds 1800 --min-faults 200",
                "P6",
                "P7",
                "P9",
                "P10");
        System.out.println(output);
        UnderLoad.reportKnownBugs(output);
    }
}
