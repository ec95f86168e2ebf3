package dev.weft.store.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RopeTest {
    private final Random random = new Random(1);

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static Rope patched(Rope rope, byte[] patch) {
        In steps = new In(patch);
        return rope.patched(steps, steps.count());
    }

    @Test
    void aValueThatIsAppendedToHasItsBytesAndSoHasEachEarlierOne() {
        byte[] value = bytes(40_000);
        Rope rope = Rope.copying(Slice.of(value));
        for (int i = 0; i < 2000; i++) {
            int kept = value.length - random.nextInt(i % 50 == 0 ? 3000 : 20);
            byte[] end = bytes(random.nextInt(i % 40 == 0 ? 5000 : 100));
            byte[] next = Arrays.copyOf(value, kept + end.length);
            next[0] = (byte) i;
            System.arraycopy(end, 0, next, kept, end.length);
            byte[] patch = Patch.ofEnds(next[0], kept, end);
            if (i % 100 == 99) {
                next[random.nextInt(kept)]++;
                Out out = new Out().varint(next.length);
                assertThat(new Delta().write(value, 0, value.length, next, out, Integer.MAX_VALUE))
                        .isTrue();
                patch = out.toBytes();
            }
            Rope after = patched(rope, patch);
            assertThat(Arrays.mismatch(rope.head(rope.length()), value)).isNegative();
            assertThat(Arrays.mismatch(after.flat().toBytes(), next)).isNegative();
            assertThat(after.pieces().stream().mapToInt(Slice::length).sum()).isEqualTo(next.length);
            rope = after;
            value = next;
        }
        assertThat(rope.pieces()).hasSizeLessThan(value.length / 4000);
    }

    @Test
    void aShortAppendCopiesNoPiece() {
        Rope rope = Rope.copying(Slice.of(bytes(100_000)));
        rope = patched(rope, Patch.ofEnds((byte) 1, rope.length() - 4, bytes(30)));
        Rope next = patched(rope, Patch.ofEnds((byte) 2, rope.length() - 4, bytes(30)));
        for (int i = 1; i < rope.pieces().size() - 1; i++) {
            assertThat(next.pieces().get(i)).isSameAs(rope.pieces().get(i));
        }
    }
}
