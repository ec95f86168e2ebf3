package dev.weft.membership;

import java.util.ArrayList;
import java.util.List;

/** A membership without controllers, for a layer that runs alone. Its lease always runs, and requests go nowhere. */
public abstract class InertMembership implements Membership {
    private final List<Listener> listeners = new ArrayList<>();

    /** Whoever plays the controllers tells these of changes. */
    public final List<Listener> listeners() {
        return listeners;
    }

    @Override
    public final void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public boolean leased() {
        return true;
    }

    @Override
    public boolean evictsInTime() {
        return leased();
    }

    @Override
    public void catchUp(long epoch) {}

    @Override
    public void complain(long peer) {}

    @Override
    public void suspect(long peer) {}

    @Override
    public void report(long epoch, List<View.Stuck> stuck) {}

    @Override
    public void notice(long epoch) {}

    @Override
    public long noticedEpoch() {
        return view().epoch();
    }

    /** All members are in one process, and share its clock. */
    @Override
    public long toClusterTime(long nanos) {
        return nanos;
    }

    @Override
    public long nanosUntil(long clusterTime, long nowNanos) {
        return clusterTime - nowNanos;
    }

    @Override
    public void place(byte[] report) {}
}
