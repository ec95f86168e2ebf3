package dev.weft.objects.shared;

import dev.weft.values.graph.ObjectTable;
import dev.weft.values.object.Reachable;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The classes whose {@link Caches caches} one body's code has used, and whether the body has a part of such a class. Most such
 * classes are a library's, and are in no state. The body is walked only after a new class is added; a save shows its new parts.
 */
final class UsedCaches {
    private volatile Set<Class<?>> classes = Set.of();

    /** The value of {@link #classes} that a walk has looked for to its end; null if parts may have come unseen since. */
    private volatile @Nullable Set<Class<?>> sought;

    private volatile boolean found;

    boolean covers(Class<?> type) {
        return found || classes.contains(type);
    }

    synchronized void add(Class<?> type) {
        Set<Class<?>> more = new HashSet<>(classes);
        more.add(type);
        classes = more;
    }

    /** The body has been written with these objects, if they are known. */
    void saved(@Nullable ObjectTable table) {
        Set<Class<?>> wanted = classes;
        if (table == null) {
            sought = null;
        } else if (!found
                && table.objects().stream().anyMatch(part -> part != null && wanted.contains(part.getClass()))) {
            found = true;
        }
    }

    boolean anyIn(Object body) {
        Set<Class<?>> wanted = classes;
        if (!found && sought != wanted) {
            Reachable.walk(body, value -> {
                if (wanted.contains(value.getClass())) {
                    found = true;
                }
                return !found && (value == body || !Immutables.isAtom(value));
            });
            sought = wanted;
        }
        return found;
    }
}
