package dev.weft.tests;

import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Frozen processes under the check's workload. */
@Timed
class PausesUnderLoadTest {
    @Test
    void pauses() throws InterruptedException {
        UnderLoad.survives("short-pause,pause", 8, "", "P6", "P7");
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
}
