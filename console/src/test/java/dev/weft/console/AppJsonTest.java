package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.UUID;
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
    }

    record Load(byte axles, String name) {}

    private static Object read(String type, String json) throws NoSuchMethodException {
        return AppJson.read(
                AppJson.MAPPER.readTree(json), Types.class.getMethod(type).getGenericReturnType());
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
            """)
    void whatFitsComesBackAsItWas(String type, String json) throws NoSuchMethodException {
        assertThat(AppJson.MAPPER.writeValueAsString(read(type, json))).isEqualTo(json);
    }
}
