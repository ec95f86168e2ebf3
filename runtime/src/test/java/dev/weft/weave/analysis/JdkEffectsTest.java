package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The weaver goes by a method's name. This calls the JDK's methods, to see that none that passes for a reader writes. */
@SuppressWarnings({"JdkObsolete", "JavaUtilDate"})
class JdkEffectsTest {
    private static final List<Integer> ELEMENTS = List.of(1, 2, 3);
    private static final Map<Integer, Integer> ENTRIES = Map.of(1, 2, 3, 4);
    private static final Map<Class<?>, Object> ARGUMENTS = Map.of(int.class, 1, long.class, 1L, Object.class, 1);

    private static final List<Supplier<Object>> SAMPLES = List.of(
            () -> new ArrayList<>(ELEMENTS),
            () -> new LinkedList<>(ELEMENTS),
            () -> new Vector<>(ELEMENTS),
            () -> new TreeSet<>(ELEMENTS),
            () -> new LinkedBlockingDeque<>(ELEMENTS),
            () -> new TreeMap<>(ENTRIES),
            () -> new LinkedHashMap<>(ENTRIES),
            () -> new ConcurrentHashMap<>(ENTRIES),
            () -> BitSet.valueOf(new long[] {6}),
            () -> new Date(7),
            () -> new StringBuilder("text"),
            () -> new StringJoiner(",").add("text"),
            () -> new Semaphore(7),
            () -> new AtomicLong(7),
            () -> new AtomicReference<>(7),
            () -> new AtomicIntegerArray(new int[] {7, 7}),
            () -> {
                var sum = new LongAdder();
                sum.add(7);
                return sum;
            },
            () -> {
                var sum = new LongAccumulator(Long::sum, 0);
                sum.accumulate(7);
                return sum;
            },
            () -> {
                var sum = new DoubleAccumulator(Double::sum, 0);
                sum.accumulate(7);
                return sum;
            });

    @Test
    void noReaderChangesItsReceiver() {
        Set<String> writers = new TreeSet<>();
        for (Supplier<Object> sample : SAMPLES) {
            Class<?> type = sample.get().getClass();
            assertThat(JdkEffects.isChangeable(type.getName().replace('.', '/')))
                    .as(type.getName())
                    .isTrue();
            for (Method method : type.getMethods()) {
                if (!JdkEffects.changesReceiver(method.getName()) && changes(method, sample.get())) {
                    writers.add(type.getSimpleName() + "." + method.getName());
                }
            }
        }
        assertThat(writers).isEmpty();
    }

    private static boolean changes(Method method, Object receiver) {
        Object[] arguments =
                Arrays.stream(method.getParameterTypes()).map(ARGUMENTS::get).toArray();
        if (Modifier.isStatic(method.getModifiers()) || Arrays.asList(arguments).contains(null)) {
            return false;
        }
        String before = receiver.toString();
        try {
            method.invoke(receiver, arguments);
        } catch (ReflectiveOperationException _) {
            // These arguments do not suit it.
        }
        return !receiver.toString().equals(before);
    }
}
