package dev.weft.store.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weft.store.log.Rig;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EditsTest {
    private final Random random = new Random(1);
    private final Edits edits = new Edits();

    @Test
    void theEditsBetweenTwoValuesTurnOneIntoTheOther() {
        for (int round = 0; round < 20_000; round++) {
            byte[] from = Rig.bytes(random, round % 100 == 0 ? Edits.MAX_BYTES : 1 + random.nextInt(60));
            byte[] to = from.clone();
            for (int changes = random.nextInt(30); changes > 0; changes--) {
                to[to.length - 1 - random.nextInt(to.length)]++;
            }
            assertThat(edits.between(from, to)).isTrue();
            edits.applyTo(from);
            assertThat(from).isEqualTo(to);
        }
    }

    @Test
    void oneChangedByteTakesThree() {
        byte[] from = Rig.bytes(random, 100);
        for (int at = 0; at < from.length; at++) {
            byte[] to = from.clone();
            to[at]++;
            assertThat(edits.between(from, to)).isTrue();
            assertThat(edits.size()).isEqualTo(3);
        }
    }

    @Test
    void aNumberIsSetAtAnyOffsetAndLeavesItsNeighbours() {
        for (int offset = 0; offset < 16; offset++) {
            for (int count = 1; count <= Long.BYTES; count++) {
                byte[] value = Rig.bytes(random, offset + count + offset % 2);
                byte[] expected = value.clone();
                long bits = random.nextLong();
                for (int i = 0; i < count; i++) {
                    expected[offset + i] = (byte) (bits >>> (i * Byte.SIZE));
                }
                edits.clear();
                edits.set(offset, bits, count);
                edits.applyTo(value);
                assertThat(value).isEqualTo(expected);
            }
        }
    }

    @Test
    void whatDoesNotFitIsRefused() {
        assertThat(edits.between(new byte[8], new byte[9])).isFalse();
        assertThat(edits.between(new byte[Edits.MAX_BYTES + 1], new byte[Edits.MAX_BYTES + 1]))
                .isFalse();
        assertThatIllegalArgumentException().isThrownBy(() -> edits.set(Edits.MAX_BYTES - 1, 0, 2));
        assertThatIllegalArgumentException().isThrownBy(() -> edits.set(0, 0, 9));
        edits.set(8, 0, 2);
        assertThatIllegalArgumentException().isThrownBy(() -> edits.applyTo(new byte[9]));
        // These are cut short in the head, cut short in the bytes, and across two words.
        for (byte[] bad : new byte[][] {{0}, {1, 0, 5}, {7 << 3 | 1, 0, 5, 5}}) {
            assertThatIllegalArgumentException().isThrownBy(() -> Edits.apply(bad, 0, bad.length, new byte[16]));
        }
    }
}
