package dev.weft.objects.shared;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.FieldReads;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.CodeElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A <em>cache</em> is a transient field that can hold data, in a body or in one of its parts. What such a field holds just
 * now says nothing, since a failed thread may have left it null or zero. Only a final field is judged by its value.
 */
public final class Caches {
    private static final List<Class<?>> LOCKS =
            List.of(Lock.class, ReadWriteLock.class, StampedLock.class, Condition.class);
    private static final List<String> LOADERS = List.of("<init>", "readObject", "readResolve");
    private static final List<Class<?>> WORKERS = List.of(Executor.class, Thread.class, Timer.class);

    private static final ClassValue<List<Field>> TRANSIENTS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> Modifier.isTransient(field.getModifiers())
                            && !field.isSynthetic()
                            && field.getType() != Identity.class
                            && !Classes.isJdk(field.getDeclaringClass())
                            && !isAny(field.getType(), LOCKS)
                            && !Loggers.isLogger(field.getType()))
                    .toList();
        }
    };

    /** {@code getter} is null for a primitive. {@code isFilledByLoads} if a load may draw another value for it each time. */
    private record Cache(
            String name, @Nullable Function<Object, ? extends @Nullable Object> getter, boolean isFilledByLoads) {}

    /** Those that a part of the class would lose at a load. */
    private static final ClassValue<List<Cache>> OF_PARTS = new ClassValue<>() {
        @Override
        protected List<Cache> computeValue(Class<?> type) {
            try {
                return Loggers.isLogger(type) || Reachable.savesTransients(type)
                        ? List.of()
                        : TRANSIENTS.get(type).stream()
                                .filter(field -> !isWorkedOutAgain(type, field))
                                .map(field -> new Cache(
                                        field.getName(),
                                        field.getType().isPrimitive() ? null : Fields.getter(field),
                                        isFilledByLoads(type, field)))
                                .toList();
            } catch (NoClassDefFoundError _) {
                return List.of(); // it names a missing class, so it cannot be saved either
            }
        }
    };

    private Caches() {}

    private static boolean isFilledByLoads(Class<?> type, Field field) {
        List<CodeElement> code = ClassFiles.chain(type).stream()
                .flatMap(model -> model.methods().stream())
                .filter(method -> LOADERS.contains(method.methodName().stringValue()))
                .flatMap(method -> ClassFiles.code(method).stream())
                .toList();
        return FieldReads.assignedBy(code, type.getClassLoader()).contains(field.getName());
    }

    /** A load loses nothing with a hash code that is only kept to spare work. */
    private static boolean isWorkedOutAgain(Class<?> type, Field field) {
        return !Modifier.isFinal(field.getModifiers())
                && field.getName().equals(HashUse.of(type).cache());
    }

    /** Whether a part of this class has a cache that a load would lose. */
    public static boolean anyOf(Class<?> type) {
        return !OF_PARTS.get(type).isEmpty();
    }

    /**
     * Whether this access to a plain object's field relies on a cache: it assigns one, or reads one that a load fills or that holds
     * mutable data. Null stands for any field.
     */
    static boolean isUse(Object owner, @Nullable String field, boolean assigns) {
        for (Cache cache : OF_PARTS.get(owner.getClass())) {
            if ((field == null || cache.name.equals(field))
                    && (assigns
                            || cache.isFilledByLoads
                            || (cache.getter != null && isData(cache.getter.apply(owner))))) {
                return true;
            }
        }
        return false;
    }

    public static boolean anyIn(Object body) {
        boolean[] found = {hasOne(body)};
        Reachable.walk(body, value -> {
            boolean isPart = !found[0] && value != body && !Immutables.isAtom(value);
            found[0] |= isPart && !Reachable.savesTransients(value.getClass()) && hasOne(value);
            return isPart || value == body;
        });
        return found[0];
    }

    private static boolean hasOne(Object owner) {
        return TRANSIENTS.get(owner.getClass()).stream()
                .anyMatch(field -> !Modifier.isFinal(field.getModifiers())
                        || isData(Fields.getter(field).apply(owner)));
    }

    private static boolean isData(@Nullable Object value) {
        return value != null
                && value.getClass() != Object.class
                && !Immutables.isAtom(value)
                && !Loggers.isLogger(value.getClass())
                && !isAny(value.getClass(), LOCKS)
                && !isAny(value.getClass(), WORKERS);
    }

    private static boolean isAny(Class<?> type, List<Class<?>> kinds) {
        return kinds.stream().anyMatch(kind -> kind.isAssignableFrom(type));
    }
}
