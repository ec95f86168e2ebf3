package dev.weft.thread.submission;

import dev.weft.thread.submission.Ledger.Place;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a primary keeps in its heap of a submission that has not ended. The next primary makes it anew from the head. */
final class Unfinished {
    /** A member's request. */
    record Joiner(long member, long request) {}

    /**
     * The search for a node that can read the task.
     *
     * @param tried the node that has declined last. The next is the youngest that is older
     * @param count how many have declined since the newest node joined
     */
    record Search(long tried, int count) {}

    final int shard;
    final String id;

    /** Orders those that are due together. */
    final long number;

    /** The node that has its turn, or 0. */
    long runner;

    /** While it has no runner: when it may get one. */
    long dueNanos;

    @Nullable
    Search search;

    /** With whether each wants the outcome. */
    private @Nullable Map<Joiner, Boolean> joiners;

    Unfinished(Place place, long number) {
        this.shard = place.shard();
        this.id = place.id();
        this.number = number;
    }

    Place place() {
        return new Place(shard, id);
    }

    /** Members that are gone have withdrawn nothing, so they are looked for each time that the number has doubled. */
    void addJoiner(Joiner joiner, boolean wantsOutcome, LongPredicate isGone) {
        if (joiners == null) {
            joiners = LinkedHashMap.newLinkedHashMap(1);
        } else if (Integer.bitCount(joiners.size()) == 1) {
            joiners.keySet().removeIf(earlier -> isGone.test(earlier.member));
        }
        joiners.put(joiner, wantsOutcome);
    }

    void removeJoiner(Joiner joiner) {
        if (joiners != null && joiners.remove(joiner) != null && joiners.isEmpty()) {
            joiners = null;
        }
    }

    boolean hasJoiners() {
        return joiners != null;
    }

    void forEachJoiner(BiConsumer<Joiner, Boolean> action) {
        if (joiners != null) {
            joiners.forEach(action);
        }
    }
}
