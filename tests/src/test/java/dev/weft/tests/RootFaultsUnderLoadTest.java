package dev.weft.tests;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The faults that need a network, disks or clocks of their own. */
@Tag("root")
@Execution(ExecutionMode.CONCURRENT)
class RootFaultsUnderLoadTest {
    @Test
    void fullAndOneWayPartitions() throws InterruptedException {
        UnderLoad.survives("isolate,one-way", 8, "--root", "P6", "P7");
    }

    @Test
    void aSplitWithClientsOnBothSides() throws InterruptedException {
        UnderLoad.survives("split", 4, "--root");
    }

    @Test
    void singleLinksCut() throws InterruptedException {
        UnderLoad.survives("link", 8, "--root");
    }

    @Test
    void resetsAndPacketLoss() throws InterruptedException {
        UnderLoad.survives("reset,loss", 8, "--root");
    }

    @Test
    void powerCutsThatDropUnsyncedData() throws InterruptedException {
        UnderLoad.survives("power-cut,machine", 8, "--root", "P6", "P7", "P9");
    }

    @Test
    void fullAndStalledDisks() throws InterruptedException {
        UnderLoad.survives("full-disk,stalled-disk", 6, "--root");
    }

    @Test
    void wallClockJumps() throws InterruptedException {
        UnderLoad.survives("clock-jump", 8, "--root");
    }
}
