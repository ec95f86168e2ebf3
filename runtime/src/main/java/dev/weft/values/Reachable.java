package dev.weft.values;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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
    private record Plan(Slot @Nullable [] references, boolean savesTransients) {}

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            try {
                return JdkTypes.nameOf(type).equals(JdkValues.LOGGER) ? new Plan(null, false) : plan(type);
            } catch (NoClassDefFoundError _) {
                return new Plan(new Slot[0], false); // it names a missing class, so it cannot be saved either
            }
        }
    };

    private Reachable() {}

    private static Plan plan(Class<?> type) {
        boolean savesTransients = Quirk.savesTransients(type);
        List<Slot> slots = new ArrayList<>();
        for (Field field : Internals.fields(type)) {
            Class<?> owner = field.getDeclaringClass();
            boolean followed = Internals.isJdk(owner)
                    ? CONTAINERS.contains(owner.getPackageName())
                    : savesTransients || !Modifier.isTransient(field.getModifiers());
            if (followed && !field.getType().isPrimitive() && field.getType() != String.class) {
                slots.add(new Slot(field));
            }
        }
        return new Plan(slots.toArray(new Slot[0]), savesTransients);
    }

    /** Whether the transient fields of this class are saved with it. */
    public static boolean savesTransients(Class<?> type) {
        return PLANS.get(type).savesTransients;
    }

    /** Reads a field of any class, the JDK's too. */
    public static Function<Object, @Nullable Object> getter(Field field) {
        return new Slot(field)::get;
    }

    /** Shows {@code enters} each object that the root leads to, once, and goes on through those that it accepts. */
    public static void walk(@Nullable Object root, Predicate<Object> enters) {
        if (isPlain(root)) {
            return;
        }
        Numbering seen = new Numbering();
        ArrayDeque<Object> open = new ArrayDeque<>();
        offer(root, seen, open);
        for (Object value; (value = open.pollLast()) != null; ) {
            Slot[] references = PLANS.get(value.getClass()).references;
            if (references == null || !enters.test(value)) {
                continue;
            }
            if (value instanceof Object[] array) {
                for (Object element : array) {
                    offer(element, seen, open);
                }
            }
            for (Slot slot : references) {
                offer(slot.get(value), seen, open);
            }
        }
    }

    private static void offer(@Nullable Object value, Numbering seen, ArrayDeque<Object> open) {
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
