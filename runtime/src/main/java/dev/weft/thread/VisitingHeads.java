package dev.weft.thread;

import java.util.ArrayList;
import java.util.List;

/**
 * The strands of other members' threads that have the head. Most strands on a node only wait for a call to return, and a
 * look at one of those is a cache miss for nothing.
 */
final class VisitingHeads {
    private final List<Strand> strands = new ArrayList<>();

    void add(Strand strand) {
        if (strand.progress.slot < 0) {
            strand.progress.slot = strands.size();
            strands.add(strand);
        }
    }

    void remove(Strand strand) {
        int slot = strand.progress.slot;
        if (slot >= 0) {
            Strand last = strands.removeLast();
            if (last != strand) {
                strands.set(slot, last);
                last.progress.slot = slot;
            }
            strand.progress.slot = -1;
        }
    }

    /** A copy. It forgets the dead, whose heads never leave. */
    List<Strand> living() {
        for (int slot = strands.size() - 1; slot >= 0; slot--) {
            if (strands.get(slot).death != null) {
                remove(strands.get(slot));
            }
        }
        return new ArrayList<>(strands);
    }

    boolean isEmpty() {
        return strands.isEmpty();
    }
}
