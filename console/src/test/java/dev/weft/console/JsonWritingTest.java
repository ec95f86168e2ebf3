package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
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

    @Test
    void aReferenceWithFieldsOfItsOwnIsRefused() {
        assertThat(Outcomes.returned(new Versioned())).contains("resultError");
        assertThat(AppJson.write(new AtomicReference<>("S-1"))).isEqualTo("\"S-1\"");
    }

    @Test
    void anObjectThatHidesAFieldIsRefused() {
        assertThat(Outcomes.returned(new Parcel())).contains("resultError");
        assertThat(AppJson.write(new Item())).isEqualTo("{\"id\":1}");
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
}
