package dev.weft.objects;

import dev.weft.Shared;
import dev.weft.objects.shared.DefaultsStubs;
import dev.weft.objects.shared.SharedInterfaces;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.naming.Captures;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the classes of <em>callbacks</em>: the lambdas, method references and inner objects that a shared class's code makes. */
final class CallbackTypes {
    private static final ClassValue<Boolean> HAS_DATA = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            // The elements of a subclass of a JDK collection make it data, as an LRU map is, and no callback.
            Class<?> base = Classes.jdkBase(type);
            boolean hasElements =
                    Classes.isAny(base, Collection.class, Map.class) && !Modifier.isAbstract(base.getModifiers());
            return isCallback(type)
                    && Fields.of(type).stream()
                            .anyMatch(field ->
                                    !isFixed(field) && !(hasElements && Classes.isJdk(field.getDeclaringClass())));
        }
    };

    /** For a class of callbacks, the shared class or interface around it. */
    private static final ClassValue<Class<?>> MAKERS = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
            Class<?> host = Objects.requireNonNull(maybeHost(type));
            return isCallback(host) ? get(host) : host;
        }
    };

    private static final Set<Class<?>> INTERFACES_OF_DATA =
            Set.of(Serializable.class, Cloneable.class, Comparable.class);

    private CallbackTypes() {}

    /** For a class of callbacks: whether it is an inner class that others can call without knowing it. Any other is data. */
    static boolean isInnerListener(Class<?> type) {
        return !type.isHidden()
                && (type.getSuperclass() != Object.class
                        || !INTERFACES_OF_DATA.containsAll(List.of(type.getInterfaces())));
    }

    /** Whether the value is a callback that others can call. */
    static boolean isListener(Object value) {
        Class<?> type = value.getClass();
        return hasData(type) && (type.isHidden() || isInnerListener(type));
    }

    /** The object whose code has made the callback, if that has captured it. */
    static @Nullable Object maybeMaker(Object callback) {
        Class<?> type = callback.getClass();
        return Fields.of(type).stream()
                .filter(field -> type.isHidden() ? AppLambdas.capturesThis(type) : isOuterObject(field))
                .findFirst()
                .map(field -> Fields.read(field, callback))
                .orElse(null);
    }

    private static boolean isOuterObject(Field field) {
        return field.isSynthetic() && Captures.isOuterObject(field.getName());
    }

    /** Whether objects of this class are callbacks, and may hold something that can change. */
    static boolean hasData(Class<?> type) {
        return HAS_DATA.get(type);
    }

    /** For a class of callbacks: whether it was written in the class of that shared object. */
    static boolean isWrittenIn(Class<?> type, Object shared) {
        return MAKERS.get(type).isInstance(shared);
    }

    /** Whether it is a class of callbacks with data that was written in the class of that shared object. */
    static boolean mayBeMadeBy(Class<?> type, Object shared) {
        return hasData(type) && isWrittenIn(type, shared);
    }

    static boolean isCallback(Class<?> type) {
        return Classes.isLambdaOrInner(type)
                && !type.isRecord()
                && !isDataWithoutItsOuterObject(type)
                && !Throwable.class.isAssignableFrom(type)
                && isSharedCode(maybeHost(type));
    }

    /** The compiler leaves out an outer object that is never used. Unless others can call it, such a class is as a static one. */
    private static boolean isDataWithoutItsOuterObject(Class<?> type) {
        return type.isMemberClass()
                && !isInnerListener(type)
                && Fields.of(type).stream().noneMatch(CallbackTypes::isOuterObject);
    }

    /** The class or interface in whose source objects of the type are made. Kotlin may keep an interface's code in a class beside it. */
    private static @Nullable Class<?> maybeHost(Class<?> type) {
        Class<?> holder = maybeHolder(type);
        return holder == null || DefaultsStubs.typeServedBy(holder.getName()).equals(holder.getName())
                ? holder
                : holder.getEnclosingClass();
    }

    /** The class whose code makes objects of the type. Kotlin names it only in the name of a class that it has inlined there. */
    private static @Nullable Class<?> maybeHolder(Class<?> type) {
        if (type.isHidden()) {
            return AppLambdas.maybeHost(type);
        }
        int inlined = type.getName().indexOf("$$inlined$");
        // The names of a method, and perhaps of its lambdas, stand between the class's and that mark.
        for (int end = inlined; end > 0; end = type.getName().lastIndexOf('$', end - 1)) {
            Class<?> host = Class.forName(type.getModule(), type.getName().substring(0, end));
            if (host != null) {
                return host;
            }
        }
        return type.getEnclosingClass();
    }

    private static boolean isSharedCode(@Nullable Class<?> type) {
        return type != null
                && (SharedObject.class.isAssignableFrom(type)
                        || (type.isInterface() ? SharedInterfaces.includes(type) : isCallback(type)));
    }

    /** A superclass of a shared class may have plain objects too, and so may its other subclasses. */
    private static boolean isFixed(Field field) {
        Class<?> type = field.getType();
        return Modifier.isFinal(field.getModifiers())
                && (type.isPrimitive()
                        || type.isEnum()
                        || type.isAnnotationPresent(Shared.class)
                        || JdkValues.contains(type.getName()));
    }
}
