package dev.weft.tests.seeded;

import dev.weft.tests.harness.OnCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The environment variables FIRST_SEED and CASES choose other cases. */
@Tag("long")
@OnCluster(minutes = 120)
class LongSeededTest {
    @Test
    void aHundredThousandCases() throws Exception {
        Batches.run(number("FIRST_SEED", 0), number("CASES", 100_000));
    }

    private static int number(String variable, int otherwise) {
        String text = System.getenv(variable);
        return text == null ? otherwise : Integer.parseInt(text);
    }
}
