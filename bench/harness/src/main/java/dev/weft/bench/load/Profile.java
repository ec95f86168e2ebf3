package dev.weft.bench.load;

import java.util.Locale;

/** The three kinds of load. */
public enum Profile {
    /** Kestrel's busiest hour: facility locks are released early, and each plan waits seconds for a quote. */
    PEAK(0.99),
    /** The cost of a hop and a save. */
    PLAN(0.6),
    /** How long a lock stays held. */
    HOT(0.99);

    public static final double MEAN_QUOTE_SECONDS = 3.9;

    private final double zipfExponent;

    Profile(double zipfExponent) {
        this.zipfExponent = zipfExponent;
    }

    double zipfExponent() {
        return zipfExponent;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
