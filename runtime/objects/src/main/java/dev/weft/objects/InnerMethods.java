package dev.weft.objects;

import dev.weft.objects.shared.Operation;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The methods of inner objects, as operations on their outer objects. All have the ID {@link Operation#INNER}. A call's values are
 * the class that declares the method, the method's name and descriptor, the inner object, and then the arguments.
 */
public final class InnerMethods {
    private static final int BEFORE_ARGUMENTS = 3;

    private static final ClassValue<Map<String, Operation>> DECLARED = new ClassValue<>() {
        @Override
        protected Map<String, Operation> computeValue(Class<?> type) {
            Map<String, Operation> all = new HashMap<>();
            for (Method method : type.getDeclaredMethods()) {
                if (!Modifier.isStatic(method.getModifiers())) {
                    all.put(signatureOf(method), Operation.ofInner(method));
                }
            }
            return all;
        }
    };

    private InnerMethods() {}

    static String signatureOf(Method method) {
        return method.getName()
                + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString();
    }

    /** The class goes as its distance from the object's, since an edit may give an anonymous class another name. */
    public static @Nullable Object[] values(
            Class<?> owner, String signature, Object inner, @Nullable Object[] arguments) {
        int distance = 0;
        for (Class<?> type = inner.getClass(); type != owner; type = type.getSuperclass()) {
            distance++;
        }
        return join(distance, signature, inner, arguments);
    }

    static @Nullable Object[] join(
            Object declarer, String method, @Nullable Object receiver, @Nullable Object[] arguments) {
        @Nullable Object[] values = new Object[BEFORE_ARGUMENTS + arguments.length];
        values[0] = declarer;
        values[1] = method;
        values[2] = receiver;
        System.arraycopy(arguments, 0, values, BEFORE_ARGUMENTS, arguments.length);
        return values;
    }

    /** Null if this version of the class has no such method. */
    static @Nullable Operation maybeOf(@Nullable Object[] values) {
        if (values[0] instanceof Class<?> host) {
            return StaticLambdas.maybeOf(host, (String) Objects.requireNonNull(values[1]));
        }
        Class<?> owner = Objects.requireNonNull(values[2]).getClass();
        for (int left = (int) Objects.requireNonNull(values[0]); left > 0 && owner != null; left--) {
            owner = owner.getSuperclass();
        }
        return owner == null ? null : DECLARED.get(owner).get((String) values[1]);
    }
}
