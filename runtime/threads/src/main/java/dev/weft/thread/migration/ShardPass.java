package dev.weft.thread.migration;

import dev.weft.inspect.MigrationProgress.Skipped;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One primary's way through a shard: it counts the older states, and then lists them again, a few at a time, to have each
 * tried. None of this is stored, so the next primary begins anew with those that are left. Guarded by the loop lock.
 */
final class ShardPass {
    private static final int KEYS_PER_PART = 512;
    private static final int MOST_LISTED = 100;
    private static final long LEAST_RETRY_GAP_NANOS = 50 * Limits.MILLI;
    private static final long MOST_RETRY_GAP_NANOS = 10_000 * Limits.MILLI;

    final int shard;
    private final OlderStates states;
    private final int parts;
    private final ArrayDeque<Ref> due = new ArrayDeque<>();
    private final List<Ref> postponed = new ArrayList<>();
    private final Map<Ref, String> listed = new LinkedHashMap<>();

    private int partsCounted;
    private int partsListed;
    private long found;
    private long taken;
    private long skipped;
    private long retriedNanos;
    private long retryGapNanos;

    /** The shard's newest record when the pass ended, or -1 until then. */
    private long endStamp = -1;

    ShardPass(int shard, long keys, OlderStates states) {
        this.shard = shard;
        this.states = states;
        this.parts = (int) (keys / KEYS_PER_PART) + 1;
    }

    boolean isCounted() {
        return partsCounted == parts;
    }

    /** Returns the objects that it has counted. */
    List<Ref> countPart() {
        List<Ref> refs = states.find(shard, partsCounted++, parts);
        found += refs.size();
        if (isCounted() && found == 0) {
            partsListed = parts;
        }
        return refs;
    }

    boolean hasMore() {
        return !due.isEmpty() || partsListed < parts;
    }

    /** Only if it {@link #hasMore}. Null if the next part has no older state. */
    @Nullable
    Ref take() {
        if (due.isEmpty()) {
            due.addAll(states.find(shard, partsListed++, parts));
        }
        taken += due.isEmpty() ? 0 : 1;
        return due.poll();
    }

    void postpone(Ref ref) {
        taken--;
        postponed.add(ref);
    }

    boolean hasPostponed() {
        return !postponed.isEmpty();
    }

    /** Does so less and less often. */
    void resumePostponed(long nowNanos) {
        if (hasPostponed() && (retryGapNanos == 0 || nowNanos - retriedNanos > retryGapNanos)) {
            retriedNanos = nowNanos;
            retryGapNanos = Math.clamp(2 * retryGapNanos, LEAST_RETRY_GAP_NANOS, MOST_RETRY_GAP_NANOS);
            due.addAll(postponed);
            postponed.clear();
        }
    }

    /** Returns whether the object is among those that are listed. */
    boolean skip(Ref ref, String reason) {
        return ++skipped <= MOST_LISTED && listed.put(ref, reason) == null;
    }

    /** Whether an object that it lists has been saved or deleted since. */
    boolean isOutdated() {
        return listed.keySet().stream().anyMatch(ref -> !states.has(shard, ref));
    }

    long skipped() {
        return skipped;
    }

    List<Skipped> skippedObjects() {
        return listed.entrySet().stream()
                .map(entry -> new Skipped(entry.getKey().toString(), entry.getValue()))
                .toList();
    }

    /** It is too high by those that their own methods have saved or deleted since they were counted. */
    long waiting() {
        long left = partsListed == parts ? (long) due.size() + postponed.size() : found - taken;
        return found == 0 || hasEnded() ? 0 : Math.max(1, left); // the last may be being tried
    }

    void end(long stamp) {
        endStamp = stamp;
    }

    boolean hasEnded() {
        return endStamp >= 0;
    }

    /** Whether it has ended, and no crash can take back what it wrote. */
    boolean isDone() {
        return hasEnded() && states.isSaved(shard, endStamp);
    }
}
