package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.BorrowedPermits;
import dev.weft.values.object.Reachable;
import java.util.IdentityHashMap;
import java.util.concurrent.Semaphore;

/**
 * Keeps a permit that a call has only borrowed out of every save. It would be gone for good if the node failed before the
 * call gave it back. One that the call still has when it returns counts as taken from then on.
 */
public final class SemaphorePermits {
    private SemaphorePermits() {}

    /**
     * Unless a handler will give it back, a holder's permit is saved by its release, and a task's by its next signal, as
     * their other writes are.
     */
    public static void acquired(Semaphore semaphore, int count, boolean handlerReleases) {
        Frame frame = count <= 0 ? null : CurrentThreads.frame();
        if (frame != null && (handlerReleases || !(frame.isVisiting() || frame.isInHold()))) {
            IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
            if (borrowed == null) {
                borrowed = new IdentityHashMap<>(2);
                frame.setPermits(borrowed);
            }
            // In the frame, a count above 0 says that a handler would give some back.
            borrowed.merge(semaphore, handlerReleases ? count : 0, Math::max);
            BorrowedPermits.borrow(semaphore, frame, count);
        }
    }

    public static void releasing(Semaphore semaphore, int count) {
        if (count > 0 && CurrentThreads.maybe() != null) {
            Frame frame = CurrentThreads.frame();
            BorrowedPermits.release(
                    semaphore, frame, count, borrower -> frame == null || mayRepay(frame, (Frame) borrower));
        }
    }

    /** A hold may be undone, so its release ends no loan that would outlast that. */
    private static boolean mayRepay(Frame releaser, Frame borrower) {
        return !releaser.isInHold()
                || borrower.segment == releaser.segment
                || (borrower.resident == releaser.resident && borrower.isInHold());
    }

    /**
     * Comes before the frame's last save. A failed thread gives its permits back, since its handlers may have been skipped
     * and its writes are undone. One that it took for good from a semaphore outside the state stays taken.
     */
    public static void settle(Frame frame) {
        IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
        if (borrowed == null) {
            return;
        }
        frame.setPermits(null);
        borrowed.forEach((semaphore, inHandlers) -> {
            int count = BorrowedPermits.settle(semaphore, frame);
            if (count > 0 && !frame.isDead()) {
                ChangeReports.changing(semaphore);
            } else if (count > 0 && (inHandlers > 0 || isInState(semaphore, frame))) {
                semaphore.release(count);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // parts are known by identity
    private static boolean isInState(Semaphore semaphore, Frame frame) {
        Object body = frame.maybeBody();
        boolean[] found = {false};
        Reachable.walk(body, value -> {
            found[0] |= value == semaphore;
            return !found[0] && (value == body || Identity.of(value) == null);
        });
        return found[0];
    }
}
