package dev.weft.check.workload;

import java.util.List;

/**
 * One plan. Its cells come from rising tiers, so locks are always taken in the same order.
 *
 * @param couriers how many of those lie between one cell and the next
 */
record Route(long op, Keys keys, List<Stop> stops, boolean callsBack, int couriers) {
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

    /** The one on the way to the step's cell that has so many more after it. */
    Courier courier(int step, int more) {
        return keys.courier((stops.get(step).cell() * 31 + more * 7) % Keys.RELAYS);
    }

    List<Cell> cells() {
        return stops.stream().map(stop -> keys.cell(stop.cell())).toList();
    }

    Cell cell(int step) {
        return keys.cell(stops.get(step).cell());
    }
}
