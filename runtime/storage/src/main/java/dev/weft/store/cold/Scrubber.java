package dev.weft.store.cold;

import dev.weft.loop.Loop;
import java.util.function.Supplier;

/** Reads every cold value now and then, at about a megabyte a second. So damage is found and mended while the other copies are whole. */
final class Scrubber {
    private static final long STEP_NANOS = 250_000_000;
    private static final long REST_NANOS = 600_000_000_000L;

    private final Loop loop;
    private final ReadCache cache;
    private final Supplier<Walk> walks;
    private boolean hasBegun;

    Scrubber(Loop loop, ReadCache cache, Supplier<Walk> walks) {
        this.loop = loop;
        this.cache = cache;
        this.walks = walks;
    }

    /** There are cold values. */
    void begin() {
        if (!hasBegun) {
            hasBegun = true;
            loop.schedule(STEP_NANOS, () -> goOn(walks.get()));
        }
    }

    private void goOn(Walk walk) {
        walk.readSome((_, entries) -> entries.forEach(entry -> cache.take(entry.location())), () -> {
            if (walk.isAtEnd()) {
                loop.schedule(REST_NANOS, () -> goOn(walks.get()));
            } else {
                loop.schedule(STEP_NANOS, () -> goOn(walk));
            }
        });
    }
}
