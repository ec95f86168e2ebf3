package dev.weft.objects;

import dev.weft.objects.shared.SharedInterfaces;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the classes of <em>callbacks</em>: the lambdas, method references and inner objects that a shared class's code makes. */
final class CallbackTypes {
    private static final ClassValue<Boolean> HAS_DATA = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return isCallback(type) && !Fields.of(type).stream().allMatch(CallbackTypes::isFixed);
        }
    };

    /** {@code Void} stands for none. */
    private static final ClassValue<Class<?>> HOSTS_OF_REFERENCES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
            Class<?> host = AppLambdas.maybeHost(type);
            return host != null && AppLambdas.isInstanceMethodReference(type) ? host : Void.class;
        }
    };

    /** For a class of callbacks, the shared class or interface around it. */
    private static final ClassValue<Class<?>> MAKERS = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
            Class<?> host =
                    Objects.requireNonNull(type.isHidden() ? AppLambdas.maybeHost(type) : type.getEnclosingClass());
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
        return field.isSynthetic() && field.getName().startsWith("this$");
    }

    /** Whether objects of this class are callbacks, and may hold something that can change. */
    static boolean hasData(Class<?> type) {
        return HAS_DATA.get(type);
    }

    /** Whether a lambda of this class that has captured that shared object is a callback such as {@code this::method}. */
    static boolean isMethodReference(Class<?> lambda, Object receiver) {
        Class<?> host = HOSTS_OF_REFERENCES.get(lambda);
        return host != Void.class && (host.isInstance(receiver) || isSharedCode(host));
    }

    /** Whether it is a class of callbacks with data that was written in the class of that shared object. */
    static boolean mayBeMadeBy(Class<?> type, Object shared) {
        return hasData(type) && MAKERS.get(type).isInstance(shared);
    }

    /** The compiler leaves out the outer object of a member class that never uses it. Such a class is plain data. */
    private static boolean isCallback(Class<?> type) {
        if (type.isHidden()) {
            return isSharedCode(AppLambdas.maybeHost(type));
        }
        boolean isInner = type.isMemberClass()
                ? Fields.of(type).stream().anyMatch(CallbackTypes::isOuterObject)
                : !type.isRecord();
        return isInner && !Throwable.class.isAssignableFrom(type) && isSharedCode(type.getEnclosingClass());
    }

    private static boolean isSharedCode(@Nullable Class<?> type) {
        return type != null
                && (SharedObject.class.isAssignableFrom(type)
                        || (type.isInterface() ? SharedInterfaces.includes(type) : isCallback(type)));
    }

    private static boolean isFixed(Field field) {
        Class<?> type = field.getType();
        return Modifier.isFinal(field.getModifiers())
                && (type.isPrimitive()
                        || type.isEnum()
                        || SharedObject.class.isAssignableFrom(type)
                        || JdkValues.contains(type.getName()));
    }
}
