package dev.weft.tests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.tests.harness.Command;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Faults under the check's workload. {@link RootFaultsUnderLoadTest} has the rest of those that need root. */
@Isolated("ten cold JVMs need the machine to keep the time limits")
class FaultsUnderLoadTest {
    @Test
    void killsAndRestarts() throws InterruptedException {
        UnderLoad.survives("kill,restart", 8, "", "P6", "P7");
    }

    @Test
    void pauses() throws InterruptedException {
        UnderLoad.survives("short-pause,pause", 8, "", "P6", "P7");
    }

    @Test
    void lossOfAMachineOfTheMajorityAndOfAllPower() throws InterruptedException {
        UnderLoad.survives("machine,majority,power-cut", 3, "--victims leader", "P6", "P7", "P9");
    }

    @Test
    void tornCorruptEmptyAndOldDisks() throws InterruptedException {
        UnderLoad.survives("torn-log,corrupt-disk,empty-disk,old-disk", 8, "--victims node,leader", "P6", "P7", "P10");
    }

    /** The one fault test with root that {@code bin/test} runs, where the machine allows it. */
    @Test
    void aPartitionAndAPowerCutThatDropsUnsyncedData() throws InterruptedException {
        String needs = "unshare --net --mount nft list tables && ip -V && losetup --find && xfs_io -V && mkfs.ext4 -V";
        try (Command probe = Command.start(new ProcessBuilder("sh", "-c", needs))) {
            assumeTrue(probe.awaitExit() == 0, () -> "it needs root, loop devices and tools: " + probe.output());
        }
        UnderLoad.survives("isolate,power-cut", 3, "--root --victims node,leader", "P6", "P7", "P9");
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
    void repeatedShortPauses() throws InterruptedException {
        UnderLoad.survives("blips", 5, "");
    }

    @Test
    @Tag("long")
    void pausesOfUpToAMinute() throws InterruptedException {
        UnderLoad.survives("long-pause", 4, "", "P6", "P7");
    }

    @Test
    @Tag("long")
    void faultsOfAFollowersDiskAndMachine() throws InterruptedException {
        UnderLoad.survives(
                "torn-log,corrupt-disk,empty-disk,old-disk,machine,majority", 6, "--victims follower", "P9", "P10");
    }
}
