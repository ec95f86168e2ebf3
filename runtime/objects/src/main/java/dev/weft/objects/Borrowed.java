package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.Use;
import dev.weft.values.reflect.Classes;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Guards the copy that comes from reading another shared object's field: a change to it would be lost. */
public final class Borrowed implements InvocationHandler {
    private final Object copy;
    private final Operation field;

    /** The copy of the field's value. It differs from {@link #copy} in the view of a key set, an iterator or the like. */
    private final Object whole;

    /** The JDK's interfaces of collections that a class has. No proxy can be both a list and a deque, so that one is left out. */
    private static final ClassValue<Set<Class<?>>> INTERFACES = new ClassValue<>() {
        @Override
        protected Set<Class<?>> computeValue(Class<?> type) {
            Set<Class<?>> all = new LinkedHashSet<>();
            Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                    .forEach(parent -> all.addAll(get(parent)));
            if (type == RandomAccess.class || (isCollection(type) && Modifier.isPublic(type.getModifiers()))) {
                all.add(type);
            }
            if (all.contains(List.class)) {
                all.removeIf(Deque.class::isAssignableFrom);
            }
            return all;
        }
    };

    private Borrowed(Object copy, Object whole, Operation field) {
        this.copy = copy;
        this.whole = whole;
        this.field = field;
    }

    /**
     * The copy, or a view of it that refuses changes, or else a refusal. The use is only judged by the names of methods, so
     * the write barrier guards any copy whose class leaves a doubt.
     */
    static @Nullable Object guard(@Nullable Object copy, Operation field, Use use) {
        if (copy == null || Immutables.isImmutable(copy)) {
            return copy;
        }
        boolean isFlat = Immutables.holdsOnlyImmutables(copy);
        if (use != Use.PEEK && !(isFlat && (use == Use.READ || isCollection(field.fieldType())))) {
            throw refusal(field);
        }
        if (!isFlat || !isSafeByName(copy, use)) {
            Parts.freezeCopy(copy, () -> refusal(field));
        }
        return use == Use.ANY ? new Borrowed(copy, copy, field).as(field.fieldType()) : copy;
    }

    /** A map's entries can change it, and so can {@code get} if it keeps them in order of use. */
    private static boolean isSafeByName(Object copy, Use use) {
        Class<?> type = copy.getClass();
        return type.isArray()
                || (copy instanceof Collection && Classes.isJdk(type))
                || (use == Use.PEEK && (type == HashMap.class || type == ConcurrentHashMap.class));
    }

    private static boolean isCollection(Class<?> type) {
        return type.isInterface()
                && type.getName().startsWith("java.util.")
                && Stream.of(Collection.class, Map.class, Iterator.class, Map.Entry.class)
                        .anyMatch(kind -> kind.isAssignableFrom(type));
    }

    /** A view that answers {@code instanceof} for an interface as the copy does, also in the JDK's own code. */
    private Object as(Class<?> type) {
        Set<Class<?>> interfaces = INTERFACES.get(copy.getClass());
        return interfaces.contains(type)
                ? Proxy.newProxyInstance(Borrowed.class.getClassLoader(), interfaces.toArray(Class<?>[]::new), this)
                : frozen();
    }

    private Object frozen() {
        Parts.freezeCopy(whole, () -> refusal(field));
        return copy;
    }

    /** For a cast or a test that no view could pass: the copy behind it, which the write barrier then guards. */
    public static Object uncover(Proxy proxy) {
        return Proxy.getInvocationHandler(proxy) instanceof Borrowed view ? view.frozen() : proxy;
    }

    /** The copy behind a view, for sending on; any other value as it is. */
    static @Nullable Object unwrap(@Nullable Object value) {
        return value instanceof Proxy && Proxy.getInvocationHandler(value) instanceof Borrowed view ? view.copy : value;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
        if (!Use.onlyReads(method.getName()) && !Use.givesView(method.getName())) {
            throw refusal(field);
        }
        Object result;
        try {
            result = method.invoke(copy, arguments);
        } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        Class<?> type = result instanceof Map.Entry ? Map.Entry.class : method.getReturnType();
        return result != null && isCollection(type) ? new Borrowed(result, whole, field).as(type) : result;
    }

    private static RefusedError refusal(Operation field) {
        return new RefusedError(
                "The field " + field.name + " was read from outside its shared object, which gives a copy,"
                        + " and this code could change or lock that copy to no effect. Do that in a method of the object.");
    }
}
