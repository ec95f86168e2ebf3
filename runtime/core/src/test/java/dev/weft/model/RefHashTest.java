package dev.weft.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The hash decides where an object is stored, so it may depend on nothing but the bytes. */
class RefHashTest {
    /** A short array's last bytes are read one by one, and a longer one's as a word. */
    @Test
    void aRangeHashesAlikeWhereverItLies() {
        Random random = new Random(1);
        for (int round = 0; round < 10_000; round++) {
            byte[] bytes = new byte[40];
            random.nextBytes(bytes);
            int from = random.nextInt(20);
            int to = from + random.nextInt(20);
            assertThat(Ref.hash(bytes, from, to)).isEqualTo(new Ref(Arrays.copyOfRange(bytes, from, to)).hash());
        }
    }
}
