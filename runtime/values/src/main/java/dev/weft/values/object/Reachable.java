package dev.weft.values.object;

import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the objects that a value would be saved with, and the arrays and nodes inside the JDK's collections among them.
 * It reads their fields and runs none of their code, so other threads may go on changing them.
 */
public final class Reachable {
    /** The JDK's other classes keep nothing for the application, or cannot be saved. */
    private static final Set<String> CONTAINERS = Set.of(
            "java.util",
            "java.util.concurrent",
            "java.util.concurrent.atomic",
            "java.util.function",
            "java.util.stream");

    /** {@code references} is null for a logger, which is saved by its name. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Plan(FieldSlot @Nullable [] references, boolean savesTransients) {}

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            try {
                return Loggers.isSavedByName(type) ? new Plan(null, false) : plan(type);
            } catch (NoClassDefFoundError _) {
                return new Plan(new FieldSlot[0], false); // it names a missing class, so it cannot be saved either
            }
        }
    };

    private Reachable() {}

    private static Plan plan(Class<?> type) {
        boolean savesTransients = TransientFields.areSaved(type);
        List<FieldSlot> slots = new ArrayList<>();
        for (Field field : Fields.of(type)) {
            Class<?> owner = field.getDeclaringClass();
            boolean followed = Classes.isJdk(owner)
                    ? CONTAINERS.contains(owner.getPackageName())
                    : savesTransients || !Modifier.isTransient(field.getModifiers());
            if (followed && !field.getType().isPrimitive() && field.getType() != String.class) {
                slots.add(new FieldSlot(field));
            }
        }
        return new Plan(slots.toArray(new FieldSlot[0]), savesTransients);
    }

    /** Whether the transient fields of this class are saved with it. */
    public static boolean savesTransients(Class<?> type) {
        return PLANS.get(type).savesTransients;
    }

    /** Shows {@code enters} each object that the root leads to, once, and goes on through those that it accepts. */
    public static void walk(@Nullable Object root, Predicate<Object> enters) {
        if (isPlain(root)) {
            return;
        }
        IdentityIndex seen = new IdentityIndex();
        ArrayDeque<Object> open = new ArrayDeque<>();
        offer(root, seen, open);
        for (Object value; (value = open.pollLast()) != null; ) {
            FieldSlot[] references = PLANS.get(value.getClass()).references;
            if (references == null || !enters.test(value)) {
                continue;
            }
            if (value instanceof Object[] array) {
                for (Object element : array) {
                    offer(element, seen, open);
                }
            }
            for (FieldSlot slot : references) {
                offer(slot.get(value), seen, open);
            }
        }
    }

    /** What {@link #walk} goes on to from this object, with nulls and plain values. The array must not be changed. */
    public static @Nullable Object[] linksOf(Object value) {
        if (value instanceof Object[] array) {
            return array;
        }
        FieldSlot[] references = PLANS.get(value.getClass()).references;
        @Nullable Object[] links = new Object[references == null ? 0 : references.length];
        for (int i = 0; references != null && i < links.length; i++) {
            links[i] = references[i].get(value);
        }
        return links;
    }

    private static void offer(@Nullable Object value, IdentityIndex seen, ArrayDeque<Object> open) {
        if (value != null && !isPlain(value) && seen.numberOrAdd(value) < 0) {
            open.add(value);
        }
    }

    private static boolean isPlain(@Nullable Object value) {
        return value == null
                || value instanceof String
                || value instanceof Integer
                || value instanceof Long
                || value instanceof Double;
    }
}
