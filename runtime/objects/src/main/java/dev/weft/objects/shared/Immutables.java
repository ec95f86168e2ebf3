package dev.weft.objects.shared;

import dev.weft.LogicalThread;
import dev.weft.jdk.JdkClass;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.object.Reachable;
import dev.weft.values.object.ScalaEnums;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells values that cannot change, for which a copy is as good as the original. When in doubt, it says no. */
public final class Immutables {
    private static final List<Class<?>> CONSTANT_KINDS = List.of(
            Enum.class,
            LogicalThread.class,
            VarHandle.class,
            MethodHandle.class,
            Path.class,
            java.nio.charset.Charset.class,
            java.time.Clock.class,
            java.util.Base64.Encoder.class,
            java.util.Base64.Decoder.class,
            java.util.concurrent.atomic.AtomicIntegerFieldUpdater.class,
            java.util.concurrent.atomic.AtomicLongFieldUpdater.class,
            AtomicReferenceFieldUpdater.class);

    private static final ClassValue<Boolean> ATOMS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return JdkValues.contains(type.getName())
                    || (Loggers.isLogger(type) && !Loggers.isCopied(type))
                    || ScalaEnums.isPerProcess(type)
                    || CONSTANT_KINDS.stream().anyMatch(kind -> kind.isAssignableFrom(type));
        }
    };

    private Immutables() {}

    /** Whether nothing can be changed through the value, short of calling a shared object. */
    public static boolean isImmutable(@Nullable Object value) {
        return value == null || isAtom(value) || (isFixed(value) && holdsOnlyImmutables(value));
    }

    /** Whether all that the value contains is immutable, though it may not be so itself. */
    public static boolean holdsOnlyImmutables(Object value) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> open = new ArrayDeque<>();
        open.push(value);
        while (!open.isEmpty()) {
            for (Object part : parts(open.pop())) {
                if (part != null && !isAtom(part) && seen.add(part)) {
                    if (!isFixed(part)) {
                        return false;
                    }
                    open.push(part);
                }
            }
        }
        return true;
    }

    /**
     * Whether the value is built as libraries build their immutable ones, around private arrays, collections and cached
     * views. It holds nothing that is made for change by many threads, and nothing that {@code Parts} could not guard.
     */
    public static boolean seemsImmutable(Object value) {
        if (value.getClass().getClassLoader() == null || value.getClass().isArray()) {
            return isAtom(value)
                    || (isFixed(value) && parts(value).stream().allMatch(part -> part == null || seemsImmutable(part)));
        }
        boolean[] guarded = {isValueClass(value.getClass())};
        Reachable.walk(value, part -> !isAtom(part) && (guarded[0] &= canBeFrozen(part.getClass())));
        return guarded[0];
    }

    private static boolean isValueClass(Class<?> type) {
        return Fields.of(type).stream()
                        .allMatch(field -> (field.getModifiers() & (Modifier.FINAL | Modifier.TRANSIENT)) != 0)
                || Stream.of(type.getMethods())
                        .anyMatch(method ->
                                method.getName().equals("equals") && method.getDeclaringClass() != Object.class);
    }

    private static boolean canBeFrozen(Class<?> type) {
        if (type.isArray() || type.isHidden() || type == Object.class || type == StringBuilder.class) {
            return true;
        }
        return !JdkTypes.isConcurrent(type)
                && (type.getClassLoader() != null || type.getPackageName().equals("java.util"));
    }

    public static boolean isReadOnlyCollection(Class<?> type) {
        return JdkClass.isReadOnlyCollection(type);
    }

    /** Whether all instances of the class are {@linkplain #isAtom atoms} that are no shared objects. */
    public static boolean isAtomType(Class<?> type) {
        return ATOMS.get(type);
    }

    public static boolean isAtom(Object value) {
        return ATOMS.get(value.getClass()) || Identity.of(value) != null;
    }

    /** Whether the value itself cannot change. A bare Object is there to be locked, which a copy does not allow. */
    private static boolean isFixed(Object value) {
        Class<?> type = value.getClass();
        if (isJdkCollection(value)) {
            return isReadOnlyCollection(type);
        }
        return type != Object.class
                && !type.isArray()
                && Fields.of(type).stream().allMatch(field -> Modifier.isFinal(field.getModifiers()));
    }

    private static Collection<?> parts(Object value) {
        if (value instanceof Object[] array) {
            return Arrays.asList(array);
        }
        if (isJdkCollection(value)) {
            return value instanceof Map<?, ?> map
                    ? Stream.concat(map.keySet().stream(), map.values().stream())
                            .toList()
                    : (Collection<?>) value;
        }
        List<@Nullable Object> parts = new ArrayList<>();
        for (Field field : Fields.of(value.getClass())) {
            if (!field.getType().isPrimitive()) {
                parts.add(Fields.read(field, value));
            }
        }
        return parts;
    }

    private static boolean isJdkCollection(Object value) {
        return (value instanceof Collection || value instanceof Map)
                && value.getClass().getName().startsWith("java.");
    }
}
