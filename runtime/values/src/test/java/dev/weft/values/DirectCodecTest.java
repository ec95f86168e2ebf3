package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The short cut gives and takes the bytes of the general walk. */
@SuppressWarnings({"JdkObsolete", "JavaUtilDate", "UnnecessaryStringBuilder", "ArrayRecordComponent"})
class DirectCodecTest {

    /** More than the short cut skips after it has given up. */
    private static final int ATTEMPTS = 70;

    private final Codecs codecs = new Codecs();

    static class Base {
        long inherited = 9;
    }

    static final class Every extends Base {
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
        long[] first = new long[40];
        long[] second = {1, 2};
        boolean[] flags = {true, false};
        Object any;
    }

    record Pair(Object left, Object right, int[] numbers) {}

    record Key(int number) {}

    static final class Flat extends Base {
        boolean yes;
        char letter;
        double exact;
        String text;
        Integer boxed;
        long[] first;
        long[] second;
        byte[] third;

        /** Most need no writer. The others have a missing, shared or large array, or a long string. */
        Flat(Random random) {
            yes = random.nextBoolean();
            letter = (char) random.nextInt();
            exact = random.nextDouble();
            text = random.nextInt(10) == 0 ? null : "t€".repeat(random.nextInt(35));
            boxed = random.nextBoolean() ? null : random.nextInt();
            first = random.nextInt(10) == 0
                    ? null
                    : random.longs(random.nextInt(30)).toArray();
            second = random.nextInt(10) == 0 ? first : new long[random.nextInt(50) == 0 ? 10_000 : 2];
            third = new byte[random.nextInt(200)];
        }
    }

    enum Mood {
        CALM,
        WILD {}
    }

    static final class Mark {
        final int number;

        Mark(int number) {
            this.number = number;
        }
    }

    /** Its sentinel is found only through the object that holds it. */
    static final class Marked {
        static final Mark NONE = new Mark(0);
        Object held;
    }

    /** Seeded values with sharing and cycles. A few of them need the general walk. */
    private final class Maker {
        private final Random random;
        private final List<Object> made = new ArrayList<>(List.of("first"));

        Maker(long seed) {
            random = new Random(seed);
        }

        Object any(int depth) {
            Object value = depth == 0 || random.nextInt(3) == 0 ? leaf() : holder(depth - 1);
            made.add(value);
            return value;
        }

        private Object key() {
            return switch (random.nextInt(5)) {
                case 0 -> random.nextInt(1000);
                case 1 -> (long) random.nextInt(40) << 20;
                case 2 -> Mood.values()[random.nextInt(2)];
                case 3 -> new UUID(random.nextLong(), 1);
                default -> random.nextInt(50) == 0 ? new Key(random.nextInt()) : "k€".repeat(random.nextInt(30, 35));
            };
        }

        private Object leaf() {
            return switch (random.nextInt(16)) {
                case 0, 1 -> made.get(random.nextInt(made.size()));
                case 2 -> random.nextDouble();
                case 3 -> BigDecimal.valueOf(random.nextLong(), 2);
                case 4 -> Instant.ofEpochMilli(random.nextInt());
                case 5 -> random.ints(random.nextInt(60)).toArray();
                case 6 -> codecs.depot("d" + random.nextInt(3));
                case 7 -> new Date(random.nextInt());
                case 8 -> new AtomicLong(random.nextLong());
                case 9 -> new StringBuilder("b".repeat(random.nextInt(200)));
                case 10 -> EnumSet.of(Mood.WILD);
                case 11 -> random.nextBoolean() ? Marked.NONE : new Mark(random.nextInt());
                case 12 -> random.nextBoolean() ? Optional.empty() : Collections.emptyList();
                default -> key();
            };
        }

        private Object holder(int depth) {
            return switch (random.nextInt(18)) {
                case 0 -> every(depth);
                case 1 -> new Pair(any(depth), null, random.nextBoolean() ? null : new int[3]);
                case 2 -> new ArrayList<>(list(depth));
                case 3 -> List.copyOf(new ArrayList<>(list(depth)));
                case 4 -> list(depth).toArray();
                case 5 -> new ArrayDeque<>(list(depth));
                case 6 -> Collections.unmodifiableList(new LinkedList<>(list(depth)));
                case 7 -> map(depth);
                case 8 -> Map.copyOf(map(depth));
                case 9 -> new LinkedHashMap<>(map(depth));
                case 10 -> new ConcurrentHashMap<>(map(depth));
                case 11 -> new Hashtable<>(map(depth));
                case 12 -> new HashSet<>(map(0).keySet());
                case 13 -> Set.copyOf(map(0).keySet());
                case 14 -> Optional.of(any(depth));
                case 15 -> new IllegalStateException("outer", random.nextBoolean() ? null : new Error("inner"));
                case 16 -> marked(depth);
                default -> list(depth);
            };
        }

        private Marked marked(int depth) {
            Marked marked = new Marked();
            marked.held = any(depth);
            return marked;
        }

        Every every(int depth) {
            Every every = new Every();
            made.add(every);
            every.large = random.nextLong();
            every.second = random.nextBoolean() ? every.first : every.second;
            every.first = random.nextBoolean() ? every.first : null;
            every.any = any(depth);
            return every;
        }

        private List<Object> list(int depth) {
            return Stream.generate(() -> any(depth)).limit(random.nextInt(4)).toList();
        }

        private Map<Object, Object> map(int depth) {
            Map<Object, Object> map = new HashMap<>(random.nextInt(100));
            for (int left = random.nextInt(depth == 0 ? 30 : 4); left > 0; left--) {
                map.put(key(), any(depth));
            }
            return map;
        }
    }

    private byte[] walked(Object... values) {
        Out out = new Out();
        codecs.graphs.writeCall(out, values, "the arguments");
        return out.toBytes();
    }

    private byte[] walkedState(Object body) {
        Out out = new Out();
        codecs.graphs.writeState(out, body);
        return out.toBytes();
    }

    /** Null if the short cut gives up even when it has rested. */
    private static <T> T insist(Supplier<T> attempt) {
        return Stream.generate(attempt)
                .limit(ATTEMPTS)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private byte[] direct(Object... values) {
        Out out = new Out();
        return insist(() -> codecs.direct.write(out, values) ? out.toBytes() : null);
    }

    @Test
    void callsHaveTheSameBytesAndCopies() {
        int taken = 0;
        for (long seed = 0; seed < 3000; seed++) {
            Maker maker = new Maker(seed);
            Object[] values = {null, maker.any(4), 7, maker.any(1)};
            byte[] bytes = walked(values);
            byte[] written = direct(values);
            Object[] read = insist(() -> codecs.direct.read(new In(bytes)));
            if (written != null) {
                assertThat(written).as("seed %d", seed).isEqualTo(bytes);
            }
            if (read != null) {
                assertThat(walked(read)).as("seed %d", seed).isEqualTo(walked(codecs.graphs.readValues(new In(bytes))));
            }
            taken += written != null && read != null ? 1 : 0;
        }
        assertThat(taken).isBetween(2500, 2990);
    }

    @Test
    void statesHaveTheSameBytesCopiesAndTables() {
        int taken = 0;
        for (long seed = 0; seed < 3000; seed++) {
            Every body = new Every();
            body.any = new Maker(seed).any(4);
            Out out = new Out();
            List<Object> objects = codecs.graphs.writeState(out, body).objects();
            byte[] state = out.toBytes();
            out.truncate(0);
            ObjectTable written = insist(() -> codecs.direct.writeState(out, body));
            if (written != null) {
                assertThat(out.toBytes()).as("seed %d", seed).isEqualTo(state);
                assertSameParts(written, objects);
            }
            Every copy = (Every) RawMemory.blank(Every.class);
            ObjectTable read = insist(() -> codecs.direct.readState(state, copy));
            if (read != null) {
                Object expected = RawMemory.blank(Every.class);
                ObjectTable table =
                        codecs.graphs.readState(new In(state), expected).table();
                assertThat(walkedState(copy)).as("seed %d", seed).isEqualTo(walkedState(expected));
                assertThat(classesOf(read)).isEqualTo(classesOf(table));
            }
            taken += written != null && read != null ? 1 : 0;
        }
        assertThat(taken).isBetween(2500, 2990);
    }

    private static void assertSameParts(ObjectTable table, List<Object> expected) {
        assertThat(table.objects().size()).isEqualTo(expected.size());
        for (int i = 1; i < expected.size(); i++) {
            // A throwable gives a new copy of its trace each time.
            assertThat(table.objects().get(i) == expected.get(i) || expected.get(i) instanceof StackTraceElement[])
                    .isTrue();
        }
    }

    private static List<String> classesOf(ObjectTable table) {
        return table.objects().stream()
                .map(object -> object.getClass().getName())
                .toList();
    }

    @Test
    void damagedBytesAreReadAlikeOrLeftToTheWalk() {
        int accepted = 0;
        for (long seed = 0; seed < 7000; seed++) {
            Random random = new Random(seed);
            byte[] bytes = walked(seed < 5000 ? new Maker(seed).every(2) : new Flat(random));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(24);
            Object[] read;
            try {
                read = insist(() -> codecs.direct.read(new In(bytes)));
            } catch (RefusedError _) {
                continue; // a description of a later format
            }
            if (read != null) {
                accepted++;
                assertThat(walked(read)).as("seed %d", seed).isEqualTo(walked(codecs.graphs.readValues(new In(bytes))));
            }
        }
        assertThat(accepted).isBetween(500, 6300);
    }

    @Test
    void aFlatObjectAmongScalarsHasTheSameBytesAndCopies() {
        for (long seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            Flat flat = new Flat(random);
            Object[] values = {
                "s".repeat(random.nextInt(70)), flat, seed, random.nextInt(10) == 0 ? flat.third : flat.text
            };
            byte[] bytes = walked(values);
            assertThat(direct(values)).as("seed %d", seed).isEqualTo(bytes);
            assertThat(walked(codecs.direct.read(new In(bytes))))
                    .as("seed %d", seed)
                    .isEqualTo(bytes);

            Out out = new Out();
            ObjectTable written = codecs.direct.writeState(out, flat);
            assertThat(out.toBytes()).as("seed %d", seed).isEqualTo(walkedState(flat));
            assertSameParts(written, codecs.graphs.writeState(new Out(), flat).objects());
            Object copy = RawMemory.blank(Flat.class);
            ObjectTable read = codecs.direct.readState(out.toBytes(), copy);
            assertThat(walkedState(copy)).as("seed %d", seed).isEqualTo(out.toBytes());
            assertSameParts(read, codecs.graphs.writeState(new Out(), copy).objects());
        }
    }

    @Test
    void aDeepGraphIsLeftToTheWalk() {
        Object chain = null;
        for (int i = 0; i < 100_000; i++) {
            chain = new Pair(chain, null, null);
        }
        assertThat(direct(chain)).isNull();
        assertThat(codecs.direct.read(new In(walked(chain)))).isNull();
        assertThat(walked(codecs.copy(chain))).isEqualTo(walked(chain));
    }
}
