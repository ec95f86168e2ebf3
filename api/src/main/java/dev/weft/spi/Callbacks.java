package dev.weft.spi;

import dev.weft.Atomic;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Timers;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods that Weft itself calls on a shared class's objects, and the field that holds their timers. */
public final class Callbacks {
    private static final ClassValue<Callbacks> ALL = new ClassValue<>() {
        @Override
        protected Callbacks computeValue(Class<?> type) {
            return new Callbacks(type);
        }
    };

    private final Class<?> type;
    private final @Nullable Method onLoad;
    private final @Nullable Method onTimer;
    private final @Nullable Field timers;
    private final boolean hasAtomicTimers;

    private Callbacks(Class<?> type) {
        this.type = type;
        this.onLoad = findMethod(OnLoad.class);
        this.onTimer = findMethod(OnTimer.class, String.class);
        this.timers = findTimers();
        this.hasAtomicTimers = onTimer != null && overrideOf(onTimer).isAnnotationPresent(Atomic.class);
        if (onLoad != null && overrideOf(onLoad).isAnnotationPresent(Atomic.class)) {
            throw new RefusedError(nameOf(onLoad)
                    + " has both @OnLoad and @Atomic, but a load is part of no transaction. Remove @Atomic.");
        }
    }

    /** Throws {@link RefusedError} if the class declares them wrongly. */
    public static Callbacks of(Class<?> type) {
        return ALL.get(type);
    }

    /** Whether each firing of a timer is a transaction. */
    public boolean hasAtomicTimers() {
        return hasAtomicTimers;
    }

    public boolean hasOnLoad() {
        return onLoad != null;
    }

    /** Calls the object's {@link OnLoad} method, if it has one, and throws what that throws. */
    public void onLoad(Object object) {
        if (onLoad != null) {
            call(onLoad, object);
        }
    }

    void onTimer(Object object, String name) {
        call(requireOnTimer(), object, name);
    }

    Method requireOnTimer() {
        if (onTimer == null) {
            throw new RefusedError(type.getName() + " has no method for its timers to call. Add one, such as"
                    + " `@OnTimer void expire(String name)`.");
        }
        return onTimer;
    }

    /** Null if the class has none. */
    public @Nullable Field timersField() {
        return timers;
    }

    /** A transient field only serves to drop the timers that were saved. No timer may be set in it. */
    public void refuseTransientTimers() {
        if (timers != null && Modifier.isTransient(timers.getModifiers())) {
            throw new RefusedError(type.getName() + "." + timers.getName() + " is transient, so its timers would not be"
                    + " saved and could never fire. Remove `transient`, and make the field final.");
        }
    }

    /** Null unless the object has timers in a saved field. */
    public @Nullable Timers timersOf(Object object) {
        return timers == null || Modifier.isTransient(timers.getModifiers()) ? null : anyTimersOf(object);
    }

    /** Those of a transient field too. */
    @Nullable
    Timers anyTimersOf(Object object) {
        try {
            return timers == null ? null : (Timers) timers.get(object);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read " + timers, e);
        }
    }

    private static void call(Method method, Object object, Object... arguments) {
        try {
            method.invoke(object, arguments);
        } catch (InvocationTargetException e) {
            throw SharedClasses.rethrow(Objects.requireNonNull(e.getCause()));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot call " + method, e);
        }
    }

    private Stream<Class<?>> lineage() {
        return Stream.iterate(type, Objects::nonNull, Class::getSuperclass);
    }

    /** An override comes before what it overrides. */
    private Stream<Method> methods() {
        return Stream.concat(
                        lineage().flatMap(owner -> Stream.of(owner.getDeclaredMethods())), Stream.of(type.getMethods()))
                .filter(method -> !method.isBridge())
                .distinct();
    }

    Stream<Method> methodsWith(Class<? extends Annotation> annotation) {
        return methods().filter(method -> method.isAnnotationPresent(annotation));
    }

    /** The method that a call of this one runs. */
    private Method overrideOf(Method declared) {
        return Modifier.isPrivate(declared.getModifiers())
                ? declared
                : methods()
                        .filter(method -> method.getName().equals(declared.getName())
                                && Arrays.equals(method.getParameterTypes(), declared.getParameterTypes()))
                        .findFirst()
                        .orElseThrow();
    }

    /** A method that overrides an annotated one may repeat the annotation. */
    private @Nullable Method findMethod(Class<? extends Annotation> annotation, Class<?>... parameters) {
        List<Method> found = methodsWith(annotation).toList();
        if (found.isEmpty()) {
            return null;
        }
        Method first = found.getFirst();
        String mark = "@" + annotation.getSimpleName();
        for (Method method : found) {
            if (Modifier.isStatic(method.getModifiers()) || !Arrays.equals(method.getParameterTypes(), parameters)) {
                throw new RefusedError(
                        nameOf(method) + " has " + mark + ", so it must be an instance method that takes "
                                + (parameters.length == 0 ? "no arguments." : "the timer's name as its one String."));
            }
            if (!method.equals(first)
                    && (!method.getName().equals(first.getName()) || Modifier.isPrivate(method.getModifiers()))) {
                throw new RefusedError("Both " + nameOf(first) + " and " + nameOf(method) + " have " + mark
                        + ". Keep it on one, which may call the other.");
            }
        }
        first.setAccessible(true);
        return first;
    }

    private static String nameOf(Method method) {
        return method.getDeclaringClass().getName() + "." + method.getName();
    }

    private @Nullable Field findTimers() {
        List<Field> found = lineage()
                .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
                .filter(field -> field.getType() == Timers.class && !Modifier.isStatic(field.getModifiers()))
                .toList();
        if (found.size() > 1) {
            throw new RefusedError(type.getName() + " has " + found.size() + " fields of type Timers. Keep one, and"
                    + " tell its timers apart by their names.");
        }
        if (found.isEmpty()) {
            return null;
        }
        Field field = found.getFirst();
        if ((field.getModifiers() & (Modifier.FINAL | Modifier.TRANSIENT)) == 0) {
            throw new RefusedError(type.getName() + "." + field.getName() + " could be given another object's timers,"
                    + " which would never fire. Make the field final.");
        }
        field.setAccessible(true);
        return field;
    }
}
