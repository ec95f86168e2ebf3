package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.objects.barrier.LateStores;
import dev.weft.objects.shared.Deletion;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.MakingFailure;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.SavedLocals;
import dev.weft.values.lending.LockWatch;

/** The two ends of a block under a shared object's monitor. */
public final class SharedBlocks {
    /** What the JVM locks in place of a shared object. */
    public record Hold(Threads threads, Ref ref) implements SavedLocals.WeaversOwn {}

    private SharedBlocks() {}

    /** If the object must first be loaded or constructed, this throws what that does, checked or not. */
    public static void enter(Threads threads, Ref ref) {
        Attempt attempt = Attempt.current();
        if (attempt != null && attempt.ref().equals(ref)) {
            attempt.enter();
            return;
        }
        try {
            take(threads, ref);
        } catch (MakingFailure e) {
            throw rethrow(e);
        }
    }

    static RuntimeException rethrow(MakingFailure failure) {
        throw SharedClasses.rethrow(ObjectSpace.currentMessages().thrown(failure.reply));
    }

    /** As {@link #enter}, for a caller that must tell such an exception from that of the wait. */
    static void take(Threads threads, Ref ref) {
        ScratchCopy.refuse("locks", ref);
        threads.enter(ref);
        if (LockWatch.any()) {
            LockWatch.lockingShared(LateStores.nameOf(ref));
        }
        LateStores.entered(ref);
    }

    public static void exit(Threads threads, Ref ref) {
        Attempt attempt = Attempt.current();
        if (attempt != null && attempt.ref().equals(ref)) {
            attempt.exit();
            return;
        }
        try {
            BorrowingCall.signalling();
        } finally {
            release(threads, ref);
        }
    }

    private static void release(Threads threads, Ref ref) {
        LateStores.exiting(ref);
        Frame frame = threads.frame();
        if (frame != null && frame.tasks().isVisiting() && frame.ref().equals(ref)) {
            exitInTask(threads, frame);
        } else {
            threads.exit(ref);
        }
    }

    /** A task runs its object's synchronized methods as blocks. So this release stands for the end of such a call. */
    private static void exitInTask(Threads threads, Frame task) {
        try {
            Deletion.refuseLateChanges(task);
        } finally {
            threads.exit(task.ref());
        }
    }
}
