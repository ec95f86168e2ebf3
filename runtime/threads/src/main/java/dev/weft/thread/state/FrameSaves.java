package dev.weft.thread.state;

import dev.weft.thread.change.ChangeLog;
import dev.weft.thread.jvm.WriteBarrier;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What is saved of the changes that a call makes without the monitor; see {@code docs/internals/unlocked-writes.md}.
 *
 * <p>Three fields tell a saver what the frame may have changed. They are not one, because different threads write them:
 * a frame {@linkplain Frame#pause pauses} without the lock, while another thread may be saving it.
 *
 * <pre>
 * paused log  unsaved
 * no     null no       Any marked field may have changed. A frame begins so.
 * no     set  no       It is <em>watched</em>: its changes are in the log, owed, or show against its baselines.
 * no     any  yes      The same, and the next holder must save first: it has waited in mid-call with marks, or it owes
 *                      the changes of a step or of a save that failed.
 * yes    null no       Its changes are saved, or belong to the hold. Its marks only say what its locals may lead to.
 * yes    null yes      It has paused without saving, so the next holder must save first.
 * yes    set  any      Only a stream's step whose hold was undone. It stays watched, so that its writes are refused.
 * </pre>
 *
 * <p>This is a {@link LazyPart}. Any thread may make it under the loop lock, and the frame's own thread without. The fields are
 * written under the lock unless they say otherwise, and the frame's own thread reads them without.
 */
public final class FrameSaves {
    private static final int FREE_SAVES = 64;

    private static final int SCRATCH_BUFFERS = 8;

    /** How much of its past pays for a task's further saves. A worker may have been idle for days. */
    private static final long MOST_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Stands in for a missing part. Nothing writes to it. */
    static final FrameSaves NONE = new FrameSaves();

    private static final AtomicReferenceFieldUpdater<Frame, @Nullable FrameSaves> PART =
            AtomicReferenceFieldUpdater.newUpdater(Frame.class, FrameSaves.class, "saves");

    /** How far the save is that a frame's thread has asked for. Another thread's snapshot may do in its place. */
    private enum OwnSave {
        NONE,
        AWAITED,
        CARRIED,
        WRITTEN
    }

    /** Null unless every change that the frame has made since its marks were last saved is known: it is then in here. */
    private volatile @Nullable ChangeLog log;

    /** The watch has begun while the frame's thread was off its carrier. That thread clears this without the lock. */
    private boolean lacksBaseline;

    /** Fields with unsaved changes that the frame answers for, whatever its log says. */
    private volatile long owed;

    /** Such fields, while a save that has them is being written. */
    private volatile long saving;

    /** The frame has changes that may be unsaved, and the next holder must save them first. */
    private boolean unsaved;

    /** The frame's own thread sets the first two values without the lock, and a saver the others. */
    private volatile OwnSave ownSave = OwnSave.NONE;

    /** The frame is in its object's list. It joins when it turns unsettled, and leaves some time after. */
    private boolean listed;

    /** Fields whose parts the call may have given to code that reports no change. Its own thread writes this without the lock. */
    private volatile long hidden;

    /** When the call first saved before a signal, and how long all such saves have taken. Only its own thread uses these. */
    private long firstSignalSave;

    private long nanosInSignalSaves;

    /** How many saves the task has asked for by {@link #rationed}. */
    private long rationedSaves;

    /** Whether its last signal sends something to another thread. Only its own thread uses this and the next. */
    private boolean isSending;

    /** The newest {@code StringBuffer}s that it has made since that signal. */
    private @Nullable Object @Nullable [] scratch;

    private FrameSaves() {}

    private static FrameSaves inflate(Frame frame) {
        return LazyPart.of(frame, PART, FrameSaves::new);
    }

    public @Nullable ChangeLog log() {
        return log;
    }

    public long hidden() {
        return hidden;
    }

    static void hide(Frame frame, long fields) {
        inflate(frame).hidden = frame.saves().hidden() | fields;
    }

    /** The call has just tried to save before a signal, from that {@link System#nanoTime} on. */
    public static void timeSignalSave(Frame call, long began) {
        FrameSaves part = inflate(call);
        if (part.nanosInSignalSaves == 0) {
            part.firstSignalSave = began;
        }
        part.nanosInSignalSaves += Math.max(1, System.nanoTime() - began);
    }

    /** The frame is about to signal. */
    public static void signalling(Frame frame, boolean sends) {
        FrameSaves part = frame.saves();
        if (sends || part.isSending || part.scratch != null) {
            part = inflate(frame);
            part.isSending = sends;
            part.scratch = null;
        }
    }

    public boolean isSending() {
        return isSending;
    }

    /** A buffer that is forgotten only costs a save. */
    public static void noteScratch(Frame frame, Object buffer) {
        FrameSaves part = inflate(frame);
        @Nullable Object[] newest = part.scratch == null ? new Object[SCRATCH_BUFFERS] : part.scratch;
        System.arraycopy(newest, 0, newest, 1, newest.length - 1);
        newest[0] = buffer;
        part.scratch = newest;
    }

    /** A buffer's {@code equals} is its identity. */
    public boolean isScratch(Object buffer) {
        return scratch != null && Arrays.asList(scratch).contains(buffer);
    }

    /** Runs a task's save of a kind that a loop may ask for at each step. After the first few, it is left out unless it can be afforded. */
    public static void rationed(Frame task, Runnable save) {
        FrameSaves part = inflate(task);
        if (part.isSending) {
            save.run();
        } else if (part.rationedSaves++ < FREE_SAVES || part.canAffordSignalSave()) {
            long began = System.nanoTime();
            save.run();
            long credit = began - part.firstSignalSave - 10 * part.nanosInSignalSaves;
            part.firstSignalSave += Math.max(0, credit - MOST_CREDIT_NANOS);
            timeSignalSave(task, began);
        } else {
            task.markSignalled(); // whoever reads the object saves for it
        }
    }

    /** Whether such saves have taken under a tenth of the time since the first. */
    public boolean canAffordSignalSave() {
        return nanosInSignalSaves == 0 || System.nanoTime() - firstSignalSave > 10 * nanosInSignalSaves;
    }

    public long owed() {
        return owed;
    }

    public long saving() {
        return saving;
    }

    public boolean isUnsaved() {
        return unsaved;
    }

    public boolean wasSavedByAnother() {
        return ownSave == OwnSave.WRITTEN;
    }

    boolean isUnsettled() {
        return log != null || unsaved || (owed | saving) != 0;
    }

    boolean isListed() {
        return listed;
    }

    /** Only for {@link FrameSet}, which keeps the list. */
    static void setListed(Frame frame, boolean listed) {
        inflate(frame).listed = listed;
    }

    // Watching

    /**
     * Begins to log each change that the call makes. Under the lock. The frame is its thread's innermost, and has no
     * unsaved change but those that it owes.
     */
    public static void watch(Frame frame) {
        FrameSaves part = inflate(frame);
        if (part.log == null) {
            part.log = new ChangeLog();
            frame.resident.frames.watched++;
            frame.resident.frames.list(frame);
            WriteBarrier.arm(Objects.requireNonNull(frame.segment.thread));
        }
    }

    /** Under the lock: the thread was set aside with nothing unsaved, and is about to run. A holder may have begun meanwhile. */
    static void watchAgain(Frame frame) {
        FrameSaves part = frame.saves();
        if (part.log == null
                && !frame.isPaused()
                && !part.unsaved
                && frame.touched() != 0
                && frame.isBesideHolder()
                && !frame.isInHold()) {
            watch(frame);
            inflate(frame).lacksBaseline = true;
        }
    }

    /** For the frame's own thread, as soon as that can wait: completes {@link #watchAgain}. */
    public static void takeBaselineIfDue(Frame frame) {
        FrameSaves part = frame.saves();
        if (part.lacksBaseline) {
            part.lacksBaseline = false;
            FrameReports.watchParts(frame, frame.reachable());
        }
    }

    /** Under the lock, for the frame's own thread or while that is stopped. From now on the marks count again. */
    public static void unwatch(Frame frame) {
        FrameSaves part = frame.saves();
        ChangeLog ended = part.log;
        if (ended != null) {
            part.owed |= ended.isEmpty() ? 0 : frame.touched() | ended.assigned();
            part.log = null;
            frame.resident.frames.watched--;
            WriteBarrier.disarm(Objects.requireNonNull(frame.segment.thread));
        }
    }

    // Saving

    /** Says whether the next holder must save the frame's changes first. Under the lock. */
    public static void setUnsaved(Frame frame, boolean unsaved) {
        if (frame.saves().unsaved != unsaved) {
            inflate(frame).unsaved = unsaved;
            if (unsaved) {
                frame.resident.frames.list(frame);
            }
            frame.resident.frames.unsavedFrames += unsaved ? 1 : -1;
        }
    }

    /** The frame takes over the unsaved changes of another that has run for it. Under the lock. */
    public static void owe(Frame frame, long fields) {
        FrameSaves part = inflate(frame);
        part.owed |= fields;
        setUnsaved(frame, part.unsaved || part.owed != 0);
    }

    /** The frame's own thread begins or ends a save of the call, whose code stands still meanwhile. Needs no lock. */
    public static void awaitSave(Frame frame, boolean waits) {
        inflate(frame).ownSave = waits ? OwnSave.AWAITED : OwnSave.NONE;
    }

    /** One frame's share of {@link FrameSet#cover}. */
    static void cover(Frame frame) {
        if (frame.saves == null && (frame.isPaused() || frame.touched() == 0)) {
            return; // the frame has no change to answer for
        }
        FrameSaves part = inflate(frame);
        ChangeLog log = part.log;
        boolean clean = log != null ? log.isEmpty() : frame.isPaused() && !part.unsaved;
        part.saving |= part.owed | (clean ? 0 : frame.touched()) | (log == null ? 0 : log.assigned());
        part.owed = 0;
        if (part.ownSave == OwnSave.AWAITED && frame.segment.isBlocked() && part.saving != 0) {
            part.ownSave = OwnSave.CARRIED;
        }
        if (part.saving != 0) {
            frame.resident.frames.list(frame);
        }
        if (log != null) {
            log.clear();
        }
        if (frame.isPaused() || log != null) {
            setUnsaved(frame, false);
        }
    }

    /** One frame's share of {@link FrameSet#uncover}. */
    static void uncover(Frame frame, boolean written) {
        FrameSaves part = frame.saves;
        if (part == null) {
            return;
        }
        if (!written && part.saving != 0) {
            part.owed |= part.saving;
            setUnsaved(frame, true);
        }
        if (part.ownSave == OwnSave.CARRIED) {
            part.ownSave = written ? OwnSave.WRITTEN : OwnSave.AWAITED;
        }
        part.saving = 0;
    }
}
