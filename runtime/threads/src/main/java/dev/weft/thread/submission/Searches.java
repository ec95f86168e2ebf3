package dev.weft.thread.submission;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.submission.Ledger.Place;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Goes through the submissions of each shard that has any: when its service starts, and then once an hour. It takes up those that have
 * not ended, and deletes expired ones and needless pages. Guarded by the loop lock.
 */
final class Searches {
    /** A shard is searched in parts, so that the interrupts and errors of a failover do not wait for that. */
    private static final int PARTS = 128;

    private static final long FIRST_GAP_NANOS = 2 * Limits.MILLI;
    private static final long LATER_GAP_NANOS = 50 * Limits.MILLI;
    private static final long REST_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** IDs go by the wall clock, which may jump. So a search that is not yet due reads it this often. */
    private static final long CLOCK_GAP_NANOS = 10_000 * Limits.MILLI;

    private final LocalMember local;
    private final Ledger ledger;
    private final Turns turns;

    /** The next step for each shard that is served here and has submissions. */
    private final Map<Integer, Loop.Timer> steps = new HashMap<>();

    Searches(LocalMember local, Ledger ledger, Turns turns) {
        this.local = local;
        this.ledger = ledger;
        this.turns = turns;
    }

    void serving(int shard) {
        if (ledger.hasFlag(shard)) {
            plan(shard, 0, () -> search(shard, 0, FIRST_GAP_NANOS));
        }
    }

    /** A submission is about to be stored in the shard. */
    void used(int shard) {
        if (!steps.containsKey(shard)) {
            rest(shard, ledger.nowMillis());
        }
    }

    /** Those that may have submissions on the agenda. */
    List<Integer> shards() {
        return steps.isEmpty() ? List.of() : List.copyOf(steps.keySet());
    }

    /** Returns whether the shard had submissions. */
    boolean stop(int shard) {
        Loop.Timer next = steps.remove(shard);
        if (next != null) {
            next.cancel();
        }
        return next != null;
    }

    private void plan(int shard, long nanos, Runnable step) {
        steps.put(shard, local.loop.schedule(nanos, () -> {
            if (ledger.mayRead(shard)) {
                step.run();
            } else if (local.serves(shard)) {
                plan(shard, Limits.TICK_NANOS, step);
            }
        }));
    }

    private void rest(int shard, long sinceMillis) {
        if (Math.abs(ledger.nowMillis() - sinceMillis) > REST_MILLIS) {
            search(shard, 0, LATER_GAP_NANOS);
        } else {
            plan(shard, CLOCK_GAP_NANOS, () -> rest(shard, sinceMillis));
        }
    }

    private void search(int shard, int part, long gapNanos) {
        for (Ref key : local.shards().refs(shard, SubmissionKeys.FLAG.bytes(), part, PARTS)) {
            if (!key.equals(SubmissionKeys.FLAG)) {
                visit(new Place(shard, SubmissionKeys.idOf(key)), key);
            }
        }
        if (part + 1 < PARTS) {
            plan(shard, gapNanos, () -> search(shard, part + 1, gapNanos));
        } else {
            rest(shard, ledger.nowMillis());
        }
    }

    private void visit(Place place, Ref key) {
        Head head = ledger.read(place, false);
        boolean isPage = SubmissionKeys.isPage(key);
        if (head == null || (isPage && SubmissionKeys.indexOf(key) >= head.pages)) {
            if (ledger.mayWrite(place.shard())) {
                ledger.delete(place, key);
            }
        } else if (!isPage && !head.hasEnded()) {
            var _ = turns.track(place, head);
        }
    }
}
