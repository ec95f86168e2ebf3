package dev.weft.values.patch;

import dev.weft.values.reflect.Classes;
import dev.weft.values.registry.CodecRegistry;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells which keys a call on a map, a set or a view of one may add, remove or replace. */
final class Keys {
    @SuppressWarnings("unchecked")
    private static final Comparator<Object> NATURAL = (a, b) -> ((Comparable<Object>) a).compareTo(b);

    private Keys() {}

    /** Gives each of them to the test. False if they cannot be told, or the test fails for one. */
    static boolean all(Change.Call call, Object collection, CodecRegistry codecs, Predicate<@Nullable Object> test) {
        Object receiver = Views.withoutLocks(call.receiver());
        Object argument = call.argument();
        if (!(receiver instanceof Map || receiver instanceof Set)) {
            return false;
        }
        // An entry set is given entries in place of keys.
        Predicate<@Nullable Object> key =
                one -> (receiver == collection || !(one instanceof Map.Entry)) && test.test(one);
        return switch (call.change()) {
            case KEY, ADD, ADD_FIRST -> ask(codecs, () -> key.test(argument));
            case ADD_ALL, REMOVE_ALL -> isListable(argument) && ask(codecs, () -> each(argument, key));
            case TAKE_FIRST, TAKE_LAST -> ask(codecs, () -> end(receiver, call.change() == Change.TAKE_FIRST, key));
            case CLEAR, UNKNOWN -> isRange(receiver, collection) && ask(codecs, () -> each(receiver, key));
            default -> false;
        };
    }

    private static boolean isListable(@Nullable Object keys) {
        return keys != null && Classes.isJdk(keys.getClass());
    }

    /** A call on a part of a sorted collection changes nothing outside that part. */
    private static boolean isRange(Object receiver, Object collection) {
        return (receiver instanceof SortedMap || receiver instanceof SortedSet)
                && receiver != collection
                && Views.inside(receiver) != Views.inside(collection);
    }

    private static boolean each(@Nullable Object keys, Predicate<@Nullable Object> test) {
        return keys instanceof Map<?, ?> map
                ? map.keySet().stream().allMatch(test)
                : keys instanceof Collection<?> elements && elements.stream().allMatch(test);
    }

    private static boolean end(Object receiver, boolean first, Predicate<@Nullable Object> test) {
        if (receiver instanceof SortedMap<?, ?> map) {
            return map.isEmpty() || test.test(first ? map.firstKey() : map.lastKey());
        }
        return receiver instanceof SortedSet<?> set && (set.isEmpty() || test.test(first ? set.first() : set.last()));
    }

    /** Runs code that hashes or compares the application's keys. False if that throws, or would call a shared object. */
    static boolean ask(CodecRegistry codecs, BooleanSupplier question) {
        return Boolean.TRUE.equals(codecs.withoutCalls(() -> {
            try {
                return question.getAsBoolean();
            } catch (RuntimeException | StackOverflowError _) {
                return false;
            }
        }));
    }

    @SuppressWarnings("unchecked")
    static Comparator<@Nullable Object> orderOf(@Nullable Object comparator) {
        return (Comparator<@Nullable Object>) (comparator == null ? NATURAL : comparator);
    }
}
