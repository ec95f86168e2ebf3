package dev.weft.thread.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.delta.Patch;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredValueTest {
    @Test
    void aPatchKeepsTheTrailerWhereverTheChangeEnds() {
        Random random = new Random(1);
        for (int length = 1; length <= 40; length++) {
            byte[] before = new byte[length];
            random.nextBytes(before);
            for (int from = 0; from < length; from++) {
                byte[] after = before.clone();
                for (int last = from; last < length; last++) {
                    after[last]++;
                    assertThat(Patch.apply(StoredValue.of(before), StoredValue.patch(before, after)))
                            .isEqualTo(StoredValue.of(after));
                }
            }
        }
    }
}
