package dev.weft.weave.plain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.analysis.JdkEffects;
import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Effect.Gives;
import dev.weft.weave.plain.Effect.Trait;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Calls the listed methods on samples, and compares what they do with what the list says. */
@SuppressWarnings({"JdkObsolete", "JavaUtilDate", "UnnecessaryStringBuilder"}) // users may have these
class JdkMethodsTest {
    private static final Map<String, String> MAP = Map.of("b", "x", "a", "y", "c", "z");
    private static final List<String> LIST = List.of("b", "a", "c");

    /** An operand gets each of these that fits its type in turn, up to three. */
    private static final List<Supplier<Object>> SAMPLES = List.of(
            () -> "a",
            () -> new ArrayList<>(LIST),
            () -> new LinkedList<>(LIST),
            () -> new TreeSet<>(LIST),
            () -> new ArrayDeque<>(LIST),
            () -> new PriorityQueue<>(LIST),
            () -> new HashSet<>(LIST),
            () -> new LinkedHashSet<>(LIST),
            () -> new CopyOnWriteArrayList<>(LIST),
            () -> new ConcurrentLinkedDeque<>(LIST),
            () -> new HashMap<>(MAP),
            () -> new TreeMap<>(MAP),
            () -> new LinkedHashMap<>(MAP),
            () -> new ConcurrentHashMap<>(MAP),
            () -> new ConcurrentSkipListMap<>(MAP),
            () -> new AbstractMap.SimpleEntry<>("k", "v"),
            () -> new StringBuilder("builder"),
            () -> new StringBuffer("buffer"),
            () -> new StringJoiner(",").add("a"),
            () -> BitSet.valueOf(new long[] {5}),
            () -> new Date(5),
            () -> new Random(1),
            () -> IntStream.of(1).summaryStatistics(),
            () -> new AtomicInteger(1),
            () -> new AtomicLong(1),
            () -> new AtomicBoolean(true),
            () -> new AtomicLongArray(new long[] {1, 2}),
            () -> new AtomicReference<>("a"),
            LongAdder::new,
            () -> new IllegalStateException("a"),
            () -> new String[] {"b", "a", "c"},
            () -> new byte[] {65, 66, 67, 68, 0, 0, 0, 0, 0, 0, 0, 0},
            () -> new byte[] {65, 66, 67, 68},
            () -> new char[] {'c', 'b', 'd', 'e'},
            () -> new int[] {3, 2, 4},
            () -> new long[] {3, 2, 4},
            () -> new double[] {3, 2, 4},
            () -> Optional.of("a"),
            () -> Stream.of("b", "a"),
            () -> IntStream.of(2, 1),
            () -> BigDecimal.TEN,
            () -> BigInteger.TEN,
            () -> Instant.EPOCH,
            () -> LocalDate.EPOCH,
            () -> Duration.ZERO,
            () -> DateTimeFormatter.ISO_DATE,
            () -> Pattern.compile("a"),
            HexFormat::of,
            Base64::getEncoder,
            Base64::getDecoder,
            Comparator::naturalOrder);

    private final Set<String> tried = new HashSet<>();
    private final Set<String> wrong = new TreeSet<>();

    @Test
    void eachMethodChangesOnlyWhatItIsSaidToAndNoNewResultIsAView() throws IOException {
        for (Class<?> type : listedTypes()) {
            for (Method method : type.getMethods()) {
                boolean isStatic = Modifier.isStatic(method.getModifiers());
                Effect effect =
                        JdkMethods.maybeOf(Names.of(Names.desc(type)), method.getName(), Names.type(method), isStatic);
                if (effect != null
                        && !effect.has(Trait.TELLS)
                        && effect.gives() != Gives.OUTSIDE
                        && !method.getName().matches("wait|notify.*|sleep|interrupt")) {
                    for (int variant = 0; variant < 9; variant++) {
                        check(type, method, effect, variant);
                    }
                }
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(tried).hasSizeGreaterThan(2_000);
    }

    @Test
    void everyListedTypeExists() {
        for (String name : JdkTable.types()) {
            assertThat(name.endsWith(JdkTable.ANY) || JdkMethods.maybeClass(name) != null)
                    .as(name)
                    .isTrue();
        }
    }

    @Test
    void nothingThatBlocksOrUsesOtherThreadsIsListed() {
        for (Class<?> type : listedTypes()) {
            for (Method method : type.getMethods()) {
                boolean isParallel = method.getName().startsWith("parallel")
                        || (type == ConcurrentHashMap.class
                                && method.getParameterCount() > 1
                                && method.getParameterTypes()[0] == long.class
                                && !method.getName().equals("wait"));
                boolean isListed = JdkMethods.maybeOf(
                                Names.of(Names.desc(type)),
                                method.getName(),
                                Names.type(method),
                                Modifier.isStatic(method.getModifiers()))
                        != null;
                assertThat(isParallel && isListed).as(method.toString()).isFalse();
            }
        }
    }

    private static List<Class<?>> listedTypes() {
        return Stream.<Class<?>>concat(
                        JdkTable.types().stream()
                                .filter(name -> name.startsWith("java/"))
                                .flatMap(name -> Stream.ofNullable(JdkMethods.maybeClass(name))),
                        Stream.of(
                                BigDecimal.class,
                                BigInteger.class,
                                Instant.class,
                                LocalDate.class,
                                DateTimeFormatter.class))
                .toList();
    }

    private void check(Class<?> type, Method method, Effect effect, int variant) throws IOException {
        List<Class<?>> types = new ArrayList<>(List.of(method.getParameterTypes()));
        boolean isStatic = Modifier.isStatic(method.getModifiers());
        if (!isStatic) {
            types.addFirst(type);
        }
        List<Object> operands = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            operands.add(sample(types.get(i), variant, i));
        }
        List<String> before = snapshots(operands);
        Object result;
        try {
            Object[] arguments =
                    operands.subList(isStatic ? 0 : 1, operands.size()).toArray();
            result = method.invoke(isStatic ? null : operands.getFirst(), arguments);
            tried.add(type + " " + method);
        } catch (InvocationTargetException | IllegalAccessException | NullPointerException _) {
            result = null; // what it has changed until then counts
        }
        List<String> after = snapshots(operands);
        for (int i = 0; i < operands.size(); i++) {
            if (!effect.changed().contains(i) && !before.get(i).equals(after.get(i))) {
                wrong.add(method + " changes operand " + i);
            }
            boolean isCollection = operands.get(i) instanceof Collection || operands.get(i) instanceof Map;
            boolean changes = (isCollection && effect.changed().contains(i))
                    || !before.get(i).equals(after.get(i));
            if (changes && !isReported(type, method, isStatic ? i : i - 1)) {
                wrong.add(type.getName() + ": " + method + " changes operand " + i + " unseen by the write barrier");
            }
        }
        if (effect.gives() == Gives.NEW || effect.gives() == Gives.FIXED || effect.gives() == Gives.VALUE) {
            boolean isFilled = effect.changed().contains(operands.indexOf(result));
            boolean hasChanged = !isFilled && change(result);
            if (!isFilled && !after.equals(snapshots(operands))) {
                wrong.add(method + " gives a view");
            } else if (hasChanged && effect.gives() != Gives.NEW) {
                wrong.add(method + " gives what can change");
            }
        }
    }

    /** A large state is saved by what the barrier reports, which goes by rules of its own. The receiver is parameter -1. */
    private static boolean isReported(Class<?> type, Method method, int parameter) {
        String owner = Names.of(Names.desc(type));
        if (JdkEffects.mayBeStatistics(
                parameter < 0 ? owner : Names.of(Names.desc(method.getParameterTypes()[parameter])))) {
            return true;
        }
        return parameter < 0
                ? JdkEffects.isChangeable(owner) && JdkEffects.changesReceiver(method.getName())
                : JdkEffects.changesArgument(owner, method.getName(), Names.type(method), parameter);
    }

    @SuppressWarnings("unchecked")
    private static boolean change(Object result) {
        try {
            switch (result) {
                case Collection<?> collection when !collection.isEmpty() -> collection.clear();
                case Map<?, ?> map when !map.isEmpty() -> map.clear();
                case Map.Entry<?, ?> entry -> ((Map.Entry<?, Object>) entry).setValue("other");
                case Iterator<?> iterator
                when iterator.hasNext() -> {
                    iterator.next();
                    iterator.remove();
                }
                case StringBuilder builder -> builder.setLength(0);
                case BitSet bits -> bits.clear();
                case Object array
                when array.getClass().isArray() && Array.getLength(array) > 0 ->
                    Array.set(
                            array,
                            0,
                            Array.get(Array.newInstance(array.getClass().componentType(), 1), 0));
                case null, default -> {
                    return false;
                }
            }
            return true;
        } catch (UnsupportedOperationException _) {
            return false;
        }
    }

    private static Object sample(Class<?> type, int variant, int place) {
        if (type.isPrimitive()) {
            int number = variant / 3 == 0 ? 1 : variant / 3 == 1 ? place % 2 : (place + 1) % 2;
            return type == boolean.class
                    ? (Object) (number == 0)
                    : type == char.class ? (Object) 'a' : (Object) (byte) number;
        }
        List<Object> fitting =
                SAMPLES.stream().map(Supplier::get).filter(type::isInstance).toList();
        if (!fitting.isEmpty()) {
            return fitting.get(variant % Math.min(3, fitting.size()));
        }
        return type.isInterface() && JdkMethods.isFunction(Names.of(Names.desc(type))) ? function(type) : null;
    }

    private static Object function(Class<?> type) {
        return Proxy.newProxyInstance(JdkMethodsTest.class.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            Class<?> result = method.getReturnType();
            return result == boolean.class
                    ? (Object) true
                    : result.isPrimitive() && result != void.class ? Array.get(Array.newInstance(result, 1), 0) : "q";
        });
    }

    private static List<String> snapshots(List<Object> operands) throws IOException {
        List<String> all = new ArrayList<>();
        for (Object operand : operands) {
            if (operand instanceof StringJoiner
                    || operand instanceof IntSummaryStatistics
                    || operand instanceof BitSet) {
                all.add(operand.toString());
            } else if (operand instanceof Throwable thrown) {
                all.add(thrown.getCause() + Arrays.toString(thrown.getSuppressed()) + thrown.getStackTrace().length);
            } else if (operand instanceof Serializable && !Proxy.isProxyClass(operand.getClass())) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
                    out.writeObject(operand);
                }
                all.add(HexFormat.of().formatHex(bytes.toByteArray()));
            } else {
                all.add("");
            }
        }
        return Collections.unmodifiableList(all);
    }
}
