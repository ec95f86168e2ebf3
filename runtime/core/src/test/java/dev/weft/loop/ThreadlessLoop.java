package dev.weft.loop;

/** A loop that the test's own thread drives, so it needs no lock and runs no virtual threads. */
public interface ThreadlessLoop extends Loop {
    @Override
    default Held lock() {
        return () -> {};
    }

    @Override
    default Thread newThread(Runnable body, Gate gate) {
        throw new UnsupportedOperationException();
    }
}
