package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.PatchedState;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** State on users' disks must stay readable. If this fails, change the code, or add a version: never the file. */
class StoredFormatTest {
    private final Codecs codecs = new Codecs();

    enum Mode {
        RAIL
    }

    record Leg(String from, int hours, Mode mode) {}

    static final class Sample {
        long count = -2;
        double rate = 0.5;
        int[] totals = {1, 2};
        List<Leg> legs = new ArrayList<>(List.of(new Leg("Hüll €", 3, Mode.RAIL)));
        Object sameLegs = Collections.unmodifiableList(legs);
        Map<String, Object> values = new HashMap<>(Map.of(
                "a",
                new BigDecimal("1.50"),
                "b",
                ZonedDateTime.parse("2024-10-27T02:30+01:00[Europe/Paris]"),
                "c",
                new UUID(1, 2),
                "d",
                new AtomicLong(4),
                "e",
                EnumSet.of(Mode.RAIL),
                "f",
                Optional.of(true)));
        TreeSet<String> sorted =
                new TreeSet<>(Comparator.comparingInt((ToIntFunction<String> & Serializable) text -> -text.length()));
        ReentrantLock lock = new ReentrantLock(true);
        Condition ready = lock.newCondition();

        @Override
        public String toString() {
            sorted.addAll(List.of("a", "bb"));
            return List.of(count, rate, totals[1], legs, sameLegs, values, sorted, lock.isFair())
                    .toString();
        }
    }

    @Test
    void versionOneIsStillRead() throws IOException {
        try (InputStream in = getClass().getResourceAsStream("state-1.base64")) {
            byte[] state = java.util.Base64.getMimeDecoder().decode(in.readAllBytes());
            assertThat(codecs.load(Sample.class, state)).hasToString(new Sample().toString());
        }
    }

    /** 0.4.0 cannot read today's layouts, and knows up to format 2. */
    @Test
    void whatIsWrittenHasVersionThreeAndALaterOneIsRefused() {
        for (Object body : List.of(new Sample(), new Leg("flat", 1, Mode.RAIL))) {
            byte[] state = codecs.codec.save(body);
            assertThat(state[0]).isEqualTo((byte) 3);
            state[0] = 5;
            assertThatThrownBy(() -> codecs.load(body.getClass(), state)).hasMessageContaining("format 5");
        }
    }

    static final class Tally {
        int count;
        Object[] names = {"a", "b"};
    }

    /** The first patch sets the count, and puts a new array in place of "a". The second puts the outer array into that one. */
    @Test
    void aStateWithPatchesIsRead() {
        byte[] patches = HexFormat.of()
                .parseHex("0a" + "0b00000101" + "07" + "0c01000101" + "11000100" + "0a" + "0c02000101" + "0701");
        Tally tally = codecs.load(
                Tally.class, PatchedState.of(codecs.codec.save(new Tally())).bytesWith(patches));
        assertThat(tally.count).isEqualTo(7);
        assertThat(tally.names[1]).isEqualTo("b");
        assertThat(((Object[]) tally.names[0])[0]).isSameAs(tally.names);
    }

    @Test
    void aPatchThatIsCutShortOrDoesNotFitIsRefused() {
        PatchedState state = PatchedState.of(codecs.codec.save(new Tally()));
        for (String patch :
                List.of("0a0b000001", "0a0b0004010107", "0a0c01030000", "0a0c02000000", "0a0c010000ff7f", "0d")) {
            assertThatThrownBy(
                            () -> codecs.load(
                                    Tally.class, state.bytesWith(HexFormat.of().parseHex(patch))),
                            patch)
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void aStateThatUsesAReservedTagIsRefused() {
        byte[] state = codecs.codec.save(new Sample());
        byte[] patched = Arrays.copyOf(state, state.length + 1);
        patched[state.length] = Tag.FIRST_RESERVED + 1;
        state[2] = Tag.FIRST_RESERVED;
        for (byte[] later : List.of(state, patched)) {
            assertThatThrownBy(() -> codecs.load(Sample.class, later)).hasMessageContaining("Run the newer Weft");
        }
    }

    @Test
    void whatIsHashedForAConstantKeepsVersionOne() {
        assertThat(codecs.graphs
                        .encodeForStoredHash(1, TypeLayout::asFirstWritten)
                        .bytes())
                .startsWith(1);
        assertThat(codecs.contents(1)).startsWith(1);
    }
}
