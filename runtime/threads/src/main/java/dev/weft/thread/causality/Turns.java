package dev.weft.thread.causality;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SaveWait;
import dev.weft.thread.state.ThreadSegment;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * The threads that wait to run in one exposed object, and whose own records are saved. The first to run may write, and so have the
 * rest wait for another save. So they are woken oldest first, and only as long as nothing in the object is unsaved: one, then two, then
 * four. Safety does not depend on this, since each looks again when it wakes.
 */
final class Turns {
    /** A queue that has stood for this long is woken whole. Each thread then waits for itself, within the usual limits. */
    private static final long PATIENCE_NANOS = 200 * Limits.MILLI;

    private final LocalMember local;
    private final RecordSets sets;
    private final ResidentObject resident;
    private final PriorityQueue<SaveWait> queue =
            new PriorityQueue<>(Comparator.comparingLong(wait -> wait.firstSinceNanos));

    /** Those that have been woken, and have yet to look. */
    private final Set<ThreadSegment> woken = new HashSet<>();

    private int nextCount = 1;

    /** Whether {@link #wakeNext} is sure to run again. */
    private boolean isDue;

    private long movedNanos;

    Turns(LocalMember local, RecordSets sets, ResidentObject resident) {
        this.local = local;
        this.sets = sets;
        this.resident = resident;
        movedNanos = local.loop.heldNanos();
    }

    boolean isEmpty() {
        return queue.isEmpty() && woken.isEmpty();
    }

    void add(SaveWait wait) {
        if (isEmpty()) {
            movedNanos = local.loop.heldNanos();
        }
        wait.awaitTurn();
        queue.add(wait);
        wakeSoon();
    }

    /** The segment is about to look at the object. False if others are before it. */
    boolean takeTurn(ThreadSegment segment) {
        if (woken.remove(segment)) {
            wakeSoon();
            return true;
        }
        return queue.isEmpty();
    }

    private void wakeSoon() {
        if (!isDue && woken.isEmpty() && !queue.isEmpty()) {
            isDue = true;
            local.loop.execute(this::wakeNext);
        }
    }

    private void wakeNext() {
        isDue = false;
        movedNanos = local.loop.heldNanos();
        RecordSet open = resident.deps().union(resident.runningDeps());
        if (!queue.isEmpty() && !sets.isSaved(open)) {
            nextCount = 1;
            isDue = true;
            sets.save(open, this::wakeAfterSave);
            return;
        }
        wake(nextCount);
        nextCount = Math.min(2 * nextCount, 1 << 20);
    }

    /** One is woken even if a holder has written again, or the queue could stand for as long as holders come. */
    private void wakeAfterSave() {
        isDue = false;
        movedNanos = local.loop.heldNanos();
        wake(1);
    }

    private void wake(int count) {
        for (int left = count; left > 0 && !queue.isEmpty(); ) {
            SaveWait wait = queue.remove();
            if (!wait.isOver()) {
                SaveTracker.end(wait);
                if (!wait.segment.isDead()) {
                    woken.add(wait.segment);
                    left--;
                }
            }
        }
    }

    void wakeAll() {
        wake(Integer.MAX_VALUE);
    }

    /** A woken thread may never look, as when it is cancelled. */
    void tick(long now) {
        if (now - movedNanos > PATIENCE_NANOS) {
            movedNanos = now;
            woken.clear();
            wakeAll();
        }
    }
}
