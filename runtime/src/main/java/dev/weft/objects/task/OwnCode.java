package dev.weft.objects.task;

import dev.weft.objects.shared.Homes;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The closures that one run of a task is known not to have from another thread: those that it was given when it was handed
 * over, and the last ones that it has made. A <em>closure</em> is a lambda, a {@code Runnable} or a {@code Callable}.
 *
 * <p>It may leave out any closure, which then runs outside the hold. It must never have a stranger's.
 */
final class OwnCode {
    private static final int LAST_MADE = 64;

    private final @Nullable Object task;
    private final Object[] made = new Object[LAST_MADE];
    private int count;

    /** Null until it is needed. */
    private @Nullable Set<Object> given;

    /** Until the run takes a lock, no other thread can have passed it anything in a plain collection. */
    private boolean locked;

    OwnCode(@Nullable Object task) {
        this.task = task;
    }

    static boolean isClosure(@Nullable Object value) {
        return value != null
                && (value.getClass().isHidden() || value instanceof Runnable || value instanceof Callable)
                && !(value instanceof SharedObject || value instanceof TaskWrapper);
    }

    void add(Object closure) {
        if (closure != made[(count - 1) & (LAST_MADE - 1)]) {
            made[count++ & (LAST_MADE - 1)] = closure;
        }
    }

    void locking() {
        if (!locked) {
            locked = true;
            given = null;
        }
    }

    boolean has(Object closure) {
        for (int back = 1; back <= LAST_MADE; back++) {
            if (made[(count - back) & (LAST_MADE - 1)] == closure) {
                return true;
            }
        }
        if (given == null) {
            given = heldBy(task, !locked);
        }
        // The JDK composes functions, as in andThen, where no woven code sees them made.
        boolean isComposed = closure.getClass().isHidden() && closure.getClass().getClassLoader() == null;
        return given.contains(closure) || (isComposed && hasAllIn(closure));
    }

    /** Whether it has each closure that this one holds. */
    boolean hasAllIn(Object holder) {
        return heldBy(holder, true).stream().allMatch(closure -> closure == holder || has(closure));
    }

    /** Whether it holds one of the application's closures that takes no argument, and so can be given no stranger's job. */
    static boolean wrapsApplications(Object task) {
        return heldBy(task, true).stream()
                .filter(held -> held instanceof Runnable || held instanceof Callable || held instanceof Supplier)
                .anyMatch(held ->
                        Homes.isApplications(held.getClass().getNestHost().getName()));
    }

    /** The task, the closures in its fields and in their plain collections, and so on. */
    private static Set<Object> heldBy(@Nullable Object task, boolean inCollections) {
        Set<Object> found = Collections.newSetFromMap(new IdentityHashMap<>(4));
        if (task != null) {
            collect(task, inCollections, found);
        }
        return found;
    }

    /** Another thread may assign a field that is not final, as it would a mailbox. */
    private static void collect(Object closure, boolean inCollections, Set<Object> found) {
        if (!found.add(closure)) {
            return;
        }
        for (var field : Fields.of(closure.getClass())) {
            if (!Modifier.isFinal(field.getModifiers()) || field.getType().isPrimitive()) {
                continue;
            }
            Object value = Fields.read(field, closure);
            if (value != null && isClosure(value)) {
                collect(value, inCollections, found);
            } else if (inCollections && value instanceof Collection<?> all && isPlain(all)) {
                for (Object element : all.toArray()) {
                    if (!isClosure(element)) {
                        break;
                    }
                    collect(element, true, found);
                }
            }
        }
    }

    private static boolean isPlain(Collection<?> values) {
        return values.getClass() == ArrayList.class
                || values.getClass().getName().startsWith("java.util.ImmutableCollections$");
    }
}
