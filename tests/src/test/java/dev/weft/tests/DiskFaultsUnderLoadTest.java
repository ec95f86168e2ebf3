package dev.weft.tests;

import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Damaged, empty and old disks under the check's workload. */
@Timed
class DiskFaultsUnderLoadTest {
    @Test
    void tornCorruptEmptyAndOldDisks() throws InterruptedException {
        UnderLoad.survives("torn-log,corrupt-disk,empty-disk,old-disk", 8, "--victims node,leader", "P6", "P7", "P10");
    }

    @Test
    @Tag("long")
    void anOldDiskBesideLaggingCopies() throws InterruptedException {
        UnderLoad.survives("lag-then-old-disk", 4, "--victims node", "P6", "P7", "P10");
    }

    @Test
    @Tag("long")
    void lostRecordsThatOtherWritesFollowed() throws InterruptedException {
        UnderLoad.survives("lost-tail", 4, "--victims node", "P6", "P7", "P10");
    }

    @Test
    @Tag("long")
    void faultsOfAFollowersDiskAndMachine() throws InterruptedException {
        UnderLoad.survives(
                "torn-log,corrupt-disk,empty-disk,old-disk,machine,majority", 6, "--victims follower", "P9", "P10");
    }
}
