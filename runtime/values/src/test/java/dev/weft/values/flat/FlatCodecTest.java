package dev.weft.values.flat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.values.Codecs;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.time.DayOfWeek;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The short cut gives and takes the bytes of the general walk. */
class FlatCodecTest {
    private final Codecs codecs = new Codecs();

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
        Out out = new Out();
        codecs.graphs.writeCall(out, values, "the arguments");
        return out.toBytes();
    }

    private void assertAgree(Flat flat) {
        Object[] values = {null, 7, flat, "text", 8L, true};
        assertThat(codecs.bytes(values)).isEqualTo(walked(values));
        assertThat(walked(codecs.read(walked(values)))).isEqualTo(walked(values));
        assertThat(walked(codecs.read(walked(flat, flat, new Flat())))).isEqualTo(codecs.bytes(flat, flat, new Flat()));

        Out state = new Out();
        codecs.graphs.writeState(state, flat);
        assertThat(codecs.codec.save(flat)).isEqualTo(state.toBytes());
        assertThat(walked(codecs.load(Flat.class, state.toBytes()))).isEqualTo(walked(flat));
    }

    @Test
    void aFlatObjectTakesTheShortCut() {
        assertThat(codecs.flat.write(new Out(), new Object[] {1, new Flat()})).isTrue();
        assertThat(codecs.flat.read(new In(walked(1, new Flat())))).hasSize(2);
        assertAgree(new Flat());
    }

    @Test
    void anyOtherIsLeftToTheWalk() {
        for (Consumer<Flat> change : NOT_FLAT) {
            Flat flat = new Flat();
            change.accept(flat);
            assertThat(codecs.flat.write(new Out(), new Object[] {flat})).isFalse();
            assertAgree(flat);
        }
    }

    record Left(int one) {}

    record Last(int two) {}

    /** Their descriptions are of one length, so they compete for one place in the table of recent types. */
    @Test
    void similarClassesAreToldApart() {
        for (Object value : List.of(new Left(1), new Last(2), new Left(3), new Left(4), new Last(5))) {
            assertThat(codecs.flat.read(new In(walked(value)))).containsExactly(value);
        }
    }
}
