package dev.weft.objects;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkAccess;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** PROTOTYPE. Tells which arguments of a call are lent: all that a callback gives its own object, and a callback itself. */
public final class OwnCall {
    private static final ThreadLocal<@Nullable Identity> ANNOUNCED = new ThreadLocal<>();
    private static boolean anyAnnounced;

    /** A lambda or an inner object that was written in a shared class, and holds an object of it. */
    private static final ClassValue<Boolean> IS_CALLBACK = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return (type.isHidden() || type.isAnonymousClass() || type.isLocalClass())
                    && Fields.of(type).stream()
                            .anyMatch(field -> (field.getName().equals("arg$1")
                                            || field.getName().startsWith("this$"))
                                    && SharedObject.class.isAssignableFrom(field.getType())
                                    && field.getType().isNestmateOf(type));
        }
    };

    private OwnCall() {}

    public static void announce(Identity target) {
        anyAnnounced = true;
        ANNOUNCED.set(target);
    }

    static boolean takeAnnouncement(Identity target) {
        Identity announced = anyAnnounced ? ANNOUNCED.get() : null;
        if (announced != null) {
            ANNOUNCED.remove();
        }
        return announced == target;
    }

    /** A bit for each lent argument. */
    static long lent(@Nullable Object[] arguments, boolean isOwnCall) {
        long lent = 0;
        for (int i = 0; i < arguments.length; i++) {
            Object argument = arguments[i];
            if (argument != null && (isOwnCall ? !Immutables.isAtom(argument) : IS_CALLBACK.get(argument.getClass()))) {
                lent |= 1L << i;
            }
        }
        return lent;
    }

    /** The values are a class, a method's name and descriptor, an inner object and the arguments. */
    static @Nullable Object runInner(@Nullable Object[] values) throws Throwable {
        Class<?> owner = values[3].getClass();
        for (int up = (Integer) values[0]; up > 0; up--) {
            owner = owner.getSuperclass();
        }
        MethodType type = MethodType.fromMethodDescriptorString((String) values[2], owner.getClassLoader());
        return JdkAccess.LOOKUP
                .findSpecial(owner, (String) values[1], type, owner)
                .asFixedArity()
                .invokeWithArguments(Arrays.copyOfRange(values, 3, values.length));
    }
}
