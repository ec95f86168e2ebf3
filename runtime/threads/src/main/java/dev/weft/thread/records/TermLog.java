package dev.weft.thread.records;

import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import dev.weft.thread.base.LocalMember;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's log that this node leads and has read, for one term. Links name a log by this object, so nothing that was known of
 * one term is ever believed of the next.
 */
final class TermLog {
    /** Those of one stamp wake in the order in which they came. */
    private record Waiter(long stamp, long number, long sinceNanos, boolean mayExpire, BooleanConsumer saved)
            implements Comparable<Waiter> {
        @Override
        public int compareTo(Waiter other) {
            return stamp != other.stamp ? Long.compare(stamp, other.stamp) : Long.compare(number, other.number);
        }
    }

    /** Names it in {@link KnownRecords}. */
    final int id;

    final int shard;
    final int term;
    final int generation;

    private final LocalMember local;
    private final Shards shards;
    private final SetWalk walk;
    private final KnownRecords known;

    private final UnsavedWrites unsaved = new UnsavedWrites();
    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>();
    private long waitersSoFar;
    private long waitingSinceNanos;
    private long expiredAtNanos;

    private long saved;
    private long hurried;

    /** The newest record or guests. The log also appends entries of its own, which nobody need wait for. */
    private long appended;

    private boolean isLive = true;

    TermLog(LocalMember local, int id, int shard, SetWalk walk, KnownRecords known) {
        this.id = id;
        this.known = known;
        this.local = local;
        this.shard = shard;
        this.walk = walk;
        shards = local.shards();
        term = shards.term(shard);
        generation = local.view().shards().generation(shard);
        saved = shards.saved(shard);
        appended = saved;
        expiredAtNanos = local.loop.heldNanos();
    }

    boolean isLive() {
        return isLive;
    }

    long saved() {
        return saved;
    }

    long appended() {
        return appended;
    }

    boolean isCongested() {
        return shards.congested(shard);
    }

    /** Whether somebody has been waiting for that long, and nothing has been saved meanwhile. */
    boolean isStalledFor(long nanos) {
        return !waiters.isEmpty() && local.loop.heldNanos() - waitingSinceNanos >= nanos;
    }

    @Nullable
    OwnWrite newestOf(Ref ref) {
        return unsaved.newestOf(ref.hash());
    }

    /** Its own records that it has not saved, oldest first. */
    List<OwnWrite> unsaved() {
        return unsaved.toList();
    }

    /** The round below which this log has saved all of its shard's records. That holds only while the shard is open. */
    long claim() {
        OwnWrite oldest = unsaved.oldest();
        return oldest == null ? local.membership.round() : oldest.roundNumber();
    }

    void wrote(OwnWrite write) {
        unsaved.add(write);
        appended = write.stamp;
    }

    void keep(byte[] guests, int length, long highestRound) {
        appended = shards.keep(shard, guests, length, highestRound);
    }

    /** Has the log flushed up to that stamp. Gives false if the term ends first, and may after {@link RecordSets#PATIENCE_NANOS}. */
    void whenSaved(long stamp, BooleanConsumer then) {
        await(stamp, true, then);
    }

    /** As {@link #whenSaved} with no time limit, for one who has just appended guests. Congestion bounds their number. */
    void whenGuestsAreSaved(BooleanConsumer then) {
        await(appended, false, then);
    }

    private void await(long stamp, boolean mayExpire, BooleanConsumer then) {
        if (stamp <= saved) {
            local.loop.execute(() -> then.accept(true));
            return;
        }
        long now = local.loop.heldNanos();
        if (waiters.isEmpty()) {
            waitingSinceNanos = now;
        } else if (now - expiredAtNanos >= RecordSets.PATIENCE_NANOS) {
            expireWaiters(now);
        }
        waiters.add(new Waiter(stamp, waitersSoFar++, now, mayExpire, then));
        hurry(stamp);
    }

    private void expireWaiters(long now) {
        expiredAtNanos = now;
        Predicate<Waiter> isOld = waiter -> waiter.mayExpire && now - waiter.sinceNanos >= RecordSets.PATIENCE_NANOS;
        List<Waiter> old = waiters.stream().filter(isOld).toList();
        waiters.removeIf(isOld);
        old.forEach(waiter -> local.loop.execute(() -> waiter.saved.accept(false)));
    }

    void hurry(long stamp) {
        if (stamp > Math.max(saved, hurried)) {
            hurried = shards.written(shard);
            shards.hurry(shard);
        }
    }

    /** Returns whether it has saved any records of its own. */
    boolean advance() {
        long now = shards.saved(shard);
        if (now == saved) {
            return false;
        }
        saved = now;
        known.raiseMark(shard, now);
        boolean hasSavedOwn = false;
        for (OwnWrite write; (write = unsaved.pollUpTo(now)) != null; hasSavedOwn = true) {
            walk.markSaved(write);
            write.savedAtHome();
        }
        while (!waiters.isEmpty() && waiters.element().stamp <= now) {
            waiters.remove().saved.accept(true);
        }
        if (!waiters.isEmpty()) {
            waitingSinceNanos = local.loop.heldNanos();
        }
        return hasSavedOwn;
    }

    /** The waiters are told later, since they will look for another log, and more terms may be about to end. */
    void end() {
        isLive = false;
        unsaved.clear();

        local.loop.execute(() -> {
            while (!waiters.isEmpty()) {
                waiters.remove().saved.accept(false);
            }
        });
    }
}
