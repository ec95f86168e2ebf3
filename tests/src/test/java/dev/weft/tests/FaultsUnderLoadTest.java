package dev.weft.tests;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** The faults that need no root, under the check's workload. */
@Isolated("ten cold JVMs need the machine to keep the time limits")
class FaultsUnderLoadTest {
    @Test
    void killsAndRestarts() throws InterruptedException {
        UnderLoad.survives("kill,restart", 8, "");
    }

    @Test
    void pauses() throws InterruptedException {
        UnderLoad.survives("short-pause,pause", 8, "");
    }

    @Test
    void lossOfAMachineOfTheMajorityAndOfAllPower() throws InterruptedException {
        UnderLoad.survives("machine,majority,power-cut", 3, "--victims leader");
    }

    @Test
    void tornCorruptEmptyAndOldDisks() throws InterruptedException {
        UnderLoad.survives("torn-log,corrupt-disk,empty-disk,old-disk", 8, "--victims node,leader");
    }

    @Test
    @Tag("long")
    void anOldDiskBesideLaggingCopies() throws InterruptedException {
        UnderLoad.survives("lag-then-old-disk", 4, "--victims node");
    }

    @Test
    @Tag("long")
    void lostRecordsThatOtherWritesFollowed() throws InterruptedException {
        UnderLoad.survives("lost-tail", 4, "--victims node");
    }

    @Test
    @Tag("long")
    void repeatedShortPauses() throws InterruptedException {
        UnderLoad.survives("blips", 5, "");
    }

    @Test
    @Tag("long")
    void pausesOfUpToAMinute() throws InterruptedException {
        UnderLoad.survives("long-pause", 4, "");
    }

    @Test
    @Tag("long")
    void faultsOfAFollowersDiskAndMachine() throws InterruptedException {
        UnderLoad.survives("torn-log,corrupt-disk,empty-disk,old-disk,machine,majority", 6, "--victims follower");
    }
}
