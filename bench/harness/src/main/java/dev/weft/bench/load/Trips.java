package dev.weft.bench.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** Draws plans. Not thread-safe. */
final class Trips {
    private static final double CALLBACK_SHARE = 0.6;

    private final Setup setup;
    private final RandomGenerator random;

    /** At each rank in a tier, the weight of the ranks up to it. */
    private final double[] cumulative;

    /** In {@code peak}, the shipments being planned, by their index in the region. */
    private final BitSet busy = new BitSet();

    Trips(Setup setup, RandomGenerator random) {
        this.setup = setup;
        this.random = random;
        cumulative = new double[setup.region().tierSize()];
        Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -setup.profile().zipfExponent()));
        for (int rank = 1; rank < cumulative.length; rank++) {
            cumulative[rank] += cumulative[rank - 1];
        }
    }

    /** Whether a shipment is free to be drawn. */
    boolean hasNext(int livePlans) {
        return setup.profile() != Profile.PEAK || livePlans < ownShipments();
    }

    Trip next() {
        Region region = setup.region();
        boolean peak = setup.profile() == Profile.PEAK;
        int[] facilities = new int[random.nextInt(4, Region.TIERS + 1)];
        for (int tier = 0; tier < facilities.length; tier++) {
            int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
            int rank = found >= 0 ? found : -found - 1;
            facilities[tier] = region.first() + region.shipments() + tier * cumulative.length + rank;
        }
        return new Trip(
                random.nextLong(),
                region.first() + (peak ? takeIdleShipment() : random.nextInt(region.shipments())),
                facilities,
                !peak,
                random.nextDouble() < CALLBACK_SHARE,
                peak ? region.first() + random.nextInt(region.quotes()) : -1);
    }

    void finished(Trip trip) {
        busy.clear(trip.shipment() - setup.region().first());
    }

    /** Drivers cannot see each other's plans, so each has its own share of the shipments. */
    private int takeIdleShipment() {
        int index;
        do {
            index = random.nextInt(ownShipments()) * setup.drivers() + setup.driver();
        } while (busy.get(index));
        busy.set(index);
        return index;
    }

    private int ownShipments() {
        return setup.region().shipments() / setup.drivers();
    }
}
