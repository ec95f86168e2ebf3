package dev.weft.values.revision;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of the last few large saves, for a {@link Revision}. A log costs time and memory, so a body gets one
 * only when it is saved again soon, and less often each time that its log turns out to be of no use.
 */
final class RevisionCache {
    private static final int MOST_BODIES = 8;
    private static final int LONGEST_REST = 64;

    private final ArrayDeque<SoftReference<Entry>> recent = new ArrayDeque<>();

    /** The classes that have had a large state. Saves of all others need not take the lock. */
    private final Set<Class<?>> large = ConcurrentHashMap.newKeySet();

    /** One body's. Whoever uses it has taken it out. */
    static final class Entry {
        private final Object body;
        private int rest;
        private int failures;

        Revision.@Nullable LastSave last;

        Entry(Object body) {
            this.body = body;
        }

        boolean wantsLog() {
            return rest-- <= 0;
        }

        void failed() {
            failures = Math.min(2 * failures + 1, LONGEST_REST);
            rest = failures / 2;
        }

        void succeeded() {
            failures = 0;
        }
    }

    @Nullable
    Entry take(Object body) {
        return large.contains(body.getClass()) ? remove(body) : null;
    }

    private synchronized @Nullable Entry remove(Object body) {
        for (var each = recent.iterator(); each.hasNext(); ) {
            Entry entry = each.next().get();
            if (entry != null && entry.body == body) {
                each.remove();
                return entry;
            }
        }
        return null;
    }

    synchronized void put(Entry entry) {
        large.add(entry.body.getClass());
        recent.addFirst(new SoftReference<>(entry));
        if (recent.size() > MOST_BODIES) {
            recent.removeLast();
        }
    }
}
