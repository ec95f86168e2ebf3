package dev.weft.values.bytecode;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The instructions of one method that stand for one release of a semaphore, since no path runs two of them. */
final class ReleaseSites {
    private final Map<String, BitSet> byName = new HashMap<>();
    private final BitSet reached;

    /** For one instruction, with the names that its semaphore may have, and all that a path from it reaches, itself included. */
    ReleaseSites(int at, Set<String> names, BitSet reached) {
        names.forEach(name -> sitesOf(name).set(at));
        this.reached = reached;
    }

    Set<String> names() {
        return Set.copyOf(byName.keySet());
    }

    boolean sharesANameWith(ReleaseSites other) {
        return !Collections.disjoint(byName.keySet(), other.byName.keySet());
    }

    /** Drops each name whose instructions pass that test. */
    void dropNames(Predicate<BitSet> test) {
        byName.values().removeIf(test);
    }

    /** Joins the first fitting release that is on no path with this one, or else is added as a further release. */
    void addTo(List<ReleaseSites> releases, Predicate<ReleaseSites> fits) {
        for (ReleaseSites other : releases) {
            if (fits.test(other) && !leadsTo(other) && !other.leadsTo(this)) {
                byName.forEach((name, sites) -> other.sitesOf(name).or(sites));
                other.reached.or(reached);
                return;
            }
        }
        releases.add(this);
    }

    private boolean leadsTo(ReleaseSites other) {
        return other.byName.values().stream().anyMatch(reached::intersects);
    }

    private BitSet sitesOf(String name) {
        return byName.computeIfAbsent(name, _ -> new BitSet());
    }
}
