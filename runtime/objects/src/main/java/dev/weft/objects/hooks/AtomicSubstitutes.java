package dev.weft.objects.hooks;

import dev.weft.spi.SharedClasses;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * As {@link Substitutes}, for the atomics' comparisons, which would tell two handles of one object apart. A method here also
 * stands in for the final ones that differ from it only in promising less.
 */
public final class AtomicSubstitutes {
    private AtomicSubstitutes() {}

    public static boolean compareAndSet(AtomicReference<Object> atomic, Object expected, Object value) {
        return IdentityHooks.same(compareAndExchange(atomic, expected, value), expected);
    }

    public static Object compareAndExchange(AtomicReference<Object> atomic, Object expected, Object value) {
        return exchange(expected, instance -> atomic.compareAndExchange(instance, value));
    }

    public static boolean compareAndSet(
            AtomicReferenceArray<Object> atomics, int index, Object expected, Object value) {
        return IdentityHooks.same(compareAndExchange(atomics, index, expected, value), expected);
    }

    public static Object compareAndExchange(
            AtomicReferenceArray<Object> atomics, int index, Object expected, Object value) {
        return exchange(expected, instance -> atomics.compareAndExchange(index, instance, value));
    }

    public static boolean compareAndSet(
            AtomicReferenceFieldUpdater<Object, Object> updater, Object target, Object expected, Object value) {
        return set(expected, () -> updater.get(target), instance -> updater.compareAndSet(target, instance, value));
    }

    public static boolean compareAndSet(
            AtomicStampedReference<Object> atomic, Object expected, Object value, int stamp, int newStamp) {
        return set(expected, atomic::getReference, instance -> atomic.compareAndSet(instance, value, stamp, newStamp));
    }

    public static boolean compareAndSet(
            AtomicMarkableReference<Object> atomic, Object expected, Object value, boolean mark, boolean newMark) {
        return set(expected, atomic::getReference, instance -> atomic.compareAndSet(instance, value, mark, newMark));
    }

    public static boolean weakCompareAndSet(
            AtomicReferenceFieldUpdater<Object, Object> updater, Object target, Object expected, Object value) {
        return set(expected, () -> updater.get(target), instance -> updater.weakCompareAndSet(target, instance, value));
    }

    public static boolean weakCompareAndSet(
            AtomicStampedReference<Object> atomic, Object expected, Object value, int stamp, int newStamp) {
        return set(
                expected, atomic::getReference, instance -> atomic.weakCompareAndSet(instance, value, stamp, newStamp));
    }

    public static boolean weakCompareAndSet(
            AtomicMarkableReference<Object> atomic, Object expected, Object value, boolean mark, boolean newMark) {
        return set(
                expected, atomic::getReference, instance -> atomic.weakCompareAndSet(instance, value, mark, newMark));
    }

    public static boolean attemptStamp(AtomicStampedReference<Object> atomic, Object expected, int stamp) {
        return set(expected, atomic::getReference, instance -> atomic.attemptStamp(instance, stamp));
    }

    public static boolean attemptMark(AtomicMarkableReference<Object> atomic, Object expected, boolean mark) {
        return set(expected, atomic::getReference, instance -> atomic.attemptMark(instance, mark));
    }

    /** The last two arguments are the expected value and the new one. */
    static Object exchange(VarHandle variable, @Nullable Object[] arguments, boolean sets) {
        MethodHandle exchange = variable.toMethodHandle(VarHandle.AccessMode.COMPARE_AND_EXCHANGE);
        Object expected = Objects.requireNonNull(arguments[arguments.length - 2]);
        Object found = exchange(expected, instance -> {
            arguments[arguments.length - 2] = instance;
            try {
                return exchange.invokeWithArguments(arguments);
            } catch (Throwable e) {
                throw SharedClasses.rethrow(e);
            }
        });
        return sets ? IdentityHooks.same(found, expected) : found;
    }

    /** Tries again while what it finds is another instance that stands for the expected object. */
    private static Object exchange(Object expected, Function<Object, Object> attempt) {
        Object instance = expected;
        Object found = attempt.apply(instance);
        while (found != instance && IdentityHooks.same(found, expected)) {
            instance = found;
            found = attempt.apply(instance);
        }
        return found;
    }

    private static boolean set(Object expected, Supplier<Object> current, Predicate<Object> attempt) {
        Object instance = expected;
        while (!attempt.test(instance)) {
            Object found = current.get();
            if (found == instance || !IdentityHooks.same(found, expected)) {
                return false;
            }
            instance = found;
        }
        return true;
    }
}
