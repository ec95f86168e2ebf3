package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.BorrowedPermits;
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
            borrowed.merge(semaphore, count, Integer::sum);
            BorrowedPermits.add(semaphore, count);
        }
    }

    public static void releasing(Semaphore semaphore, int count) {
        Frame frame = CurrentThreads.frame();
        IdentityHashMap<Semaphore, Integer> borrowed = frame == null ? null : frame.permits();
        int own = borrowed == null ? 0 : borrowed.getOrDefault(semaphore, 0);
        if (borrowed != null && own > 0 && count > 0) {
            borrowed.put(semaphore, Math.max(0, own - count));
            BorrowedPermits.add(semaphore, -Math.min(own, count));
        }
    }

    /** Comes before the frame's last save. A failed thread's handlers may have been skipped, so this gives its back. */
    public static void settle(Frame frame) {
        IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
        if (borrowed == null) {
            return;
        }
        frame.setPermits(null);
        borrowed.values().removeIf(count -> count == 0);
        borrowed.forEach((semaphore, count) -> {
            BorrowedPermits.add(semaphore, -count);
            if (frame.isDead()) {
                semaphore.release(count);
            } else {
                ChangeReports.changing(semaphore);
            }
        });
    }
}
