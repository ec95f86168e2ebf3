package dev.weft.loop;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A lock for a few steps that never block. A thread that parked for a monitor might not be let back onto a carrier while
 * its object is being saved, and the saver could be waiting in line behind it. Not re-entrant.
 */
public final class SpinLock implements Loop.Held {
    private final AtomicBoolean busy = new AtomicBoolean();

    /** For a try-with-resources. */
    public Loop.Held lock() {
        while (!busy.compareAndSet(false, true)) {
            Thread.onSpinWait();
        }
        return this;
    }

    @Override
    public void close() {
        busy.set(false);
    }
}
