package dev.weft.thread.metrics;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the rates of the objects that are most often named, over the last five to ten seconds, in bounded space.
 * When the table is full every count falls by one (Misra and Gries), so only rare objects are forgotten.
 */
final class HeavyHitters {
    private static final int CAPACITY = 512;
    private static final long WINDOW_NANOS = 5_000 * Limits.MILLI;

    private Object2IntOpenHashMap<Ref> current = new Object2IntOpenHashMap<>();
    private Object2IntOpenHashMap<Ref> previous = new Object2IntOpenHashMap<>();
    private long previousSince;
    private long currentSince;

    HeavyHitters(long nowNanos) {
        previousSince = nowNanos;
        currentSince = nowNanos;
    }

    void add(Ref ref, long nowNanos) {
        advance(nowNanos);
        current.addTo(ref, 1);
        if (current.size() > CAPACITY) {
            for (var entries = current.object2IntEntrySet().fastIterator(); entries.hasNext(); ) {
                var entry = entries.next();
                if (entry.setValue(entry.getIntValue() - 1) == 1) {
                    entries.remove();
                }
            }
        }
    }

    /** Leaves out objects that were named only once, since that says nothing of their rate. */
    List<Ref> frequent(long nowNanos) {
        advance(nowNanos);
        Object2IntOpenHashMap<Ref> both = previous.clone();
        current.forEach(both::addTo);
        return both.object2IntEntrySet().stream()
                .filter(entry -> entry.getIntValue() > 1)
                .map(Map.Entry::getKey)
                .toList();
    }

    double perSecond(Ref ref, long nowNanos) {
        return (current.getInt(ref) + previous.getInt(ref)) * 1e9 / Math.max(1e9, (double) (nowNanos - previousSince));
    }

    private void advance(long nowNanos) {
        long windows = (nowNanos - currentSince) / WINDOW_NANOS;
        if (windows > 0) {
            previous = windows == 1 ? current : new Object2IntOpenHashMap<>();
            current = new Object2IntOpenHashMap<>();
            currentSince += windows * WINDOW_NANOS;
            previousSince = currentSince - WINDOW_NANOS;
        }
    }
}
