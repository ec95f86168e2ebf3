package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results that Jackson alone would write wrongly. */
class JsonWritingTest {
    static class Versioned extends AtomicReference<String> {
        private static final long serialVersionUID = 1;
        int version = 7;
    }

    static class Item {
        int id = 1;
    }

    static class Parcel extends Item {
        @SuppressWarnings("HidingField") // that is the case under test
        int id = 2;
    }

    /** As Kotlin compiles {@code open val id = ""}. */
    static class Event {
        private String id = "";

        public String getId() {
            return id;
        }
    }

    static class Booked extends Event {
        private String id = "B-1";

        @Override
        public String getId() {
            return id;
        }
    }

    /** Its total is no part of its elements, though a getter and its text show it. */
    static class Found extends AbstractList<String> {
        private final List<String> items = List.of("S-1");
        private int total = 4711;

        int total() {
            return total;
        }

        @Override
        public String get(int index) {
            return items.get(index);
        }

        @Override
        public int size() {
            return items.size();
        }

        @Override
        public String toString() {
            return "1 of " + total;
        }
    }

    /** Only its iterator reads the step. */
    static class Steps extends AbstractCollection<Integer> {
        private int count = 2;
        private int step = 5;

        @Override
        public Iterator<Integer> iterator() {
            return IntStream.range(0, count).map(i -> i * step).iterator();
        }

        @Override
        public int size() {
            return count;
        }
    }

    sealed interface Verdict {}

    record Accepted(String order) implements Verdict {}

    record Declined(String order) implements Verdict {}

    record Delayed(int days) implements Verdict {}

    record Open() implements Verdict {}

    record Lost() implements Verdict {}

    record Ruling(Accepted first, List<Verdict> later) {}

    static String returned(Object result) {
        return returned(result, Object.class);
    }

    private static String returned(Object result, Class<?> declared) {
        return Outcomes.returned(result, AppJson.MAPPER.constructType(declared));
    }

    @Test
    void aHomeMadeCollectionIsRefusedOnlyForAFieldBesideItsElements() {
        assertThat(returned(new Found())).contains("resultError");
        assertThat(AppJson.write(new Steps())).isEqualTo("[0,5]");
        assertThat(AppJson.write(new IntArrayList(new int[] {1}))).isEqualTo("[1]");
        assertThat(AppJson.write(new Int2IntOpenHashMap(Map.of(1, 2)))).isEqualTo("{\"1\":2}");
    }

    @Test
    void aClassIsNamedOnlyWhereItsFieldsDoNotTellIt() {
        String named = "{\"@class\":\"" + JsonWritingTest.class.getName() + "$";
        assertThat(returned(new Accepted("17"), Verdict.class)).contains(named + "Accepted\",\"order\":\"17\"}");
        assertThat(returned(new Open(), Verdict.class)).contains(named + "Open\"}");
        assertThat(returned(new Accepted("17"), Accepted.class)).contains(":{\"order\":\"17\"}");
        assertThat(AppJson.write(new Ruling(new Accepted("1"), List.of(new Delayed(2), new Declined("3")))))
                .isEqualTo("{\"first\":{\"order\":\"1\"},\"later\":[{\"days\":2}," + named
                        + "Declined\",\"order\":\"3\"}]}");
    }

    @Test
    void aReferenceWithFieldsOfItsOwnIsRefused() {
        assertThat(returned(new Versioned())).contains("resultError");
        assertThat(AppJson.write(new AtomicReference<>("S-1"))).isEqualTo("\"S-1\"");
    }

    @Test
    void anObjectThatHidesAFieldIsRefused() {
        assertThat(returned(new Parcel())).contains("resultError");
        assertThat(AppJson.write(new Item())).isEqualTo("{\"id\":1}");
    }

    @Test
    void anOverriddenPropertyHasOnlyItsSubclasssValue() {
        assertThat(AppJson.write(new Booked())).isEqualTo("{\"id\":\"B-1\"}");
    }

    @Test
    void anAccumulatorIsWrittenAsItsDouble() {
        DoubleAdder sum = new DoubleAdder();
        sum.add(1.5);
        assertThat(AppJson.write(sum)).isEqualTo("1.5");
        sum.add(Double.NaN);
        assertThat(AppJson.write(List.of(sum, new DoubleAccumulator(Math::max, Double.NEGATIVE_INFINITY))))
                .isEqualTo("[\"NaN\",\"-Infinity\"]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0001-01-01T00:00:00.000Z",
                "-0044-03-15T12:00:00.000Z",
                "2027-02-03T00:00:00.000Z",
                "+12027-02-03T00:00:00.010Z"
            })
    void aDateIsWrittenByTheCalendarThatItIsReadBy(String date) {
        assertThat(AppJson.write(Date.from(Instant.parse(date)))).isEqualTo('"' + date + '"');
    }

    /** Kotlin's {@code override val} makes such a pair of fields. */
    @Test
    void aHiddenFieldWithTheSameValueLosesNothing() {
        Parcel parcel = new Parcel();
        ((Item) parcel).id = parcel.id;
        assertThat(AppJson.write(parcel)).isEqualTo("{\"id\":2}");
    }
}
