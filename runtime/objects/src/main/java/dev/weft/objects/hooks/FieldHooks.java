package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.objects.Borrowed;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.shared.FieldMarks;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Use;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What woven code calls around a shared object's fields: it marks those of its own object, and asks for those of others. */
public final class FieldHooks {
    private static final Use[] USES = Use.values();

    private FieldHooks() {}

    public static void written(Frame frame, long mask) {
        if ((frame.written & mask) != mask) {
            frame.written |= mask;
        }
    }

    /** A transient field's mask has all the bits. */
    public static void reached(Frame frame, long mask) {
        if ((frame.reached & frame.walked & mask) != mask) {
            frame.reach(mask);
        }
    }

    /** The method only adds, finds or removes elements of the field's value, if that is a collection of the JDK's. */
    public static void reachedElements(Frame frame, long mask) {
        if ((frame.reached & mask) != mask) {
            frame.reachElements(mask);
        }
    }

    public static void readOnly(Frame frame, long mask) {
        if (!frame.keepsPart) {
            frame.keepsPart = true;
        }
        readOnlyOnce(frame, mask);
    }

    /** The field that is read or assigned has an immutable object. */
    public static void usedValue(Frame frame) {
        if (!frame.keepsValue) {
            frame.keepsValue = true;
        }
    }

    /** The field's array is only measured, or stored into under a mark of its own, before the frame can unwind. */
    public static void readOnlyOnce(Frame frame, long mask) {
        if ((frame.readOnly & mask) != mask) {
            frame.readOnly |= mask;
        }
    }

    public static void looked(Frame frame, long mask) {
        FieldMarks.looked(frame, mask);
    }

    public static boolean reports(Frame frame) {
        return FrameReports.areWanted(frame);
    }

    /** Before the field is given the value, if the frame {@link #reports}. */
    public static void assigning(@Nullable Object value, Frame frame, long mask) {
        if (WriteBarrier.isArmed() || frame.isBesideHolder()) {
            FrameReports.assigning(frame, mask, value);
        }
    }

    /** As {@link CallHooks#frameIn}, for any object. */
    public static @Nullable Frame frameOf(@Nullable Object target) {
        return CallHooks.frameIn(Identity.of(target));
    }

    /** Comes before a cast or a test for a type of collection that the view of another object's field cannot have. */
    public static @Nullable Object uncovered(@Nullable Object value) {
        return value instanceof Proxy proxy ? Borrowed.uncover(proxy) : value;
    }

    /** The method only looks things up in the field's value. */
    public static void searched(@Nullable Object value, Frame frame, long mask) {
        if (value == null || isUnchangedByLookups(value)) {
            readOnly(frame, mask);
        } else {
            reachedElements(frame, mask);
        }
    }

    /** Not a LinkedHashMap, whose get may reorder it, nor anything that would run application code on its contents. */
    private static boolean isUnchangedByLookups(Object value) {
        Class<?> type = value.getClass();
        return type == HashMap.class
                || type == ArrayList.class
                || type == HashSet.class
                || type == ConcurrentHashMap.class
                || type == ArrayDeque.class
                || type == LinkedHashSet.class
                || (type == TreeMap.class && ((TreeMap<?, ?>) value).comparator() == null)
                || (type == TreeSet.class && ((TreeSet<?>) value).comparator() == null);
    }

    /** Whether the calling thread may read the target's field directly. If so, marks what that reaches and reads. */
    public static boolean readsHere(@Nullable Object target, long reaches, long field) {
        Frame frame = frameOf(target);
        if (frame != null) {
            reached(frame, reaches);
            looked(frame, field);
            usedValue(frame);
        }
        return frame != null;
    }

    public static @Nullable Object read(Object target, String key, long mask, int use) throws Throwable {
        Identity identity = Identity.require(target);
        return ObjectSpace.currentDispatch().read(identity, identity.type.operation(key), mask, USES[use]);
    }

    public static void write(Object target, String key, @Nullable Object value) throws Throwable {
        CallHooks.call(target, key, new @Nullable Object[] {value});
    }

    /** Before a Field, VarHandle, field updater or direct getter or setter is applied to the target. */
    public static void reflecting(Object accessor, @Nullable Object target, boolean writes) {
        Identity identity = Identity.of(target);
        if (target != null && identity == null) {
            TransientHooks.reflecting(accessor, target, writes);
        }
        if (target == null || identity == null || !Reflection.reachesField(accessor)) {
            return;
        }
        Frame frame = CallHooks.frameIn(identity);
        if (frame == null) {
            throw new RefusedError("Reflection was used on a field of " + identity.ref
                    + " from outside that object, where" + " its fields are blank. Call one of its methods instead.");
        }
        Reflection.note(frame, accessor, target, writes);
    }
}
