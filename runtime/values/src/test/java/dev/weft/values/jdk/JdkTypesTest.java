package dev.weft.values.jdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.values.Codecs;
import dev.weft.values.reflect.Fields;
import java.io.File;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

@SuppressWarnings({"JdkObsolete", "JavaUtilDate", "IdentityHashMapUsage", "UnnecessaryStringBuilder"})
public class JdkTypesTest {
    private final Codecs codecs = new Codecs();

    enum Mode {
        ROAD,
        RAIL {
            @Override
            public String toString() {
                return "rail";
            }
        }
    }

    static Stream<Object> values() {
        ZonedDateTime laterOfTwo = ZonedDateTime.parse("2024-10-27T02:30+01:00[Europe/Paris]");
        return Stream.of(
                true,
                (byte) -3,
                (short) -300,
                '\uffff',
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                -0.0f,
                Double.NaN,
                "",
                "é",
                "half a pair \ud83d.",
                "x".repeat(200) + "€",
                Mode.ROAD,
                Mode.RAIL,
                DayOfWeek.MONDAY,
                TimeUnit.DAYS,
                new BigInteger("-123456789012345678901234567890"),
                new BigDecimal("1.500"),
                java.math.MathContext.DECIMAL64,
                new UUID(1, -2),
                URI.create("urn:weft:a%20b"),
                InetAddress.getLoopbackAddress(),
                InetAddress.ofLiteral("192.0.2.7"),
                InetAddress.ofLiteral("2001:db8::1"),
                InetAddress.ofLiteral("fe80::1%3"),
                new InetSocketAddress(InetAddress.ofLiteral("192.0.2.7"), 443),
                InetSocketAddress.createUnresolved("depot.invalid", 80),
                Path.of("a/b"),
                new File("a"),
                StandardCharsets.UTF_16,
                Currency.getInstance("EUR"),
                Locale.CANADA_FRENCH,
                Locale.of("not a language"),
                Locale.ROOT,
                Locale.forLanguageTag("sr-Latn-RS-u-nu-latn"),
                String.class,
                int.class,
                Mode[].class,
                Instant.MIN,
                Duration.ofNanos(-1),
                Period.of(1, -2, 3),
                LocalDate.MAX,
                LocalTime.MAX,
                LocalDateTime.MIN,
                OffsetTime.MAX,
                OffsetDateTime.MIN,
                laterOfTwo,
                ZoneOffset.UTC,
                ZoneId.of("Asia/Tokyo"),
                Year.of(-4),
                YearMonth.of(2020, 2),
                MonthDay.of(2, 29),
                Clock.systemUTC(),
                Clock.fixed(Instant.EPOCH, ZoneOffset.UTC),
                new Date(5),
                new java.sql.Date(5),
                java.sql.Timestamp.valueOf("2020-01-02 03:04:05.123456789"),
                BitSet.valueOf(new long[] {5, 0, -1}),
                Optional.of("a"),
                Optional.empty(),
                OptionalInt.of(4),
                Map.entry("k", 1),
                new AbstractMap.SimpleEntry<>("k", null),
                String.CASE_INSENSITIVE_ORDER,
                Comparator.naturalOrder(),
                Comparator.reverseOrder(),
                LoggerFactory.getLogger("a.b"));
    }

    @ParameterizedTest
    @MethodSource("values")
    void aValueEqualsItsCopy(Object value) {
        assertThat(codecs.copy(value)).isEqualTo(value).hasSameClassAs(value);
    }

    static Stream<Object> constants() {
        Stream<Object> declared = Stream.of(
                        Boolean.class,
                        BigInteger.class,
                        BigDecimal.class,
                        java.math.MathContext.class,
                        Locale.class,
                        StandardCharsets.class,
                        Collections.class,
                        Instant.class,
                        Duration.class,
                        Period.class,
                        LocalDate.class,
                        LocalTime.class,
                        LocalDateTime.class,
                        OffsetTime.class,
                        OffsetDateTime.class,
                        ZoneOffset.class)
                .flatMap(type -> Stream.of(type.getFields()))
                .filter(field -> !field.getType().isPrimitive() && field.getDeclaringClass() != ZoneId.class)
                .map(field -> Fields.read(field, null));
        return Stream.concat(
                declared,
                Stream.of(
                        Optional.empty(),
                        OptionalInt.empty(),
                        java.util.OptionalLong.empty(),
                        java.util.OptionalDouble.empty(),
                        List.of(),
                        Set.of(),
                        Map.of(),
                        Stream.empty().toList(),
                        Collections.emptySortedSet(),
                        Clock.systemUTC(),
                        Function.identity(),
                        (byte) -3,
                        (short) 100,
                        'a',
                        127,
                        -128L));
    }

    @ParameterizedTest
    @MethodSource("constants")
    void aConstantComesBackAsItself(Object constant) {
        assertThat(codecs.read(codecs.bytes(constant, constant))).allMatch(copy -> copy == constant);
    }

    public static Stream<Object> collections() {
        List<String> words = List.of("pear", "fig", "plum", "apple", "lime");
        Map<String, Integer> lengths = words.stream().collect(Collectors.toMap(word -> word, String::length));
        Set<String> keys = ConcurrentHashMap.newKeySet();
        Set<String> fromMap = Collections.newSetFromMap(new TreeMap<>());
        Stack<String> stack = new Stack<>();
        Stream.of(keys, fromMap, stack).forEach(collection -> collection.addAll(words));
        Properties properties = new Properties();
        properties.putAll(lengths);
        return Stream.of(
                new ArrayList<>(words),
                new LinkedList<>(words),
                new ArrayDeque<>(words),
                new Vector<>(words),
                stack,
                new HashSet<>(words),
                new LinkedHashSet<>(words),
                new TreeSet<>(words),
                new PriorityQueue<>(words),
                lengths,
                new LinkedHashMap<>(lengths),
                new TreeMap<>(lengths),
                new Hashtable<>(lengths),
                properties,
                new HashMap<>(),
                new HashSet<>(),
                new EnumMap<>(Map.of(Mode.RAIL, 1)),
                new EnumMap<>(Mode.class),
                EnumSet.of(Mode.RAIL),
                EnumSet.noneOf(Mode.class),
                EnumSet.allOf(Character.UnicodeScript.class),
                new IdentityHashMap<>(Map.of(Mode.ROAD, 1)),
                new ConcurrentHashMap<>(lengths),
                keys,
                fromMap,
                new ConcurrentSkipListMap<>(lengths),
                new ConcurrentSkipListSet<>(words),
                new CopyOnWriteArrayList<>(words),
                new CopyOnWriteArraySet<>(words),
                new ConcurrentLinkedQueue<>(words),
                new ConcurrentLinkedDeque<>(words),
                new LinkedBlockingQueue<>(words),
                new LinkedBlockingDeque<>(words),
                new LinkedTransferQueue<>(words),
                new ArrayBlockingQueue<>(9, true, words),
                new PriorityBlockingQueue<>(words),
                new DelayQueue<>(),
                new SynchronousQueue<>(true),
                List.of(),
                List.of(1),
                List.of(1, 2),
                words,
                words.subList(1, 3),
                Stream.of(1, null).toList(),
                Set.of(),
                Set.of(1),
                Set.of(1, 2),
                Set.copyOf(words),
                Map.of(),
                Map.of(1, 2),
                Map.copyOf(lengths),
                Arrays.asList(1, null),
                Collections.emptyList(),
                Collections.emptySet(),
                Collections.emptyMap(),
                Collections.emptySortedSet(),
                Collections.emptySortedMap(),
                Collections.singleton(1),
                Collections.singletonList(null),
                Collections.singletonMap(1, 2),
                Collections.nCopies(3, "a"),
                Collections.asLifoQueue(new ArrayDeque<>(words)),
                Collections.unmodifiableList(new LinkedList<>(words)),
                Collections.unmodifiableCollection(words),
                Collections.unmodifiableNavigableSet(new TreeSet<>(words)),
                Collections.unmodifiableMap(lengths),
                Collections.unmodifiableSequencedMap(new LinkedHashMap<>(lengths)),
                Collections.synchronizedList(new ArrayList<>(words)),
                Collections.synchronizedMap(lengths),
                Collections.checkedSet(new HashSet<>(words), String.class));
    }

    public static Stream<Object> printables() {
        LongAdder adder = new LongAdder();
        adder.add(-7);
        LongAccumulator largest = new LongAccumulator((LongBinaryOperator & Serializable) Math::max, -1);
        largest.accumulate(9);
        return Stream.of(
                new StringBuilder("a\ud800"),
                new StringBuffer("b"),
                new StringBuffer("b\u20ac").deleteCharAt(1),
                new AtomicBoolean(true),
                new AtomicInteger(-1),
                new AtomicLong(2),
                new AtomicReference<>("c"),
                new AtomicLongArray(new long[] {1, 2}),
                new AtomicReferenceArray<>(new String[] {"d", null}),
                adder,
                new DoubleAdder(),
                largest,
                Pattern.compile("a(?i)b"),
                IntStream.of(1, 5).summaryStatistics());
    }

    @ParameterizedTest
    @MethodSource({"collections", "printables"})
    void aCopyHasTheSameClassContentsOrderAndBytes(Object value) {
        Object copy = codecs.copy(value);
        assertThat(copy).hasSameClassAs(value).hasToString(value.toString());
        assertThat(codecs.contents(copy)).isEqualTo(codecs.contents(value));
    }

    @Test
    void arraysKeepTheirTypesAndBits() {
        Object[] arrays = {
            new boolean[] {true, false},
            new byte[] {-1},
            new char[] {'\uffff'},
            new short[] {-2},
            new int[300],
            new long[] {Long.MIN_VALUE},
            new float[] {-0f},
            new double[] {Double.NaN},
            new String[][] {{"a"}, null},
            new int[0]
        };
        assertThat(codecs.copy(arrays)).isEqualTo(arrays);
        assertThat(codecs.copy(arrays)[8]).isInstanceOf(String[][].class);
    }

    @Test
    void hashCollectionsKeepTheirOrderThroughEveryStepOfTheirLives() {
        Random random = new Random(1);
        for (Map<Integer, Integer> map : List.<Map<Integer, Integer>>of(
                new HashMap<>(), new HashMap<>(512), new ConcurrentHashMap<>(), new Hashtable<>())) {
            Set<Integer> set = new HashSet<>();
            for (int step = 0; step < 400; step++) {
                int key = random.nextInt(100_000);
                if (step < 250) {
                    map.merge(key, 1, Integer::sum);
                    set.add(key);
                } else {
                    map.remove(map.keySet().iterator().next());
                    set.remove(set.iterator().next());
                }
                for (Object value : List.of(map, set, Set.copyOf(set), Map.copyOf(map))) {
                    assertThat(codecs.copy(value)).hasToString(value.toString());
                }
            }
        }
    }

    @Test
    void wrappersStillShowWhatTheyWrap() {
        List<Integer> list = new ArrayList<>(List.of(1));
        Integer[] array = {1};
        Object[] copy =
                codecs.copy(new Object[] {Collections.unmodifiableList(list), list, Arrays.asList(array), array});
        ((List<?>) copy[1]).clear();
        ((Integer[]) copy[3])[0] = 2;
        assertThat(copy[0]).isEqualTo(List.of());
        assertThat(copy[2]).isEqualTo(List.of(2));
        assertThatThrownBy(((List<?>) copy[0])::clear).isInstanceOf(UnsupportedOperationException.class);
    }

    @Test
    void settingsSurvive() {
        Map<Integer, Integer> recent = new LinkedHashMap<>(4, 0.75f, true);
        recent.put(1, 1);
        recent.put(2, 2);
        recent = codecs.copy(recent);
        assertThat(recent.get(1)).isOne();
        assertThat(recent.keySet()).containsExactly(2, 1);
        assertThat(codecs.copy(new LinkedBlockingQueue<>(3)).remainingCapacity())
                .isEqualTo(3);
        assertThat(codecs.copy(new ArrayBlockingQueue<>(4)).remainingCapacity()).isEqualTo(4);
        assertThat(codecs.copy(List.of(new CountDownLatch(2))).getFirst().getCount())
                .isEqualTo(2);
        assertThat(codecs.copy(List.of(new CyclicBarrier(3))).getFirst().getParties())
                .isEqualTo(3);
        assertThat(codecs.copy(List.of(new Semaphore(-2, true))).getFirst())
                .matches(Semaphore::isFair)
                .matches(s -> s.availablePermits() == -2);
        assertThat(codecs.copy(new AtomicStampedReference<>("a", 4)).getStamp()).isEqualTo(4);
    }

    @Test
    void randomsGoOnWhereTheyWere() {
        Random random = new Random(7);
        random.nextGaussian();
        Random copy = codecs.copy(random);
        assertThat(List.of(copy.nextGaussian(), copy.nextLong()))
                .isEqualTo(List.of(random.nextGaussian(), random.nextLong()));
        SplittableRandom splittable = new SplittableRandom(7).split();
        assertThat(codecs.copy(splittable).nextLong()).isEqualTo(splittable.nextLong());
    }

    @Test
    void comparatorsBuiltByTheJdkStillSort() {
        Function<String, Integer> length = (Function<String, Integer> & Serializable) String::length;
        var set = new TreeSet<>(
                Comparator.nullsFirst(Comparator.comparing(length).reversed().thenComparing(Function.identity())));
        set.addAll(Arrays.asList("b", null, "ccc"));
        var copy = codecs.copy(set);
        copy.addAll(List.of("a", "dd"));
        assertThat(new ArrayList<>(copy)).containsExactly(null, "ccc", "dd", "a", "b");
    }

    @Test
    @SuppressWarnings("LockNotBeforeTry")
    void aLockIsSavedUnlockedWithItsConditions() {
        ReentrantLock lock = new ReentrantLock(true);
        ReentrantReadWriteLock both = new ReentrantReadWriteLock();
        Object[] locks = {
            lock.newCondition(), lock, both.writeLock().newCondition(), both.writeLock(), both, new StampedLock()
        };
        byte[] unlocked = codecs.bytes(new Object[] {locks});
        lock.lock();
        both.readLock().lock();
        assertThat(codecs.bytes(new Object[] {locks})).isEqualTo(unlocked);

        Object[] copy = (Object[]) codecs.read(unlocked)[0];
        assertThat((ReentrantLock) copy[1]).matches(ReentrantLock::isFair).matches(l -> !l.isLocked());
        for (int i : new int[] {0, 2}) {
            Condition condition = (Condition) copy[i];
            assertThatThrownBy(condition::signal).isInstanceOf(IllegalMonitorStateException.class);
            ((Lock) copy[i + 1]).lock();
            condition.signal();
        }
        assertThat(((ReentrantReadWriteLock) copy[4]).isWriteLocked()).isTrue();
        assertThat(((ReentrantReadWriteLock) copy[4]).readLock().tryLock()).isTrue();
    }
}
