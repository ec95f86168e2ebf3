package dev.weft.objects;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One path from a body to each of its parts, as they once were. An object whose path is still there is still a part. So a loop that
 * lends one part after another need not walk the whole state for each.
 */
final class PartPaths {
    /** The calling thread's last walk. */
    private static final ThreadLocal<@Nullable WeakReference<PartPaths>> LAST = new ThreadLocal<>();

    /** After so many walks of one body in a row, its parts get claims. Those cost about one walk at each later save. */
    private static final int MOST_WALKS = 4;

    /** How many walks of the same body the thread had made just before this one. */
    private int earlierWalks;

    /** Number 0 is the body. */
    private final IdentityIndex objects = new IdentityIndex();

    /** For each object, its holder's number in the high half, and its place among that holder's links in the low. */
    private final LongArrayList steps = new LongArrayList();

    private PartPaths(Object body) {
        objects.numberOrAdd(body);
        steps.add(0);
        for (int holder = 0; holder < objects.size(); holder++) {
            @Nullable Object[] links = linksOf(holder);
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

    /**
     * Tells which of the candidates the body's fields lead to now. One that is new since the last walk, and that the barrier has
     * not claimed, is most likely scratch. It is looked for only if the result is asked about it, in the state as it is then.
     */
    static Predicate<Object> partsAmong(Identity identity, List<Object> candidates) {
        Object body = Objects.requireNonNull(identity.body());
        PartPaths last = maybeLast();
        if (last == null) {
            return walk(body, candidates)::contains;
        }
        boolean lacksClaims = identity.type.hasParts && identity.owner() == null;
        List<Object> likely = candidates.stream()
                .filter(one -> lacksClaims || last.includes(one) || Parts.isClaimed(one))
                .toList();
        if (!last.stillLeadToAll(body, likely)) {
            if (last.includes(body) && last.earlierWalks + 1 >= MOST_WALKS) {
                Parts.watch(identity);
            }
            return walk(body, candidates)::contains;
        }
        Set<Object> parts = last.among(likely);
        return new Predicate<>() {
            private boolean hasWalked;

            @Override
            public boolean test(Object candidate) {
                if (!hasWalked && !parts.contains(candidate)) {
                    hasWalked = true;
                    parts.addAll(walk(body, candidates));
                }
                return parts.contains(candidate);
            }
        };
    }

    /** The candidates that the body's fields lead to now. It costs a walk unless all of them were parts at the last one. */
    static Collection<Object> exactPartsAmong(Object body, List<Object> candidates) {
        PartPaths last = maybeLast();
        if (last != null && last.stillLeadToAll(body, candidates)) {
            return candidates;
        }
        return mayLeadToAny(body, candidates) ? walk(body, candidates) : List.of();
    }

    /** Quicker than a walk, since it notes no paths, and no object that leads nowhere. */
    private static boolean mayLeadToAny(Object body, List<Object> candidates) {
        IdentityIndex sought = new IdentityIndex();
        candidates.forEach(sought::numberOrAdd);
        IdentityIndex holders = new IdentityIndex();
        holders.numberOrAdd(rootsOf(body));
        for (int holder = 0; holder < holders.size(); holder++) {
            for (Object link : Reachable.linksOf(holders.items().get(holder))) {
                if (link == null || link instanceof String) {
                    continue;
                }
                if (sought.find(link) >= 0) {
                    return true;
                }
                if (Reachable.linksOf(link).length > 0 && !Immutables.isAtom(link) && !(link instanceof Identity)) {
                    holders.numberOrAdd(link);
                }
            }
        }
        return false;
    }

    /** The body's transient fields count too, since its methods read those as they do any other. */
    private static @Nullable Object[] rootsOf(Object body) {
        return Fields.references(body.getClass()).stream()
                .map(slot -> slot.get(body))
                .toArray();
    }

    private @Nullable Object[] linksOf(int holder) {
        Object object = objects.items().get(holder);
        return holder > 0 ? Reachable.linksOf(object) : rootsOf(object);
    }

    private static @Nullable PartPaths maybeLast() {
        WeakReference<PartPaths> last = LAST.get();
        return last == null ? null : last.get();
    }

    private static Set<Object> walk(Object body, List<Object> candidates) {
        PartPaths paths = new PartPaths(body);
        PartPaths last = maybeLast();
        paths.earlierWalks = last != null && last.includes(body) ? last.earlierWalks + 1 : 0;
        LAST.set(new WeakReference<>(paths));
        return paths.among(candidates);
    }

    private boolean includes(Object candidate) {
        return objects.find(candidate) >= 0;
    }

    private Set<Object> among(List<Object> candidates) {
        Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
        candidates.stream().filter(this::includes).forEach(parts::add);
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
                if (linksOf(holder)[(int) steps.getLong(number)] != all.get(number)) {
                    return false;
                }
                number = holder;
            }
        }
        return all.getFirst() == body;
    }
}
