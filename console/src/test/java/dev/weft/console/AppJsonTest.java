package dev.weft.console;

import static dev.weft.console.JsonWritingTest.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JacksonException;

class AppJsonTest {
    /** Each method's result gives a type. */
    interface Types {
        byte aByte();

        Byte boxedByte();

        byte[] bytes();

        short aShort();

        int anInt();

        long aLong();

        BigInteger big();

        float aFloat();

        float[] floats();

        double aDouble();

        OptionalDouble maybeDouble();

        boolean aBoolean();

        char aChar();

        String text();

        String[] texts();

        List<String> textList();

        Set<String> textSet();

        Optional<String> maybeText();

        Map<Byte, String> byByte();

        Map<Float, String> byFloat();

        Thread.State state();

        Load load();

        UUID uuid();

        URI uri();

        LocalDate date();

        LocalDateTime dateTime();

        Instant instant();

        Duration duration();

        OffsetDateTime offset();

        ZonedDateTime zoned();

        Year year();

        Month month();

        DayOfWeek day();

        Speed speed();

        Map<Speed, String> bySpeed();

        EnumMap<Speed, String> enumMap();

        Map<Integer, String> byInt();

        Map<Boolean, String> byFlag();

        Map<Double, String> byDouble();

        Map<Duration, String> byDuration();

        Map<Month, String> byMonth();

        Map<Load, String> byLoad();

        SortedMap<BigDecimal, String> byDecimal();

        Map<String, Map<Integer, Load>> nested();

        Date oldDate();

        Calendar calendar();

        BitSet bits();

        Locale locale();

        ZoneId zone();

        Period period();

        LocalTime time();

        YearMonth yearMonth();

        MonthDay monthDay();

        Crate crate();

        Object anything();

        Money money();

        Integer boxed();

        Leg leg();

        Path path();

        File file();

        Timestamp stamp();
    }

    record Load(byte axles, String name) {}

    record Money(long cents) {
        Money(double euros) {
            this(Math.round(euros * 100));
        }

        public static Money valueOf(String euros) {
            return new Money(Double.parseDouble(euros));
        }
    }

    record Leg(Leg road, Leg rail) {}

    static class Crate {
        private int tons = 7;

        int tons() {
            return tons;
        }
    }

    /** Its labels are not its names, and two are alike. */
    enum Speed {
        HIGH,
        URGENT {};

        @Override
        public String toString() {
            return "Express";
        }
    }

    private static Object read(String type, String json) throws NoSuchMethodException {
        return AppJson.read(
                json, AppJson.MAPPER.constructType(Types.class.getMethod(type).getGenericReturnType()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            aByte       | 200
            aByte       | -129
            boxedByte   | 128
            bytes       | [1,200]
            aShort      | 40000
            anInt       | 3000000000
            anInt       | "5"
            aLong       | 10000000000000000000
            big         | 1.5
            aFloat      | 1e60
            aFloat      | 1e-60
            aFloat      | 1000000000000000000000000000000000000000000
            floats      | [1e60]
            aDouble     | 1e400
            aDouble     | 1e-400
            maybeDouble | 1e400
            aBoolean    | 1
            aChar       | 65
            text        | 5
            text        | 1.50
            text        | true
            texts       | [5]
            textList    | [5]
            textSet     | [true]
            maybeText   | 5
            byByte      | {"200":"a"}
            byByte      | {"":"a"}
            byFloat     | {"1e60":"a"}
            state       | "1"
            load        | {"axles":200,"name":"a"}
            load        | {"axles":2,"name":5}
            uuid        | ""
            uri         | 5
            date        | 5
            date        | ""
            date        | "2031-02-03T23:00:00Z"
            dateTime    | "2031-02-03T23:00:00Z"
            instant     | 1700000000000
            instant     | "1700000000000"
            duration    | 5
            load        | {"name":"a"}
            load        | {"axles":null,"name":"a"}
            load        | {"axles":1,"name":"a","more":1}
            nested      | {"a":{"1":{"name":"a"}}}
            speed       | "Express"
            speed       | ""
            speed       | 0
            bySpeed     | {"Express":"a"}
            month       | 3
            month       | "3"
            byMonth     | {"3":"a"}
            oldDate     | 1700000000
            oldDate     | "2027-02-30"
            oldDate     | "2027-02-03T00:00:00.0001Z"
            calendar    | 1700000000
            bits        | {}
            locale      | 5
            zone        | 5
            byInt       | {"1":"a","01":"b"}
            byInt       | {"1":"a"," 1":"b"}
            byInt       | {"1 2":"a"}
            byInt       | {"1.5":"a"}
            byDouble    | {"1.0":"a","1.00":"b"}
            byDecimal   | {"1.0":"a","1.00":"b"}
            byDuration  | {"PT1M":"a","PT60S":"b"}
            boxed       | " "
            boxed       | ""
            money       | 500
            money       | 5.5
            money       | "5"
            floats      | "AAAAAA=="
            path        | 5
            stamp       | "2031-02-03T23:00:00.123456Z"
            byLoad      | {"a":"a"}
            """)
    void whatDoesNotFitIsRefused(String type, String json) {
        assertThatThrownBy(() -> read(type, json), "%s as %s", json, type).isInstanceOf(JacksonException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            aByte    | -128
            bytes    | "AMg="
            aFloat   | 0.1
            aFloat   | 0.0
            aFloat   | 3.4028235E38
            aDouble  | 4.9E-324
            aDouble  | "NaN"
            aChar    | "A"
            text     | ""
            text     | null
            textList | ["5",null]
            byByte   | {"-5":"a"}
            byFloat  | {"0.5":"a"}
            load     | {"axles":127,"name":"5"}
            date     | "2031-02-03"
            dateTime | "2031-02-03T23:00:00"
            instant  | "2031-02-03T23:00:00Z"
            duration | "PT5S"
            offset   | "2031-02-03T23:00:00+02:00"
            zoned    | "2031-02-03T23:00:00+01:00"
            year     | "2031"
            month    | "MARCH"
            day      | "MONDAY"
            aDouble  | -0.0
            money    | {"cents":500}
            leg      | {"road":{"road":null,"rail":null},"rail":null}
            floats   | [0.5]
            path     | "rates/north.csv"
            file     | "rates/north.csv"
            zoned    | "2031-02-03T23:00:00+01:00[Europe/Berlin]"
            speed    | "URGENT"
            bySpeed  | {"HIGH":"a","URGENT":"b"}
            enumMap  | {"HIGH":"a","URGENT":"b"}
            byInt    | {"1":"a","-2":null}
            byFlag   | {"true":"a"}
            byDouble | {"NaN":"a","-0.0":"b"}
            byMonth  | {"MARCH":"a"}
            byDuration | {"PT1M":"a"}
            nested   | {"a":{"1":{"axles":1,"name":"a"}},"b":{}}
            oldDate  | "2027-02-03T00:00:00.001Z"
            locale   | "de-CH"
            zone     | "Europe/Oslo"
            period   | "P1Y2D"
            time     | "23:00:01"
            yearMonth | "2031-02"
            monthDay | "--02-03"
            crate    | {"tons":3}
            big      | 100000000000000000000
            anything | {"a":[1,0.10,true,null]}
            text     | "\\uD83D and é"
            """)
    void whatFitsComesBackAsItWas(String type, String json) throws NoSuchMethodException {
        assertThat(AppJson.write(read(type, json))).isEqualTo(json);
    }

    @Test
    void aResultThatJsonCannotHoldIsAnErrorOfACallThatSucceeded() {
        Leg route = null;
        for (int i = 0; i < 60; i++) {
            route = new Leg(route, route);
        }
        List<Object> cycle = new ArrayList<>();
        cycle.add(cycle);
        for (Object result : List.of(
                route,
                cycle,
                Map.of(1, "a", "1", "b"),
                Map.of(new Load((byte) 1, "a"), 1),
                BitSet.valueOf(new byte[] {5}),
                new AtomicIntegerArray(2),
                new Timestamp(5),
                List.of(new StringJoiner(",").add("a")))) {
            assertThat(returned(result))
                    .as(result.getClass().getName())
                    .startsWith("{\"state\":\"succeeded\",\"resultError\":");
        }
    }

    static class Line {
        int quantity = 1;
        long cents;

        Line() {}

        public Line(int quantity, long cents) {
            this.quantity = quantity;
            this.cents = cents + 99;
        }
    }

    static class Span {
        final int from;
        final int to;

        public Span(int from, int to) {
            this.from = from;
            this.to = to;
        }
    }

    /** This module is compiled with the names of parameters, as Spring Boot's projects are. */
    @Test
    void anArgumentIsMadeByItsNoArgumentConstructor() {
        Line line = (Line) AppJson.read("{\"cents\":250}", AppJson.MAPPER.constructType(Line.class));
        assertThat(List.of(line.quantity, line.cents)).containsExactly(1, 250L);
    }

    @Test
    void aConstructorsPrimitiveIsNotMadeUp() {
        assertThatThrownBy(() -> AppJson.read("{\"from\":2}", AppJson.MAPPER.constructType(Span.class)))
                .hasMessageContaining("'to'");
    }

    /** It keeps its data as a library's multimap does. */
    static class Bag implements Serializable {
        private static final long serialVersionUID = 1;
        private final transient List<String> items = List.of("S-17");

        private void writeObject(ObjectOutputStream out) throws IOException {
            out.writeObject(items);
        }
    }

    static class Page extends ArrayList<String> {
        private static final long serialVersionUID = 1;
        int total = 4711;
    }

    static class Names extends ArrayList<String> {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aResultWhoseDataJacksonWouldLeaveOutIsRefused() {
        assertThat(returned(new Bag())).contains("resultError");
        assertThat(returned(new Page())).contains("resultError");
        assertThat(returned(new Names())).contains("\"result\":[]");
    }

    @Test
    void aResultBeyondWhatJacksonReadsIsGivenWhole() {
        BigInteger large = BigInteger.TEN.pow(1_500);
        assertThat(Outcomes.ofCall("a", "1-2", returned(Map.of("k".repeat(60_000), large))))
                .isEqualTo("{\"id\":\"a\",\"thread\":\"1-2\",\"state\":\"succeeded\",\"result\":{\"%s\":%s}}"
                        .formatted("k".repeat(60_000), large));
    }
}
