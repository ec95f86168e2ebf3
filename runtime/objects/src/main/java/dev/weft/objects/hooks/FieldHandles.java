package dev.weft.objects.hooks;

import dev.weft.jdk.JdkAccess;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;

/**
 * The getters and setters that a lookup makes for a shareable class's fields. Groovy links its call sites to such handles, so no
 * woven instruction calls them. Each must check and mark its object by itself.
 */
final class FieldHandles {
    /** The JDK's own handle inside each checked one. */
    private static final WeakIdentityMap<MethodHandle> DIRECT = new WeakIdentityMap<>();

    private static final MethodHandle CHECK = findCheck();

    /** It is bound into a handle, and leads to no part. */
    record Check(Field field, boolean writes) {
        @SuppressWarnings("UnusedMethod") // CHECK names it
        void before(Object target) {
            FieldHooks.reflecting(field, target, writes);
        }
    }

    private FieldHandles() {}

    static MethodHandle checked(MethodHandle direct) {
        MethodHandleInfo info = JdkAccess.LOOKUP.revealDirect(direct);
        boolean writes = info.getReferenceKind() == MethodHandleInfo.REF_putField;
        if (!SharedObject.class.isAssignableFrom(info.getDeclaringClass())
                || (!writes && info.getReferenceKind() != MethodHandleInfo.REF_getField)) {
            return direct;
        }
        MethodHandle check = CHECK.bindTo(new Check(info.reflectAs(Field.class, JdkAccess.LOOKUP), writes));
        MethodHandle checked = MethodHandles.foldArguments(
                direct,
                check.asType(MethodType.methodType(void.class, direct.type().parameterType(0))));
        return standingFor(direct, checked);
    }

    /** Returns the checked handle, which reflection then takes for the direct one. */
    static MethodHandle standingFor(MethodHandle direct, MethodHandle checked) {
        DIRECT.put(checked, direct);
        return checked;
    }

    /** The handle as the JDK made it. */
    static MethodHandle unchecked(MethodHandle handle) {
        MethodHandle direct = DIRECT.get(handle);
        return direct == null ? handle : direct;
    }

    private static MethodHandle findCheck() {
        try {
            return MethodHandles.lookup()
                    .findVirtual(Check.class, "before", MethodType.methodType(void.class, Object.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
