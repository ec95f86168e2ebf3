package dev.weft.bench.load;

import dev.weft.bench.measure.Counters;
import dev.weft.bench.measure.Violations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** For each object, the visits that clients were told of, and those that failed or cancelled plans may have made. */
public final class Tally {
    private static final long TOLD = 1;
    private static final long POSSIBLE = 1L << 32;

    private final Region region;

    /** The possible visits are in the upper half, so that tallies add up as plain numbers. */
    private final long[] counts;

    public Tally(Region region) {
        this.region = region;
        this.counts = new long[region.objects()];
    }

    void addTold(Trip trip) {
        add(trip, TOLD);
    }

    void addPossible(Trip trip) {
        add(trip, POSSIBLE);
    }

    private void add(Trip trip, long visit) {
        counts[trip.shipment() - region.first()] += trip.callsBack() ? 2 * visit : visit;
        for (int facility : trip.facilities()) {
            counts[facility - region.first()] += visit;
        }
    }

    public void write(Path file) throws IOException {
        Counters.write(file, counts);
    }

    /** Adds another driver's. */
    public void addFrom(Path file) throws IOException {
        long[] other = Counters.read(file);
        Arrays.setAll(counts, i -> counts[i] + other[i]);
    }

    /** Notes each counter that did not rise by what clients were told, plus at most what was possible. */
    public void check(long[] before, long[] after, Violations violations) {
        for (int i = 0; i < counts.length; i++) {
            long told = counts[i] % POSSIBLE;
            long possible = counts[i] / POSSIBLE;
            long rise = after[i] - before[i];
            if (rise < told || rise > told + possible) {
                violations.add(
                        Violations.Kind.WRONG_COUNTER,
                        "the counter of object " + (region.first() + i) + " rose by " + rise + "; clients were"
                                + " told of " + told + " visits, and " + possible + " more were possible");
            }
        }
    }
}
