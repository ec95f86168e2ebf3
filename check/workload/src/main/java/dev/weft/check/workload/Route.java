package dev.weft.check.workload;

import java.util.List;

/** One plan. Its cells come from rising tiers, so locks are always taken in the same order. */
record Route(long op, Keys keys, List<Stop> stops, boolean callsBack) {
    /**
     * One visit.
     *
     * @param write the ID of its write, or 0 if it only reads
     * @param held whether the lock is kept across the onward call
     * @param recorded the client has the cell's writes up to this version on record
     */
    record Stop(int cell, long write, boolean held, long recorded) {
        boolean writes() {
            return write != 0;
        }
    }

    Cell cell(int step) {
        return keys.cell(stops.get(step).cell());
    }
}
