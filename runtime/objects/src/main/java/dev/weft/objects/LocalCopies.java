package dev.weft.objects;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.SharedObject;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.SavedLocals;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the variables of an unwound frame for an attempt, so that the originals are as they were if that is lost. What cannot change is
 * shared, and so keeps its identity. Only a few small arrays, lists and objects of the application's are copied. One instance makes one copy.
 */
final class LocalCopies {
    /** With more, a thread costs less than the copies. */
    private static final int MOST_OBJECTS = 16;

    private static final int MOST_ELEMENTS = 64;

    /** @param mould null if its objects cannot change */
    private record Layout(FieldSlot[] fields, @Nullable Object mould) {}

    private static final Layout IMMUTABLE = new Layout(new FieldSlot[0], null);

    private static final ClassValue<@Nullable Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected @Nullable Layout computeValue(Class<?> type) {
            if (isImmutable(type, new HashSet<>())) {
                return IMMUTABLE;
            }
            return isApplicationsData(type)
                    ? new Layout(
                            Fields.of(type).stream().map(FieldSlot::new).toArray(FieldSlot[]::new),
                            RawMemory.mouldOf(type))
                    : null;
        }
    };

    /** Each original that has been met, and then its copy. It is made for the first. */
    private Object @Nullable [] met;

    private int count;
    private boolean hasFailed;

    private LocalCopies() {}

    /** For an attempt's frame that has unwound: whether its variables are {@linkplain Frame#isApart apart}. */
    static boolean areApart(Frame frame) {
        if (!frame.savedLocals().hasObjects()) {
            return true;
        }
        return !frame.mayShareObjects() && maybeCopy(frame.savedLocals(), frame, frame) != null;
    }

    /** The variables of the last frame, for the other. Null if they cannot be copied. A thread that is changing them meanwhile loses the attempt. */
    static @Nullable SavedLocals maybeCopy(SavedLocals locals, Frame to, Frame from) {
        LocalCopies copies = new LocalCopies();
        SavedLocals copied = copies.copyAll(locals, to, from);
        return copies.hasFailed ? null : copied;
    }

    private SavedLocals copyAll(SavedLocals locals, Frame to, Frame from) {
        SavedLocals next = locals.next();
        return new SavedLocals(
                locals.site(),
                locals.number0(),
                locals.number1(),
                copyVariable(locals.object0(), to, from),
                copyVariable(locals.object1(), to, from),
                next == null ? null : copyAll(next, to, from));
    }

    private @Nullable Object copyVariable(@Nullable Object value, Frame to, Frame from) {
        return value == from ? to : SavedLocals.isApplications(value) ? copy(value) : value;
    }

    private @Nullable Object copy(@Nullable Object value) {
        if (value == null || hasFailed) {
            return value;
        }
        Identity identity = Identity.of(value);
        if (identity != null) {
            hasFailed = identity.body() != null; // the frame is to get another
            return value;
        }
        Class<?> type = value.getClass();
        Layout layout = type.isArray() || type == ArrayList.class ? null : LAYOUTS.get(type);
        if (layout == IMMUTABLE) {
            return value;
        }
        for (int i = 0; met != null && i < count; i += 2) {
            if (met[i] == value) {
                return met[i + 1];
            }
        }
        if (layout != null) {
            return copyFields(value, layout);
        }
        return type.isArray() ? copyArray(value) : type == ArrayList.class ? copyList((List<?>) value) : fail();
    }

    private Object copyFields(Object value, Layout layout) {
        Object copy = note(value, RawMemory.blankFrom(Objects.requireNonNull(layout.mould)));
        for (FieldSlot field : layout.fields) {
            if (field.isReference()) {
                field.set(copy, copy(field.get(value)));
            } else {
                field.copy(value, copy);
            }
        }
        return copy;
    }

    private @Nullable Object copyArray(Object array) {
        int length = Array.getLength(array);
        if (length > MOST_ELEMENTS) {
            return fail();
        }
        Object copy = note(array, Array.newInstance(array.getClass().componentType(), length));
        if (array instanceof Object[] elements) {
            for (int i = 0; i < length; i++) {
                ((@Nullable Object[]) copy)[i] = copy(elements[i]);
            }
        } else {
            System.arraycopy(array, 0, copy, 0, length);
        }
        return copy;
    }

    private @Nullable Object copyList(List<?> list) {
        if (list.size() > MOST_ELEMENTS) {
            return fail();
        }
        List<@Nullable Object> copy = note(list, new ArrayList<>(list.size()));
        for (Object element : list) {
            copy.add(copy(element));
        }
        return copy;
    }

    private <T> T note(Object original, T copy) {
        if (IdentityHashes.mayHaveOne(original)) {
            var _ = IdentityHashes.give(copy, System.identityHashCode(original));
        }
        if (count == 2 * MOST_OBJECTS) {
            hasFailed = true;
        } else {
            met = met == null ? new Object[2 * MOST_OBJECTS] : met;
            met[count++] = original;
            met[count++] = copy;
        }
        return copy;
    }

    private @Nullable Object fail() {
        hasFailed = true;
        return null;
    }

    /** A lambda's class is hidden, and the JDK's classes may keep state where no field shows it. */
    private static boolean isApplicationsData(Class<?> type) {
        Class<?> base = Classes.jdkBase(type);
        return !Classes.isJdk(type) && !type.isHidden() && (base == Object.class || base == Record.class);
    }

    /**
     * It is so for each class whose constants woven code reads without exposing its frame, so no copy is made of those. A field
     * may have a shared object, since a stale body acts as a handle.
     */
    private static boolean isImmutable(Class<?> type, Set<Class<?>> assumed) {
        if (type.isPrimitive()
                || Immutables.isAtomType(type)
                || SharedObject.class.isAssignableFrom(type)
                || !assumed.add(type)) {
            return true;
        }
        return isApplicationsData(type)
                && Modifier.isFinal(type.getModifiers())
                && Fields.of(type).stream()
                        .allMatch(field ->
                                Modifier.isFinal(field.getModifiers()) && isImmutable(field.getType(), assumed));
    }
}
