package dev.weft.objects.barrier;

import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.BorrowedPermits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that one frame has given out while it had borrowed permits, and the tasks that those have given. Any of them may
 * be the one to give a permit back. So the loans of a frame that fails stay open until the last of them has ended.
 */
public final class PermitHeirs {
    /** By the frames that have not yet settled. */
    private static final Map<Frame, PermitHeirs> OF_FRAME = new ConcurrentHashMap<>();

    private static volatile Supplier<@Nullable Heir> current = () -> null;

    /** One task's place among the heirs of some frames. */
    public static final class Heir {
        private final List<PermitHeirs> among;
        private final AtomicBoolean ended = new AtomicBoolean();

        private Heir(List<PermitHeirs> among) {
            this.among = among;
        }

        /** The frames whose permits it may have. */
        List<Frame> givers() {
            return among.stream().map(heirs -> heirs.frame).toList();
        }

        /** Whether its end can still give a permit back. It never blocks. */
        public boolean matters() {
            return among.stream().anyMatch(PermitHeirs::isOpen);
        }

        public void end() {
            if (ended.compareAndSet(false, true)) {
                among.forEach(PermitHeirs::leave);
            }
        }
    }

    private final Frame frame;

    /** How many have not ended, with the frame itself. From 0 it never rises. */
    private volatile int running = 1;

    /** It is set after {@link #left}, so both may be read without the lock. */
    private volatile boolean settled;

    /** The semaphores of which the frame has left loans open. */
    private List<Semaphore> left = List.of();

    private PermitHeirs(Frame frame) {
        this.frame = frame;
    }

    /** Says how to find the heir that the calling thread runs. */
    public static void findBy(Supplier<@Nullable Heir> finder) {
        current = finder;
    }

    static @Nullable Heir current() {
        return current.get();
    }

    /** For a task that the calling thread gives out in that frame. Null if it can have no borrowed permit. */
    public static @Nullable Heir admit(@Nullable Frame frame) {
        Heir giver = current();
        boolean borrows = frame != null && SemaphorePermits.hasLoans(frame);
        if (!borrows && giver == null) {
            return null;
        }
        List<PermitHeirs> among = new ArrayList<>();
        if (frame != null && borrows) {
            among.add(OF_FRAME.computeIfAbsent(frame, PermitHeirs::new));
        }
        if (giver != null) {
            among.addAll(giver.among);
        }
        among.removeIf(heirs -> !heirs.join());
        return among.isEmpty() ? null : new Heir(among);
    }

    /** The frame ends. What it still has of these semaphores is given back once it has no heir, which may be at once. */
    static void bequeath(Frame frame, List<Semaphore> semaphores) {
        PermitHeirs heirs = OF_FRAME.remove(frame);
        if (heirs == null) {
            semaphores.forEach(semaphore -> BorrowedPermits.giveBack(semaphore, frame));
            return;
        }
        synchronized (heirs) {
            heirs.left = semaphores;
            heirs.settled = true;
        }
        heirs.leave();
    }

    private boolean isOpen() {
        return running > 0 && !(settled && left.isEmpty());
    }

    private synchronized boolean join() {
        if (!isOpen()) {
            return false;
        }
        running++;
        return true;
    }

    private void leave() {
        List<Semaphore> due;
        synchronized (this) {
            due = --running == 0 ? left : List.of();
        }
        due.forEach(semaphore -> BorrowedPermits.giveBack(semaphore, frame));
    }
}
