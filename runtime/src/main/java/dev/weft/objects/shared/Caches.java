package dev.weft.objects.shared;

import dev.weft.values.jdk.Loggers;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;

/**
 * A <em>cache</em> is a transient field that can hold data, in a body or in one of its parts. What such a field holds just
 * now says nothing, since a failed thread may have left it null or zero. Only a final field is judged by its value.
 */
public final class Caches {
    private static final List<Class<?>> LOCKS =
            List.of(Lock.class, ReadWriteLock.class, StampedLock.class, Condition.class);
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

    private Caches() {}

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
                .anyMatch(field -> !Modifier.isFinal(field.getModifiers()) || holdsData(field, owner));
    }

    private static boolean holdsData(Field field, Object owner) {
        Object value = Fields.getter(field).apply(owner);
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
