package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.thread.message.Tail;
import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TailTest {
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
                long waited = random.nextInt(3);
                written.addFirst(new Tail(object, frame, i, 1L << 40, 2 * waited, 3 * waited, 1_000 * waited));
                bytes = inside(written.getFirst(), bytes);
            }
            assertThat(Tail.readAll(bytes)).usingRecursiveComparison().isEqualTo(written);
        }
    }

    @Test
    void aRecursionNamesItsMethodOnce() {
        Tail tail = new Tail(Ref.of("com.example.Depot", "7"), new byte[100], 1, 1, 0, 0, 0);
        byte[] one = inside(tail, Bytes.NONE);
        assertThat(inside(tail, one).length - one.length).isLessThan(40);
    }

    private static byte[] inside(Tail tail, byte[] outer) {
        byte[] room = Arrays.copyOf(outer, outer.length + tail.mostBytes());
        Arrays.fill(room, outer.length, room.length, (byte) -1);
        return Arrays.copyOf(room, tail.putInside(room, outer.length));
    }
}
