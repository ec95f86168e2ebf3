package dev.weft.thread.causality;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SaveWait;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Parks threads until their records are saved, and fails one whose save takes too long (P6). */
public final class SaveTracker {
    /** Any log can save a record, so a shorter wait is not put down to a shard that is out of service. */
    private static final long LONG_WAIT_NANOS = 500 * Limits.MILLI;

    private static final Comparator<SaveWait> BY_AGE = Comparator.comparingLong(wait -> wait.firstSinceNanos);

    private final LocalMember local;
    private final RecordSets sets;

    /** Oldest first. One that is over stays until it is the first, or until the next tick. */
    private final ArrayDeque<SaveWait> waits = new ArrayDeque<>();

    /** The waits for exposed objects that have ended in this batch. */
    private final List<SaveWait> ended = new ArrayList<>();

    private final Runnable wakeInTurn = this::wakeInTurn;

    public SaveTracker(LocalMember local, RecordSets sets) {
        this.local = local;
        this.sets = sets;
    }

    /**
     * A step: done once all the segment's dependencies are saved.
     *
     * @param exposed the exposed object that it waits to run in, if any
     */
    boolean allSaved(ThreadSegment segment, @Nullable ResidentObject exposed) {
        if (sets.isSaved(segment.deps())) {
            segment.endSaveWait();
            return true;
        }
        if (segment.saveWait() == null) {
            SaveWait wait = begin(segment, exposed == null ? segment.writtenShard() : exposed.shard);
            sets.save(segment.deps(), exposed == null ? () -> end(wait) : () -> endInTurn(wait));
        }
        return false;
    }

    /**
     * Waits until a shard's own log, which is on this node, has saved up to the stamp. False if the stamp's term ends first.
     * Call without the lock.
     */
    public boolean awaitSavedAtHome(ThreadSegment segment, int shard, long stamp) {
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        try (var _ = local.loop.lock()) {
            SaveWait wait = begin(segment, shard);
            sets.whenSavedAtHome(shard, stamp, isSaved -> {
                saved.complete(isSaved);
                end(wait);
            });
        }
        segment.awaitApart(saved::isDone);
        return saved.join();
    }

    private SaveWait begin(ThreadSegment segment, int shard) {
        while (!waits.isEmpty() && waits.getFirst().isOver()) {
            waits.removeFirst();
        }
        SaveWait wait = new SaveWait(segment, local.loop.heldNanos(), shard);
        segment.beginSaveWait(wait);
        waits.add(wait);
        return wait;
    }

    private static void end(SaveWait wait) {
        if (!wait.isOver()) {
            wait.segment.endSaveWait();
            wait.segment.wake();
        }
    }

    /** The first to wake in an exposed object may write, and so have the rest wait again. They take turns by age. */
    private void endInTurn(SaveWait wait) {
        if (ended.isEmpty()) {
            local.loop.execute(wakeInTurn);
        }
        ended.add(wait);
    }

    private void wakeInTurn() {
        ended.sort(BY_AGE);
        ended.forEach(SaveTracker::end);
        ended.clear();
    }

    public boolean isIdle() {
        return waits.isEmpty();
    }

    public void tick() {
        long now = local.loop.nanoTime();
        waits.removeIf(wait -> wait.isOver() || wait.segment.isDead());
        for (SaveWait wait : List.copyOf(waits)) {
            if (wait.shard != SaveWait.NO_SHARD && now - wait.sinceNanos > LONG_WAIT_NANOS) {
                wait.segment.waitsFor(wait.shard);
            }
            if (now - wait.sinceNanos > Limits.FAULT_TIMEOUT_NANOS) {
                wait.segment.kill(local.nameOf(local.self) + " could not save a write that it depends on within 4 s");
            }
        }
    }
}
