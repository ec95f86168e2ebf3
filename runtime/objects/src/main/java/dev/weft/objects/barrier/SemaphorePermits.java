package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.values.jdk.BorrowedPermits;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Keeps a permit that a call has only borrowed out of every save. It would be gone for good if the node failed before the
 * call gave it back. One that the call still has when it returns counts as taken from then on.
 */
public final class SemaphorePermits {
    private static final Set<String> METHODS = Arrays.stream(Semaphore.class.getMethods())
            .filter(method -> method.getName().matches("acquire.*|tryAcquire|drainPermits|release"))
            .map(SemaphorePermits::signature)
            .collect(Collectors.toUnmodifiableSet());

    private static final ClassValue<Set<String>> OVERRIDES = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            return Arrays.stream(type.getMethods())
                    .filter(method -> method.getDeclaringClass() != Semaphore.class)
                    .map(SemaphorePermits::signature)
                    .filter(METHODS::contains)
                    .collect(Collectors.toUnmodifiableSet());
        }
    };

    private SemaphorePermits() {}

    private static String signature(Method method) {
        return method.getName()
                + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString();
    }

    /** Whether that is one of the methods by which a {@link Semaphore} takes or gives back permits. */
    public static boolean movesPermits(String name, String descriptor) {
        return METHODS.contains(name + descriptor);
    }

    /**
     * Comes before a call of that class's method, and returns how many permits to count for it. They are counted only where
     * the JDK's own method runs, so an override counts through the calls that it makes.
     */
    public static int moving(Semaphore semaphore, Class<?> type, String method, int count, boolean handlerReleases) {
        if (type == Semaphore.class || !OVERRIDES.get(type).contains(method)) {
            return count;
        }
        Frame frame = handlerReleases ? CurrentThreads.frame() : null;
        if (frame != null) {
            permitsOf(frame).put(semaphore, true); // the override cannot see its caller's handler
        }
        return 0;
    }

    /** Unless a handler will give it back, a holder's or a task's permit is saved as their other writes are. */
    public static void acquired(Semaphore semaphore, int count, boolean handlerReleases) {
        if (count <= 0 || CurrentThreads.maybe() == null) {
            return;
        }
        Frame frame = CurrentThreads.frame();
        if (frame != null && (handlerReleases || borrows(frame, semaphore))) {
            permitsOf(frame).merge(semaphore, handlerReleases, Boolean::logicalOr);
            BorrowedPermits.of(semaphore).borrow(frame, count);
        } else {
            BorrowedPermits.of(semaphore).keep(count);
        }
    }

    private static boolean borrows(Frame frame, Semaphore semaphore) {
        IdentityHashMap<Semaphore, Boolean> known = frame.locks().permits();
        return !(frame.tasks().isVisiting() || frame.isInHold())
                || (semaphore.getClass() != Semaphore.class && known != null && known.getOrDefault(semaphore, false));
    }

    private static IdentityHashMap<Semaphore, Boolean> permitsOf(Frame frame) {
        IdentityHashMap<Semaphore, Boolean> known = frame.locks().permits();
        if (known == null) {
            known = new IdentityHashMap<>(2);
            FrameLocks.setPermits(frame, known);
        }
        return known;
    }

    public static void releasing(Semaphore semaphore, int count) {
        if (count <= 0 || CurrentThreads.maybe() == null) {
            return;
        }
        Frame frame = CurrentThreads.frame();
        List<Frame> own = new ArrayList<>();
        for (Frame each = frame; each != null; each = each.outer) {
            if (each.locks().permits() != null) {
                own.add(each);
            }
        }
        BorrowedPermits permits = BorrowedPermits.of(semaphore);
        boolean inHold = frame != null && frame.isInHold();
        Map<Object, Integer> repaid = permits.release(count, own, inHold);
        if (!repaid.isEmpty() && frame != null && inHold) {
            try (var _ = frame.segment.loop().lock()) {
                frame.resident.whenUndone(
                        frame.touched(),
                        () -> repaid.forEach((borrower, some) -> lendAgain(permits, (Frame) borrower, some)));
            }
        }
    }

    /** The release that ended the loan is undone. With the loan the count differs from the saved one, so it is put back. */
    private static void lendAgain(BorrowedPermits permits, Frame borrower, int count) {
        permits.borrow(borrower, count);
        if (borrower.locks().permits() == null) {
            permits.settle(borrower); // it has returned meanwhile
        }
    }

    /**
     * Comes before the frame's last save. What it still has is an ordinary write, also if it has failed. Only a skipped
     * handler is made up for, since the semaphore may be a static's, which the object's failover does not put right.
     */
    public static void settle(Frame frame) {
        IdentityHashMap<Semaphore, Boolean> borrowed = frame.locks().permits();
        if (borrowed == null) {
            return;
        }
        FrameLocks.setPermits(frame, null);
        List<Semaphore> kept = new ArrayList<>();
        borrowed.forEach((semaphore, handlerReleases) -> {
            if (frame.failure().wasCutShort() && handlerReleases) {
                BorrowedPermits.giveBack(semaphore, frame);
            } else if (BorrowedPermits.of(semaphore).settle(frame)) {
                kept.add(semaphore);
            }
        });
        kept.forEach(ChangeReports::changing); // a report may throw, and no loan may outlast its frame
    }
}
