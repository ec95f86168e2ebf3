package dev.weft.sim;

import org.jspecify.annotations.Nullable;

/** How one seed went. The violation is null if there was none. */
record Result(
        long seed,
        @Nullable String violation,
        long events,
        long simulatedNanos,
        int faults,
        int plans,
        int succeeded) {}
