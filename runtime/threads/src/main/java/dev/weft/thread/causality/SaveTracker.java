package dev.weft.thread.causality;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SaveWait;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Parks threads until their records are saved, and fails one whose save takes too long (P6). */
public final class SaveTracker {
    /** Any log can save a record, so a shorter wait is not put down to a shard that is out of service. */
    private static final long LONG_WAIT_NANOS = 500 * Limits.MILLI;

    private final LocalMember local;
    private final RecordSets sets;

    /** Oldest first. One that is over stays until it is the first, or until the next tick. */
    private final ArrayDeque<SaveWait> waits = new ArrayDeque<>();

    /** For the exposed objects at which threads queue, or have since the last tick. */
    private final Map<ResidentObject, Turns> turns = new LinkedHashMap<>();

    public SaveTracker(LocalMember local, RecordSets sets) {
        this.local = local;
        this.sets = sets;
    }

    /** A step: done once all the segment's dependencies are saved, and its lines are out. */
    boolean allSaved(ThreadSegment segment) {
        if (sets.isSaved(segment.deps())) {
            segment.endSaveWait();
            return segment.linesAreOut();
        }
        SaveWait open = segment.saveWait();
        if (open == null || open.awaitsTurn()) {
            SaveWait wait = begin(segment, segment.writtenShard());
            sets.save(segment.deps(), () -> endUnlessLinesWake(wait));
        }
        return false;
    }

    /** The same for one that is to run in an exposed object. Unless it is inside already, it also waits for its turn. */
    boolean mayRunIn(ThreadSegment segment, ResidentObject exposed, boolean isInside) {
        Turns queue = turns.isEmpty() ? null : turns.get(exposed);
        boolean isItsTurn = queue == null || queue.takeTurn(segment) || isInside;
        boolean isSaved = sets.isSaved(segment.deps());
        if (isSaved && isItsTurn) {
            segment.endSaveWait();
            return segment.linesAreOut();
        }
        SaveWait open = segment.saveWait();
        if (open == null || (open.awaitsTurn() && isInside)) {
            SaveWait wait = begin(segment, exposed.shard);
            if (isSaved) {
                endInTurn(wait, exposed);
            } else {
                sets.save(segment.deps(), isInside ? () -> end(wait) : () -> endInTurn(wait, exposed));
            }
        }
        return false;
    }

    boolean hasQueueAt(ResidentObject resident) {
        Turns queue = turns.isEmpty() ? null : turns.get(resident);
        return queue != null && !queue.isEmpty();
    }

    /** Nobody need wait to run in the object any longer. */
    void exposureEnded(ResidentObject resident) {
        Turns queue = turns.isEmpty() ? null : turns.remove(resident);
        if (queue != null) {
            queue.wakeAll();
        }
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
        while (!waits.isEmpty()
                && (waits.getFirst().isOver() || waits.getFirst().awaitsTurn())) {
            waits.removeFirst();
        }
        SaveWait wait = new SaveWait(segment, local.loop.heldNanos(), shard);
        segment.beginSaveWait(wait);
        waits.add(wait);
        return wait;
    }

    static void end(SaveWait wait) {
        if (!wait.isOver()) {
            wait.segment.endSaveWait();
            wait.segment.wake();
        }
    }

    /** A thread that has put a line off needs that too, and is woken once for both. */
    private static void endUnlessLinesWake(SaveWait wait) {
        if (!wait.isOver() && wait.segment.deps().isEmpty() && !wait.segment.linesAreOut()) {
            wait.segment.endSaveWait();
        }
        end(wait);
    }

    private void endInTurn(SaveWait wait, ResidentObject resident) {
        if (!resident.isExposed() || !sets.isSaved(wait.segment.deps())) {
            end(wait);
        } else if (!wait.isOver()) {
            turns.computeIfAbsent(resident, _ -> new Turns(local, sets, resident))
                    .add(wait);
        }
    }

    public boolean isIdle() {
        return waits.isEmpty() && turns.isEmpty();
    }

    public void tick() {
        long now = local.loop.nanoTime();
        waits.removeIf(wait -> wait.isOver() || wait.awaitsTurn() || wait.segment.isDead());
        turns.values().removeIf(Turns::isEmpty);
        turns.values().forEach(queue -> queue.tick(now));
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
