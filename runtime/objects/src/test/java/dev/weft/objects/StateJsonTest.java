package dev.weft.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.object.DrawnFields;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicStampedReference;
import org.junit.jupiter.api.Test;

class StateJsonTest {
    record Holder(Object value) {}

    record Place(int x) {}

    private static String json(Object value) {
        String line = StateJson.of(Holder.class, "k", new Holder(value), new DrawnFields(), StateJson.mostChars(0));
        return line.substring(line.indexOf("\"value\":") + "\"value\":".length(), line.length() - 2);
    }

    @Test
    void valuesHaveTheirUsualForms() {
        assertThat(json(Arrays.asList(
                        null,
                        true,
                        1.5,
                        Double.NaN,
                        new BigDecimal("1.10"),
                        new AtomicLong(3),
                        'c',
                        DayOfWeek.MONDAY,
                        LocalDate.of(2030, 1, 2),
                        Optional.empty(),
                        new int[] {1},
                        new byte[] {1},
                        Map.of(1, new Place(2)),
                        Map.of(new Place(1), 2))))
                .isEqualTo("""
                        [null,true,1.5,"NaN",1.10,3,"c","MONDAY","2030-01-02",null,[1],"AQ==",{"1":{"x":2}},[[{"x":1},2]]]""");
    }

    static class Found extends AbstractList<String> {
        private final List<String> items = List.of("S-1");
        int total = 7;

        @Override
        public String get(int index) {
            return items.get(index);
        }

        @Override
        public int size() {
            return items.size();
        }
    }

    static class Versioned extends AtomicReference<String> {
        private static final long serialVersionUID = 1;
        int version = 2;
    }

    static class Counter extends AtomicLong {
        private static final long serialVersionUID = 1;
    }

    @Test
    void anObjectWithAPartOfTheJdksHasThatAndItsFields() {
        assertThat(json(List.of(
                        new Found(),
                        new Versioned(),
                        new Counter(),
                        new AtomicBoolean(),
                        new AtomicStampedReference<>("a", 3))))
                .isEqualTo("""
                        [{"total":7,"$value":["S-1"]},{"version":2,"$value":null},0,false,{"reference":"a","stamp":3}]""");
    }

    @Test
    void textStaysText() {
        assertThat(json("\"\\\n" + (char) 0x9b + (char) 0xd800 + "é")).isEqualTo("\"\\\"\\\\\\u000a\\u009b\\ud800é\"");
    }

    @Test
    void aCyclePointsBack() {
        List<Object> ring = new ArrayList<>();
        ring.add(Map.of("a/b", ring));
        assertThat(json(ring)).isEqualTo("[{\"a/b\":{\"$ref\":\"#/state/value\"}}]");
    }

    @Test
    void aStateThatIsTooDeepOrVastIsRefused() {
        Object deep = 0;
        Object vast = "x".repeat(1_000);
        for (int i = 0; i < 10_000; i++) {
            deep = new Holder(deep);
            vast = i < 60 ? List.of(vast, vast) : vast;
        }
        for (Object value : List.of(deep, vast)) {
            assertThatThrownBy(() -> json(value)).isInstanceOf(RefusedError.class);
        }
    }
}
