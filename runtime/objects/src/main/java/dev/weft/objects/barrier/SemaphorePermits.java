package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.values.jdk.BorrowedPermits;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Keeps a permit that a call has only <em>borrowed</em> out of every save: one that a {@code finally} of the call will release. It would be
 * gone for good if the node failed before that. Any other may be handed on, so it is saved as taken, as is one that the call returns with.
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
    public static int moving(Class<?> type, String method, int count) {
        return type == Semaphore.class || !OVERRIDES.get(type).contains(method) ? count : 0;
    }

    public static void acquired(Semaphore semaphore, int count) {
        if (count <= 0 || CurrentThreads.maybe() == null) {
            return;
        }
        Frame frame = CurrentThreads.frame();
        if (frame != null && PermitFinallys.claim(frame, semaphore, count)) {
            permitsOf(frame).add(semaphore);
            BorrowedPermits.of(semaphore).borrow(frame, count);
            return;
        }
        if (frame != null && !frame.tasks().isVisiting() && !frame.isInHold()) {
            var _ = permitsOf(frame); // the call may still be working under it
        }
        BorrowedPermits.of(semaphore).keep(count);
    }

    private static Set<Semaphore> permitsOf(Frame frame) {
        Set<Semaphore> known = frame.locks().permits();
        if (known == null) {
            known = Collections.newSetFromMap(new IdentityHashMap<>(2));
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
        PermitFinallys.released(own, semaphore, count);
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
        Set<Semaphore> borrowed = frame.locks().permits();
        if (borrowed == null) {
            return;
        }
        FrameLocks.setPermits(frame, null);
        List<Semaphore> kept = new ArrayList<>();
        borrowed.forEach(semaphore -> {
            if (frame.failure().wasCutShort()) {
                BorrowedPermits.giveBack(semaphore, frame);
            } else if (BorrowedPermits.of(semaphore).settle(frame)) {
                kept.add(semaphore);
            }
        });
        kept.forEach(ChangeReports::changing); // a report may throw, and no loan may outlast its frame
    }
}
