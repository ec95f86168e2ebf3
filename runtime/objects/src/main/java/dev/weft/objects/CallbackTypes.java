package dev.weft.objects;

import dev.weft.objects.shared.SharedInterfaces;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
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

    private CallbackTypes() {}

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
                ? Fields.of(type).stream()
                        .anyMatch(
                                field -> field.isSynthetic() && field.getName().startsWith("this$"))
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
