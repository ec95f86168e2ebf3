package dev.weft.tests;

import dev.weft.tests.harness.Timed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Timed
class DrainsUnderLoadTest {
    @Test
    @Tag("long")
    void drainsAndRollsFailNoThread() throws InterruptedException {
        UnderLoad.survives("drain,roll", 6, "--victims node");
    }

    @Test
    @Tag("long")
    void crashesInTheMiddleOfDrains() throws InterruptedException {
        UnderLoad.survives("crash-in-drain", 6, "--victims node", "P6", "P7");
    }
}
