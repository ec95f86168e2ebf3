package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.thread.message.Tail;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TailTest {
    private static byte[] before(Tail tail, byte[] outer) {
        Out out = new Out();
        tail.writeBefore(outer, out);
        return out.toBytes();
    }

    @Test
    void tailsComeBackWholeWhateverTheyShare() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            List<Tail> written = new ArrayList<>();
            byte[] bytes = Bytes.NONE;
            for (int i = random.nextInt(1, 8); i > 0; i--) {
                byte[] frame = new byte[random.nextInt(3) * 100 + random.nextInt(3)];
                Arrays.fill(frame, random.nextInt(frame.length + 1), frame.length, (byte) random.nextInt(2));
                Ref object = Ref.of("T" + random.nextInt(2), "k".repeat(random.nextInt(3)));
                written.addFirst(new Tail(object, frame, i, 1L << 40, 2, 3, random.nextInt(1_000)));
                bytes = before(written.getFirst(), bytes);
            }
            assertThat(Tail.readAll(bytes)).usingRecursiveComparison().isEqualTo(written);
        }
    }

    @Test
    void aRecursionNamesItsMethodOnce() {
        Tail tail = new Tail(Ref.of("com.example.Depot", "7"), new byte[100], 1, 1, 0, 0, 0);
        byte[] one = before(tail, Bytes.NONE);
        assertThat(before(tail, one).length - one.length).isLessThan(12);
    }
}
