package dev.weft.check.workload;

import dev.weft.Shared;

/** Notes what one submission's attempts do, apart from all that the runtime keeps of it. */
@Shared
class Logbook {
    static final int STEPS = 3;

    /**
     * @param overlaps calls of an attempt that was no longer the latest
     * @param reruns runs of a step, and other results of it, after an attempt had gone on from it
     * @param result what the steps' first results add up to
     */
    record Page(int attempts, int overlaps, int reruns, int charges, long result) {}

    private final int[] runs = new int[STEPS];
    private final long[] results = new long[STEPS];
    private int attempts;
    private int overlaps;
    private int reruns;
    private int charges;

    /** Returns the attempt's number. */
    synchronized int begin() {
        return ++attempts;
    }

    synchronized void visit(int attempt) {
        overlaps += attempt == attempts ? 0 : 1;
    }

    /** Returns a number that no other run of any step gives. */
    synchronized long run(int attempt, int step) {
        visit(attempt);
        reruns += results[step] == 0 ? 0 : 1;
        return (long) ++runs[step] << (16 * step);
    }

    synchronized void wentOn(int attempt, int step, long result) {
        visit(attempt);
        if (results[step] == 0) {
            results[step] = result;
        }
        reruns += results[step] == result ? 0 : 1;
    }

    synchronized int charge() {
        return ++charges;
    }

    synchronized Page read() {
        return new Page(attempts, overlaps, reruns, charges, results[0] + results[1] + results[2]);
    }
}
