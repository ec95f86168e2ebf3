package dev.weft.tests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Test;

/** A partition under the check's workload. {@link RootFaultsUnderLoadTest} has the other faults that need root. */
@Timed
class PartitionUnderLoadTest {
    /** The one fault test with root that {@code bin/test} runs, where the machine allows it. */
    @Test
    void aPartitionAndAPowerCutThatDropsUnsyncedData() throws InterruptedException {
        String needs = "unshare --net --mount nft list tables && ip -V && losetup --find && xfs_io -V && mkfs.ext4 -V";
        try (Command probe = Command.start(new ProcessBuilder("sh", "-c", needs))) {
            assumeTrue(probe.awaitExit() == 0, () -> "it needs root, loop devices and tools: " + probe.output());
        }
        UnderLoad.survives("isolate,power-cut", 3, "--root --victims node,leader", "P6", "P7", "P9");
    }
}
