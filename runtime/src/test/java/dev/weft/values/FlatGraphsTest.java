package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.time.DayOfWeek;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The short cut gives and takes the bytes of the general walk. */
class FlatGraphsTest {
    private final Codecs codecs = new Codecs();
    private final Kinds kinds = new Kinds(getClass().getClassLoader(), codecs);

    static final class Flat {
        boolean yes = true;
        byte small = -2;
        char letter = '\uffee';
        short tiny = -3;
        int number = -4;
        float ratio = 1.5f;
        long large = Long.MIN_VALUE + 5;
        double exact = -0.25;
        String text = "Hüll €";
        Integer boxed = 1000;
        Long missing;
        DayOfWeek day = DayOfWeek.FRIDAY;
        DayOfWeek otherDay = DayOfWeek.MONDAY;
        long[] first = new long[40];
        long[] second = {1, 2};
        boolean[] flags = {true, false};
    }

    private static final List<Consumer<Flat>> NOT_FLAT = List.of(
            flat -> flat.second = flat.first,
            flat -> flat.first = null,
            flat -> flat.first = new long[1000],
            flat -> flat.day = null,
            flat -> flat.text = "long".repeat(16));

    private byte[] walked(Object... values) {
        GraphWriter writer = new GraphWriter(kinds, new Out(), ValueCodec.MAX_CALL_BYTES, values);
        writer.writeCall("the arguments");
        return writer.out.toBytes();
    }

    private void assertAgree(Flat flat) {
        Object[] values = {null, 7, flat, "text", 8L, true};
        assertThat(codecs.bytes(values)).isEqualTo(walked(values));
        assertThat(walked(codecs.read(walked(values)))).isEqualTo(walked(values));
        assertThat(walked(codecs.read(walked(flat, flat, new Flat())))).isEqualTo(codecs.bytes(flat, flat, new Flat()));

        GraphWriter writer = new GraphWriter(kinds, new Out(), ValueCodec.MAX_STATE_BYTES, new Object[] {flat});
        writer.writeBody(flat, kinds.ofBody(Flat.class));
        assertThat(codecs.codec.save(flat)).isEqualTo(writer.out.toBytes());
        assertThat(walked(codecs.load(Flat.class, writer.out.toBytes()))).isEqualTo(walked(flat));
    }

    @Test
    void aFlatObjectTakesTheShortCut() {
        assertThat(FlatGraphs.write(new Object[] {1, new Flat()}, new Out(), kinds))
                .isTrue();
        assertThat(FlatGraphs.read(new In(walked(1, new Flat())), kinds)).hasSize(2);
        assertAgree(new Flat());
    }

    @Test
    void anyOtherIsLeftToTheWalk() {
        for (Consumer<Flat> change : NOT_FLAT) {
            Flat flat = new Flat();
            change.accept(flat);
            assertThat(FlatGraphs.write(new Object[] {flat}, new Out(), kinds)).isFalse();
            assertAgree(flat);
        }
    }
}
