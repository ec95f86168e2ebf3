package dev.weft.tests.seeded;

import dev.weft.tests.harness.OnCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The environment variables FIRST_SEED and CASES choose other cases. */
@Tag("long")
@OnCluster(minutes = 120)
class LongSeededTest {
    @Test
    void aHundredThousandCasesAndAQuarterAsManyOnASettledCluster() throws Exception {
        int first = number("FIRST_SEED", 0);
        int count = number("CASES", 100_000);
        Batches.run(first, count, false);
        Batches.run(first + count, Math.ceilDiv(count, 4), true);
    }

    private static int number(String variable, int otherwise) {
        String text = System.getenv(variable);
        return text == null ? otherwise : Integer.parseInt(text);
    }
}
