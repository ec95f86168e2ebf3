package dev.weft.objects;

import dev.weft.thread.Frame;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;

/** Field access that the weaver cannot see into. */
final class Reflection {
    private Reflection() {}

    /** Whether the accessor works on a field of its first argument, rather than calling or storing it. */
    static boolean reachesField(Object accessor) {
        return switch (accessor) {
            case VarHandle handle -> !handle.coordinateTypes().isEmpty();
            case Field field -> !Modifier.isStatic(field.getModifiers());
            case MethodHandle handle ->
                handle.describeConstable()
                        .map(desc -> desc instanceof DirectMethodHandleDesc direct
                                && (direct.kind() == DirectMethodHandleDesc.Kind.GETTER
                                        || direct.kind() == DirectMethodHandleDesc.Kind.SETTER))
                        .orElse(false);
            default -> true;
        };
    }

    /** Notes the field as changed, or all fields if the accessor does not tell which. */
    static void note(Frame frame, Object accessor) {
        long mask = accessor instanceof Field field && !Modifier.isTransient(field.getModifiers())
                ? 1L << SharedType.bit(field)
                : -1;
        frame.written |= mask;
        frame.reached |= mask;
    }
}
