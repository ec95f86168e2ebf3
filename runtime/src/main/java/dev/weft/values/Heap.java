package dev.weft.values;

import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows references through any objects, also those that could not be saved. It reads their fields and runs none of
 * their code, so other threads may go on changing them.
 */
final class Heap {
    /** The JDK's other classes keep nothing for the application, or lead to the whole JVM. */
    private static final Set<String> CONTAINERS = Set.of(
            "java.util", "java.util.concurrent", "java.util.concurrent.atomic", "java.util.function", "java.beans");

    private static final int ELEMENTS_PER_STEP = 16;

    private final Kinds kinds;

    private final ClassValue<List<Slot>> references = new ClassValue<>() {
        @Override
        protected List<Slot> computeValue(Class<?> type) {
            List<Slot> slots = new ArrayList<>();
            try {
                for (Field field : Internals.fields(type)) {
                    Class<?> owner = field.getDeclaringClass();
                    if (!field.getType().isPrimitive()
                            && field.getType() != String.class
                            && (kinds.isApplication(owner) || CONTAINERS.contains(owner.getPackageName()))) {
                        slots.add(new Slot(field));
                    }
                }
            } catch (NoClassDefFoundError _) {
                // A field's type is a library's optional dependency, so the fields cannot be listed.
            }
            return List.copyOf(slots);
        }
    };

    Heap(Kinds kinds) {
        this.kinds = kinds;
    }

    /** See {@link Values#walk}. */
    int walk(Object root, int limit, Predicate<Object> enters) {
        Numbering seen = new Numbering();
        ArrayDeque<Object> open = new ArrayDeque<>();
        offer(root, seen, open);
        int steps = 0;
        for (; !open.isEmpty() && steps <= limit; steps++) {
            Object value = open.remove();
            if (!enters.test(value)) {
                continue;
            }
            switch (value) {
                case Object[] array -> {
                    steps += array.length / ELEMENTS_PER_STEP;
                    for (int i = 0; i < array.length && steps <= limit; i++) {
                        offer(array[i], seen, open);
                    }
                }
                case Reference<?> reference
                when !(reference instanceof PhantomReference) -> offer(reference.get(), seen, open);
                case ThreadLocal<?> local -> offer(ThreadLocals.peek(local), seen, open);
                default -> {}
            }
            for (Slot slot : references.get(value.getClass())) {
                offer(slot.get(value), seen, open);
            }
        }
        return steps;
    }

    private void offer(@Nullable Object value, Numbering seen, ArrayDeque<Object> open) {
        if (value != null
                && !(value instanceof String || value instanceof Integer || value instanceof Long)
                && kinds.references.refOf(value) == null
                && seen.numberOrAdd(value) < 0) {
            open.add(value);
        }
    }

    private static final class ThreadLocals {
        private static final String MAP = "java.lang.ThreadLocal$ThreadLocalMap";
        private static final Slot OF_THREAD = Slot.of(Thread.class, "threadLocals");
        private static final Slot TABLE = Slot.of(Internals.jdkClass(MAP), "table");
        private static final Slot VALUE = Slot.of(Internals.jdkClass(MAP + "$Entry"), "value");

        /** The calling thread's value. {@code get} would make one if there were none. */
        @SuppressWarnings("unchecked")
        static @Nullable Object peek(ThreadLocal<?> local) {
            Object map = OF_THREAD.get(Thread.currentThread());
            for (Object entry : map == null ? Kind.NO_PARTS : (Object[]) TABLE.require(map)) {
                if (entry != null && ((Reference<Object>) entry).refersTo(local)) {
                    return VALUE.get(entry);
                }
            }
            return null;
        }
    }
}
