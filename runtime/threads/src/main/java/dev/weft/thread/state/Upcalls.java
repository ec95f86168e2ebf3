package dev.weft.thread.state;

import dev.weft.model.ThreadId;
import dev.weft.thread.change.ContainerUpdate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ThreadSegment} needs of the protocols that are built on top of it. The runtime's wiring passes each
 * call on to the one part that serves it. All but {@link #observer} and {@link #updateBrokenOff} run under the loop
 * lock.
 */
public interface Upcalls {
    /** The segment is new on this member. */
    void created(ThreadSegment segment);

    /** Starts a Java thread for a segment that {@linkplain ThreadSegment#lacksThread lacks one}. */
    void startThread(ThreadSegment segment);

    /** Queues a job that brings it one in its turn. The segment has the head. */
    void submitJob(ThreadSegment segment);

    /** Queues a trial of the segment's innermost frame in place of either of those, or gives null. */
    @Nullable
    Trial maybeTry(ThreadSegment segment, boolean overtakes);

    /** The segment has a call and no frame. It is to {@linkplain ThreadSegment#findThread find a thread}, now or after a wait in the lobby. */
    void callAwaitsThread(ThreadSegment segment);

    /** Declares the thread dead, unless it is already. */
    void kill(ThreadSegment segment, String reason);

    /** Lets the vouchers lapse whose time is over, of all segments here. */
    void expireVouchers();

    /** A waiter is about to go on. It may have been dormant, and so not looked at when its voucher lapsed or a member was lost. */
    void woke(ThreadSegment segment);

    /** The same for a call that has waited in the lobby. */
    void leftLobby(ThreadSegment segment);

    /** The segment has joined or left a monitor's waiters. */
    void waitChanged(ThreadSegment segment);

    /** A step: done once the frame's thread may go on in it, as far as unsaved records are concerned. */
    boolean mayResume(Frame frame);

    /** A step: done once every record that the segment has seen is saved. */
    boolean allSaved(ThreadSegment segment);

    /** The head has tried a step, and so may have parked in the runtime or gone on. */
    void stepped(ThreadSegment segment);

    /** The segment waits for the shard, which may be out of service. */
    void waitsFor(ThreadSegment segment, int shard);

    /**
     * A step of the segment is not done, and either it or the thread that it waits for is in a transaction. Throws {@link dev.weft.RefusedError} if
     * the segment's own must restart to end a cycle of such waits.
     */
    void mayDeadlock(ThreadSegment segment);

    /** The segment's Java thread was interrupted while the head is on another member. */
    void interruptHead(ThreadSegment segment);

    /** Hears of the changes that frames report. */
    FrameReports.Observer observer();

    /** A dead thread's error has ended the update midway. */
    void updateBrokenOff(Frame frame, ContainerUpdate update);

    /** Cancels a forked thread for its parent. */
    void cancelChild(ThreadId child);

    /** Whether this member knows that the thread is over. */
    boolean hasEnded(ThreadId thread);
}
