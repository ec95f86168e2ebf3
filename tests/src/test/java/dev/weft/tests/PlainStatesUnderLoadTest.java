package dev.weft.tests;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Calls that need no thread, patches, states on disk and transactions on hot objects, under the check's faults. */
@Tag("long")
class PlainStatesUnderLoadTest {
    @Test
    void killsAndLostRecords() throws InterruptedException {
        UnderLoad.losesNothing("plain-kills", "--faults kill,pause,lost-tail --victims node,client --min-faults 10");
    }

    @Test
    void badDisksAndPowerCuts() throws InterruptedException {
        UnderLoad.losesNothing(
                "plain-disks",
                "--faults corrupt-disk,empty-disk,old-disk,power-cut --victims node,leader --min-faults 7");
    }
}
