package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;

/** What a fan-out asks, and where a parent leaves its children. */
@Shared
public class Carrier {
    private int quotes;

    public String node() {
        return Weft.nodeName();
    }

    public synchronized int quote() {
        return ++quotes;
    }

    /** Each child waits at the first gate, and arrives at the second once it is cancelled. */
    public void forkChildren(int count, Gate waiting, Gate cancelled) {
        for (int i = 0; i < count; i++) {
            var _ = Weft.fork(() -> {
                waiting.passUntilInterrupted();
                cancelled.arrive();
                return true;
            });
        }
    }
}
