package dev.weft.objects;

import dev.weft.thread.Frame;
import dev.weft.values.JdkTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** What one call or task has reached outside its object, and so may have changed. For one thread. */
final class Reach {
    private static final ClassValue<Boolean> CONCURRENT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return JdkTypes.isConcurrent(type);
        }
    };

    final long startNanos = System.nanoTime();

    /** Values of statics, with the statics' names. */
    final IdentityHashMap<Object, String> roots = new IdentityHashMap<>(2);

    /** Static maps that were used only by key. What went in or came out is among the roots. */
    final IdentityHashMap<Object, String> tables = new IdentityHashMap<>(2);

    /** The statics that it has used, and whether as a whole rather than by key. */
    final Map<String, Boolean> routes = new HashMap<>(2);

    /** What it has put in each container that another thread may take it from, since the last {@link Search}. */
    final IdentityHashMap<Object, List<Object>> handed = new IdentityHashMap<>(2);

    /** Bodies that have given it something of theirs uncopied. */
    final Set<Identity> lenders = new HashSet<>();

    /** That of the calling thread's innermost frame, or else of its task. Null if it has neither. */
    static @Nullable Reach current() {
        Frame frame = ObjectSpace.frame();
        if (frame == null) {
            return Tasks.reach();
        }
        if (frame.reach == null) {
            frame.reach = new Reach();
            Loose loose = Bodies.identityIn(frame).loose;
            if (loose != null && (!loose.parts.isEmpty() || !loose.suspects.isEmpty())) {
                frame.doubt(); // before the change, so that nobody else saves it while it is unreleased
            }
        }
        return (Reach) frame.reach;
    }

    /** The calling code has the value from that static, or has put it there. Returns the value. */
    static @Nullable Object add(@Nullable Object value, String route, boolean whole) {
        Reach reach = value == null ? null : current();
        if (value != null && (value instanceof Enum || !Immutables.isAtom(value))) {
            if (reach == null) {
                Outsiders.reaching(route);
            } else {
                reach.roots.put(value, route);
                reach.routes.merge(route, whole, Boolean::logicalOr);
            }
        }
        return value;
    }

    /** Code that has used no static can only know a container of its own, unless a transient field led to a queue. */
    static void hand(Object container, @Nullable Object value) {
        if (value == null || value instanceof String || Immutables.isAtom(value)) {
            return;
        }
        Frame frame = ObjectSpace.frame();
        Reach reach =
                (frame != null && frame.reach == null && !(container instanceof BlockingQueue)) ? null : current();
        if (reach != null) {
            reach.handed.computeIfAbsent(container, _ -> new ArrayList<>(2)).add(value);
        }
    }

    /** Keeps a task that never ends from holding on to every entry that it has used. */
    void forgetEntries() {
        roots.values().removeIf(route -> !routes.getOrDefault(route, true));
    }

    static boolean isConcurrent(Object container) {
        Class<?> type = container.getClass();
        return type != ArrayList.class && type != HashMap.class && CONCURRENT.get(type);
    }
}
