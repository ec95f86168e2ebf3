package dev.weft.objects;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.IdentityIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One path from a body to each of its parts, as they once were. An object whose path is still there is still a part. So a loop that
 * lends one part after another need not walk the whole state for each.
 */
final class PartPaths {
    /** The calling thread's last walk. */
    private static final ThreadLocal<@Nullable WeakReference<PartPaths>> LAST = new ThreadLocal<>();

    /** Number 0 is the body. */
    private final IdentityIndex objects = new IdentityIndex();

    /** For each object, its holder's number in the high half, and its place among that holder's links in the low. */
    private final LongArrayList steps = new LongArrayList();

    private PartPaths(Object body) {
        objects.numberOrAdd(body);
        steps.add(0);
        for (int holder = 0; holder < objects.size(); holder++) {
            @Nullable Object[] links = Reachable.linksOf(objects.items().get(holder));
            for (int place = 0; place < links.length; place++) {
                Object link = links[place];
                if (link != null
                        && !Immutables.isAtom(link)
                        && !(link instanceof Identity)
                        && objects.numberOrAdd(link) < 0) {
                    steps.add((long) holder << Integer.SIZE | place);
                }
            }
        }
    }

    /** Those of the candidates that the body's saved fields lead to now. */
    static Set<Object> partsAmong(Object body, List<Object> candidates) {
        WeakReference<PartPaths> last = LAST.get();
        PartPaths paths = last == null ? null : last.get();
        if (paths == null || !paths.stillLeadToAll(body, candidates)) {
            paths = new PartPaths(body);
            LAST.set(new WeakReference<>(paths));
        }
        Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Object candidate : candidates) {
            if (paths.objects.find(candidate) >= 0) {
                parts.add(candidate);
            }
        }
        return parts;
    }

    /** Says no once it has taken as many steps as a new walk would. */
    private boolean stillLeadToAll(Object body, List<Object> candidates) {
        List<Object> all = objects.items();
        int effort = all.size();
        for (Object candidate : candidates) {
            for (int number = objects.find(candidate); number != 0; ) {
                if (number < 0 || --effort < 0) {
                    return false;
                }
                int holder = (int) (steps.getLong(number) >> Integer.SIZE);
                if (Reachable.linksOf(all.get(holder))[(int) steps.getLong(number)] != all.get(number)) {
                    return false;
                }
                number = holder;
            }
        }
        return all.getFirst() == body;
    }
}
