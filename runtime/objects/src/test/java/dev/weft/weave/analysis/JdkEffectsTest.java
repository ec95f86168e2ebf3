package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.values.Codecs;
import dev.weft.values.jdk.JdkTypesTest;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.Serializable;
import java.io.Writer;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The weaver tells the JDK's readers by their names. This calls each of them on each kind of object that state can hold, through
 * each of its public types, and requires the saved form to stay as it is.
 */
@SuppressWarnings({"JdkObsolete", "JavaUtilDate"})
class JdkEffectsTest {
    private final Codecs codecs = new Codecs();
    private final Set<String> writers = new TreeSet<>();
    private int completed;

    private static Stream<Object> samples() {
        Map<Integer, Integer> recent = new LinkedHashMap<>(4, 1, true);
        recent.putAll(new TreeMap<>(Map.of(0, 1, 1, 2, 2, 3)));
        var adder = new DoubleAdder();
        adder.add(7);
        var sum = new DoubleAccumulator((DoubleBinaryOperator & Serializable) Double::sum, 0);
        sum.accumulate(7);
        Stream<Object> more = Stream.of(
                recent,
                adder,
                sum,
                new Date(5),
                new java.sql.Date(5),
                new java.sql.Time(5),
                new java.sql.Timestamp(5),
                BitSet.valueOf(new long[] {6}),
                new AbstractMap.SimpleEntry<>("k", 7),
                new AtomicIntegerArray(new int[] {7, 7}),
                new AtomicStampedReference<>("a", 7),
                new AtomicMarkableReference<>("a", true),
                new Semaphore(7),
                new CountDownLatch(7),
                new CyclicBarrier(7),
                new ReentrantLock(),
                new ReentrantReadWriteLock(),
                new StampedLock(),
                new Random(7),
                new SplittableRandom(7),
                new StringJoiner(",").add("a"),
                new IllegalStateException("a"),
                LongStream.of(7).summaryStatistics(),
                DoubleStream.of(7).summaryStatistics(),
                List.of(1, 2).iterator(),
                List.of(1, 2).listIterator(1));
        return Stream.of(JdkTypesTest.collections(), JdkTypesTest.printables(), more)
                .flatMap(each -> each);
    }

    @Test
    void noReaderChangesItsReceiver() {
        // Any thread may wait at a barrier. If that breaks it, the comparison at its call's end saves the change.
        assertThat(writersOutside(hooks())).containsExactly("CyclicBarrier.await");
        assertThat(completed).isGreaterThan(10_000);
    }

    /** Tells by its owner and its name whether a call of a method gets a hook for its receiver. */
    static BiPredicate<String, String> hooks() {
        return (owner, name) -> JdkEffects.mayBeStatistics(owner)
                || (JdkEffects.isChangeable(owner)
                        && (JdkEffects.changesReceiver(name) || JdkEffects.changesSomeReceivers(owner, name)));
    }

    Set<String> writersOutside(BiPredicate<String, String> hooks) {
        samples()
                .forEach(sample ->
                        publicTypes(sample.getClass()).distinct().forEach(type -> callReaders(sample, type, hooks)));
        return writers;
    }

    private static Stream<Class<?>> publicTypes(Class<?> type) {
        Stream<Class<?>> above = Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                .flatMap(JdkEffectsTest::publicTypes);
        return Modifier.isPublic(type.getModifiers()) ? Stream.concat(Stream.of(type), above) : above;
    }

    private void callReaders(Object sample, Class<?> type, BiPredicate<String, String> hooks) {
        String owner = type.getName().replace('.', '/');
        for (Method method : type.getMethods()) {
            String name = method.getName();
            if (!hooks.test(owner, name)
                    && !Modifier.isStatic(method.getModifiers())
                    && method.canAccess(sample)
                    && (changes(method, sample, 0) || changes(method, sample, 1))) {
                writers.add(type.getSimpleName() + "." + name);
            }
        }
    }

    private boolean changes(Method method, Object sample, int number) {
        Object receiver = codecs.copy(List.of(sample)).getFirst();
        Object[] arguments = Stream.of(method.getParameterTypes())
                .map(type -> argument(type, sample, number))
                .toArray();
        byte[] before = codecs.contents(List.of(receiver));
        Thread.currentThread().interrupt(); // so that no method waits
        try {
            method.invoke(receiver, arguments);
            completed++;
        } catch (InvocationTargetException _) {
            // These arguments do not suit it. It may have changed something all the same.
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        } finally {
            var _ = Thread.interrupted();
        }
        return !Arrays.equals(before, codecs.contents(List.of(receiver)));
    }

    private static Object argument(Class<?> type, Object sample, int number) {
        if (type.isPrimitive()) {
            Object cell = Array.newInstance(type, 1);
            Array.set(cell, 0, type == boolean.class ? number == 1 : type == char.class ? 'a' : (Object) (byte) number);
            return Array.get(cell, 0);
        }
        if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), 8);
        }
        if (type.isAnnotationPresent(FunctionalInterface.class)) {
            return Proxy.newProxyInstance(
                    null,
                    new Class<?>[] {type},
                    (_, method, _) -> method.getReturnType() == void.class
                            ? null
                            : argument(method.getReturnType(), sample, number));
        }
        Collection<?> contents =
                sample instanceof Map<?, ?> map ? map.keySet() : sample instanceof Collection<?> own ? own : List.of();
        Object element = contents.stream()
                .filter(Objects::nonNull)
                .map(Object.class::cast)
                .findFirst()
                .orElse(number);
        return Stream.of(
                        element,
                        "a",
                        List.of(element),
                        new BitSet(),
                        new Date(7),
                        TimeUnit.NANOSECONDS,
                        new PrintWriter(Writer.nullWriter()),
                        new PrintStream(OutputStream.nullOutputStream()))
                .filter(type::isInstance)
                .findFirst()
                .orElse(null);
    }
}
