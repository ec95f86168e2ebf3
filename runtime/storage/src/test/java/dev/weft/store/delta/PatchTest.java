package dev.weft.store.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.log.Rig;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PatchTest {
    private final Random random = new Random(1);

    @Test
    void aPatchInPlaceMakesTheNewValueAndKeepsWhatFollowsIt() {
        for (int round = 0; round < 20_000; round++) {
            int length = 1 + random.nextInt(60);
            int more = random.nextInt(5);
            byte[] from = Rig.bytes(random, length + more);
            byte[] to = from.clone();
            for (int changes = random.nextInt(6); changes > 0; changes--) {
                to[random.nextInt(length)]++;
            }
            byte[] patch = Patch.inPlace(Arrays.copyOf(from, length), Arrays.copyOf(to, length), more);
            assertThat(Patch.apply(from, patch)).isEqualTo(to);
        }
    }

    @Test
    void aPatchInPlaceLeavesOutTheBytesAfterAChange() {
        byte[] from = Rig.bytes(random, 100);
        for (int at = Long.BYTES; at < from.length; at++) {
            byte[] to = from.clone();
            to[at]++;
            // The length, two steps of three numbers, and the byte.
            assertThat(Patch.inPlace(from, to, 4)).hasSizeLessThanOrEqualTo(8);
        }
    }
}
