package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What the fixtures hold. They name this class and its fields, so neither may change. */
@Shared
public class Heirloom {
    private static final int KEPT = 40;

    private int number;
    private String text = "";
    private final List<Stop> stops = new ArrayList<>();
    private final Map<String, BigDecimal> prices = new TreeMap<>();
    private Heirloom next;

    enum Kind {
        ROAD,
        RAIL
    }

    record Stop(Kind kind, Instant at) {}

    private static Heirloom get(int number) {
        return Weft.get(Heirloom.class, "heirloom " + number);
    }

    synchronized void begin(int value) {
        number = value;
        text = "Zürich ".repeat(value);
        next = get((value + 1) % KEPT);
    }

    synchronized void extend(int step) {
        stops.add(new Stop(Kind.values()[step % 2], Instant.ofEpochSecond(number, step)));
        prices.put("leg " + step, BigDecimal.valueOf(100L * number + step, 2));
    }

    synchronized List<Object> contents() {
        return List.of(number, text, stops, prices, next);
    }

    /** Made the fixtures: first writes, changes, and a deletion. */
    static class Write {
        public static void main(String[] args) {
            for (int number = 0; number <= KEPT; number++) {
                get(number).begin(number);
                get(number).extend(0);
                get(number).extend(1);
            }
            Weft.delete(Heirloom.class, "heirloom " + KEPT);
        }
    }

    static class Check {
        public static void main(String[] args) {
            assertThat(Weft.keys(Heirloom.class))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, KEPT)
                            .mapToObj(number -> "heirloom " + number)
                            .toList());
            for (int number = 0; number < KEPT; number++) {
                assertThat(get(number).contents())
                        .containsExactly(
                                number,
                                "Zürich ".repeat(number),
                                List.of(
                                        new Stop(Kind.ROAD, Instant.ofEpochSecond(number, 0)),
                                        new Stop(Kind.RAIL, Instant.ofEpochSecond(number, 1))),
                                Map.of(
                                        "leg 0", new BigDecimal(number + ".00"),
                                        "leg 1", new BigDecimal(number + ".01")),
                                get((number + 1) % KEPT));
            }
        }
    }
}
