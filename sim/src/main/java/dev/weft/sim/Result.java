package dev.weft.sim;

import org.jspecify.annotations.Nullable;

/** How one seed went. The violation is null if there was none, and so is the open bug that showed. */
record Result(
        long seed,
        @Nullable String violation,
        @Nullable String knownBug,
        long events,
        long simulatedNanos,
        int faults,
        int plans,
        int succeeded) {}
