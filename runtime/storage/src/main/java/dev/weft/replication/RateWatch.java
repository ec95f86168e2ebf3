package dev.weft.replication;

import dev.weft.loop.Loop;
import dev.weft.placement.WriteRate;
import java.util.Arrays;
import java.util.function.Consumer;

/** Counts one primary's writes, and keeps its shard's {@link WriteRate} in the map roughly true. A quiet shard sets no timer. */
final class RateWatch {
    private static final long SECOND = 1_000_000_000;
    private static final long WINDOW_NANOS = 10 * SECOND;

    /** Windows begin once this many writes have come within the length of one. */
    private static final int WRITES_TO_BEGIN = 64;

    private final Loop loop;
    private final Consumer<WriteRate> reports;

    /** The last windows' rates. Until it has its own, a new primary goes by the last one's. */
    private final int[] rates;

    private WriteRate known;
    private int oldest;
    private long writes;
    private long sinceNanos;
    private boolean isCounting;
    private boolean hasEnded;

    RateWatch(Loop loop, WriteRate known, Consumer<WriteRate> reports) {
        this.loop = loop;
        this.known = known;
        this.reports = reports;
        rates = new int[] {known.high(), known.low(), known.high()};
        sinceNanos = loop.nanoTime();
        if (known.high() > 0) {
            beginWindow();
        }
    }

    void wrote() {
        if (++writes >= WRITES_TO_BEGIN && !isCounting) {
            writes = 0;
            if (loop.nanoTime() - sinceNanos < WINDOW_NANOS) {
                beginWindow();
            }
            sinceNanos = loop.nanoTime();
        }
    }

    /** The line has a new revision, so a report that was under way has been ignored. No other view confirms a report. */
    void mapSays(WriteRate rate) {
        known = rate;
    }

    void end() {
        hasEnded = true;
    }

    private void beginWindow() {
        isCounting = true;
        sinceNanos = loop.nanoTime();
        loop.schedule(WINDOW_NANOS, this::endWindow);
    }

    private void endWindow() {
        if (hasEnded) {
            return;
        }
        rates[oldest] = (int) (writes * SECOND / Math.max(WINDOW_NANOS, loop.nanoTime() - sinceNanos));
        oldest = (oldest + 1) % rates.length;
        writes = 0;
        var seen = Arrays.stream(rates).summaryStatistics();
        WriteRate rate = new WriteRate(seen.getMin(), seen.getMax());
        boolean isNews = rate.differsFrom(known);
        if (isNews) {
            known = rate;
            reports.accept(rate);
        }
        isCounting = false;
        if (isNews || rate.high() > 0) {
            beginWindow();
        }
    }
}
