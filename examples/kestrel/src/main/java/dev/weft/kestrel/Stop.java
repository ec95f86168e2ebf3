package dev.weft.kestrel;

import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.Arrays;

/** Something that plans visit. It counts them, and remembers the latest. */
@Shared
public abstract class Stop {
    private final long[] recentPlans = new long[16];
    private long visits;

    /** Stands for an address, opening hours and the like, which bring the state to 200 bytes. */
    @SuppressWarnings("unused")
    private final byte[] details = new byte[64];

    @Exposed
    public synchronized long visits() {
        return visits;
    }

    public synchronized boolean recentlySaw(long planId) {
        return Arrays.stream(recentPlans).anyMatch(id -> id == planId);
    }

    /** The node on which this object's methods run. */
    public String node() {
        return Weft.nodeName();
    }

    /** The caller holds this object's monitor. */
    protected final void record(Plan plan) {
        recentPlans[(int) (visits % recentPlans.length)] = plan.id();
        visits++;
    }
}
