package dev.weft.objects.hooks;

import dev.weft.objects.shared.FieldMarks;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/** Field access that the weaver cannot see into. */
final class Reflection {
    private static final WeakIdentityMap<Marks> MARKS = new WeakIdentityMap<>();

    /** What any use of an accessor marks in the frame, and what a write marks besides. */
    private record Marks(long reached, long written) {}

    private Reflection() {}

    /** Whether the accessor works on a field of its first argument, rather than calling or storing it. */
    static boolean reachesField(Object accessor) {
        return switch (accessor) {
            case VarHandle handle -> !handle.coordinateTypes().isEmpty();
            case Field field -> !Modifier.isStatic(field.getModifiers());
            default -> true;
        };
    }

    /**
     * Marks the field. Where it is unknown or transient, any may have changed.
     */
    static void note(Frame frame, Object accessor, Object target, boolean writes) {
        Marks marks = MARKS.get(accessor);
        if (marks == null) {
            marks = marks(accessor instanceof Field field ? field : Fields.accessedBy(accessor, target.getClass()));
            MARKS.put(accessor, marks);
        }
        frame.reach(marks.reached);
        FieldMarks.looked(frame, marks.written);
        if (writes) {
            FrameReports.assigning(frame, marks.written);
            if (marks.written == 0) {
                FrameReports.changing(frame, null);
            }
        }
    }

    private static Marks marks(@Nullable Field field) {
        if (field == null || Modifier.isTransient(field.getModifiers())) {
            return new Marks(-1, 0);
        }
        long bit = 1L << SharedType.bit(field);
        return new Marks(field.getType().isPrimitive() ? 0 : bit, bit);
    }
}
