package dev.weft.thread.state;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.change.LaterChanges;
import dev.weft.thread.records.RecordSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shared object while it is in its owner's heap. An object has at most one live instance of this class in the cluster.
 *
 * <p>This class says whether threads may enter, and which are inside. Each other concern is in a file of its own. Every object has
 * the layers {@link Monitor}, {@link ResidentHold}, {@link ResidentBody}, {@link ResidentRecords} and {@link ResidentSaver}.
 * An ordinary call makes none of the parts below. Guarded by the loop lock, unless a field says otherwise.
 */
public final class ResidentObject extends ResidentSaver {
    public final Ref ref;
    public final int shard;

    /** The shard's term when the object was opened. It orders fencing tokens, and names a loan. */
    public final int term;

    public final FrameSet frames = new FrameSet();

    private boolean discarded;
    private int users;
    private @Nullable Exposure exposure;

    /** Segments to wake when the maker, the saver or the holder is done. */
    private @Nullable List<ThreadSegment> sleepers;

    // Each part is null until its class makes it.

    @Nullable
    ResidentLoan loan;

    @Nullable
    ResidentEntrants entrants;

    volatile @Nullable ResidentLocks locks;

    @Nullable
    ResidentRefusal refusal;

    IdleObjects.@Nullable Link idleLink;

    /** Null unless a call that has failed, or may have, is in the object; see {@link FrameFailure}. It may be read without the lock. */
    volatile @Nullable LaterChanges laterChanges;

    public ResidentObject(Ref ref, int shard, int term, byte @Nullable [] state) {
        super(state);
        this.ref = ref;
        this.shard = shard;
        this.term = term;
    }

    // The parts, to read. Their static methods change them.

    public ResidentLoan loan() {
        ResidentLoan part = loan;
        return part == null ? ResidentLoan.NONE : part;
    }

    public ResidentEntrants entrants() {
        ResidentEntrants part = entrants;
        return part == null ? ResidentEntrants.NONE : part;
    }

    public ResidentLocks locks() {
        return locks == null ? ResidentLocks.NONE : locks;
    }

    public ResidentRefusal refusal() {
        ResidentRefusal part = refusal;
        return part == null ? ResidentRefusal.NONE : part;
    }

    public @Nullable LaterChanges laterChanges() {
        return laterChanges;
    }

    /**
     * Whether nothing goes on in the object but the code of its calls: no making, saving, deleting or failing, no task, transaction or
     * private lock, and no call with writes of its own to save. Without the lock it is only a hint.
     */
    public boolean hasOnlyItsHold() {
        return saver == null
                && maker() == null
                && tasks == null
                && kept == null
                && (locks == null || isPlain())
                && laterChanges == null
                && !discarded
                && !isDeletedInHold()
                && !hasTakeBacks()
                && ofRefusedResults() == 0
                && !frames.anyWatchedOrUnsaved()
                && frames.pausedInUpdates == 0;
    }

    /** Changes whenever a thread stops running in the object, or ends a save. Threads that can only have read do not count. Needs no lock; see {@code LoneRelease}. */
    public int stirs() {
        return frames.stirs();
    }

    // Its time on this node

    /** Operations in progress, holds, and changes that await undoing. The object stays on this node while there are any. */
    public int users() {
        return users;
    }

    /** Returns whether the object was idle. */
    public boolean addUser() {
        return users++ == 0;
    }

    /** Returns whether the object has fallen idle. */
    public boolean removeUser() {
        return --users <= 0;
    }

    /**
     * Whether its state is in doubt, or it was idle and has been dropped from the heap. Whoever still uses it is dead.
     * Newcomers wait until they have gone, and load the object afresh.
     */
    public boolean isDiscarded() {
        return discarded;
    }

    /** See {@link KeptHold#isInDoubt}. */
    public boolean isInDoubt() {
        return kept != null && kept.isInDoubt;
    }

    public void discard() {
        discarded = true;
    }

    /** Whether all that is left of a discarded object is stuck threads that have none of its locks. */
    public boolean mayBeLeftBehind(long nowNanos) {
        if (isMonitorInUse()
                || !locks().pinners().isEmpty()
                || maker() != null
                || saver() != null
                || loan().unstamped() != null) {
            return false;
        }
        for (Frame frame = frames.first; frame != null; frame = frame.next) {
            Death death = frame.segment.death;
            if (death == null || nowNanos - death.atNanos <= Limits.STUCK_NANOS || FrameLocks.mayExcludeOthers(frame)) {
                return false;
            }
        }
        return true;
    }

    /** Code in this object has reached outside it, so nothing unsaved may run in it, and the body may be referred to. */
    public Exposure markExposed() {
        if (exposure == null) {
            exposure = new Exposure();
        }
        return exposure;
    }

    public boolean isExposed() {
        return exposure != null;
    }

    /** For a plain body: ends its exposure unless a frame still needs that. */
    public void endExposureIfOver(boolean hasQueue) {
        if (exposure != null && maker() == null && exposure.isOver(hasQueue)) {
            exposure = null;
        }
    }

    // The threads in it

    /** A step that is not yet done: the segment is woken when the maker, the saver or the holder is. */
    public boolean sleep(ThreadSegment segment) {
        if (sleepers == null) {
            sleepers = new ArrayList<>();
        }
        sleepers.add(segment);
        return false;
    }

    public void wakeSleepers() {
        if (sleepers != null) {
            sleepers.forEach(ThreadSegment::wake);
            sleepers = null;
        }
    }

    public Frame push(ThreadSegment segment) {
        Frame frame = new Frame(segment, this, body());
        FrameTasks.begin(frame);
        frames.add(frame);
        UndoneReads.entering(frame);
        segment.setFrame(frame);
        return frame;
    }

    public void pop(Frame frame) {
        FrameSaves.unwatch(frame);
        FrameFailure.noteChanges(frame);
        StreamWorkers.left(frame);
        UndoneReads.leaving(frame);
        frames.remove(frame);
        frame.segment.setFrame(frame.outer);
    }

    /** The segment may run code in this object from now on. */
    void activate(ThreadSegment segment) {
        addRunningDeps(segment.deps());
        frames.activate(segment);
    }

    void deactivate(ThreadSegment segment) {
        Frame frame = segment.frame;
        if (frame != null
                && frame.resident == this
                && !frame.isPaused()
                && frame.saves().log() == null
                && frame.touched() != 0
                && !frame.isInHold()) {
            // The thread waits in the runtime in mid-call, where the next holder would not see its frame.
            FrameSaves.setUnsaved(frame, true);
        }
        if (!isPlain()) {
            frames.stir();
        }
        hasRun(segment);
        frames.deactivate(segment);
        if (!frames.hasActive()) {
            setRunningDeps(RecordSet.NONE);
        }
    }

    /** Everyone who runs in the object, holds its monitor or waits for it. */
    public List<ThreadSegment> occupants() {
        Set<ThreadSegment> occupants = new LinkedHashSet<>(queued(Integer.MAX_VALUE));
        for (Frame frame = frames.first; frame != null; frame = frame.next) {
            occupants.add(frame.segment);
        }
        occupants.addAll(waiters(Integer.MAX_VALUE));
        occupants.addAll(locks().pinners());
        for (ThreadSegment segment : new ThreadSegment[] {holder, maker(), saver()}) {
            if (segment != null) {
                occupants.add(segment);
            }
        }
        return List.copyOf(occupants);
    }
}
