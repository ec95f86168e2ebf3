package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.BorrowedPermits;
import dev.weft.values.object.Reachable;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a permit that a call has only borrowed out of every save. It would be gone for good if the node failed before the
 * call gave it back. One that the call still has when it returns counts as taken from then on.
 */
public final class SemaphorePermits {
    /** No handler of the method that took a permit gives one back. */
    public static final int NO_HANDLER = 0;

    /** None does so itself, but a {@code finally} may call code that does. */
    public static final int CLEANS_UP = 1;

    /** One may do so itself. */
    public static final int HANDLER = 2;

    /** A {@code finally} always does, so no other release is for that permit. */
    public static final int ALWAYS_RETURNED = 3;

    private static final Set<String> METHODS = Arrays.stream(Semaphore.class.getMethods())
            .filter(method -> method.getName().matches("acquire.*|tryAcquire|drainPermits|release"))
            .map(SemaphorePermits::signature)
            .collect(Collectors.toUnmodifiableSet());

    private static final ClassValue<Boolean> OVERRIDES = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Arrays.stream(type.getMethods())
                    .anyMatch(method ->
                            method.getDeclaringClass() != Semaphore.class && METHODS.contains(signature(method)));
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

    /** Whether its class overrides such a method. A call on {@code super} may then be part of a call that is counted already. */
    public static boolean hasOverride(Semaphore semaphore) {
        return OVERRIDES.get(semaphore.getClass());
    }

    /**
     * Unless a handler will give it back, a holder's permit is saved by its release, and a task's by its next signal, as
     * their other writes are.
     */
    public static void acquired(Semaphore semaphore, int count, int handlers) {
        Frame frame = count <= 0 ? null : CurrentThreads.frame();
        if (frame != null && (handlers >= HANDLER || !(frame.isVisiting() || frame.isInHold()))) {
            IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
            if (borrowed == null) {
                borrowed = new IdentityHashMap<>(2);
                frame.setPermits(borrowed);
            }
            synchronized (borrowed) {
                borrowed.merge(semaphore, handlers, SemaphorePermits::together);
            }
            BorrowedPermits.borrow(semaphore, frame, count);
        }
    }

    /** For permits of one semaphore that a frame has taken in several places. */
    private static int together(int handlers, int others) {
        return handlers == others ? handlers : Math.min(Math.max(handlers, others), HANDLER);
    }

    /** For the frame's own thread. */
    static boolean hasLoans(Frame frame) {
        IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
        return borrowed != null
                && borrowed.keySet().stream().anyMatch(semaphore -> BorrowedPermits.has(semaphore, frame));
    }

    public static void releasing(Semaphore semaphore, int count) {
        if (count <= 0 || CurrentThreads.maybe() == null) {
            return;
        }
        Frame frame = CurrentThreads.frame();
        PermitHeirs.Heir task = PermitHeirs.current();
        List<Frame> givers = task == null
                ? List.of()
                : task.givers().stream()
                        .filter(giver -> !Objects.equals(handlersOf(giver, semaphore), ALWAYS_RETURNED))
                        .toList();
        BorrowedPermits.release(
                        semaphore, frame, count, givers, borrower -> mayRepay(frame, (Frame) borrower, semaphore))
                .forEach((borrower, repaid) -> {
                    if (frame != null && outlastsHold((Frame) borrower, frame)) {
                        try (var _ = frame.segment.loop().lock()) {
                            frame.resident.whenUndone(() -> lendAgain(semaphore, (Frame) borrower, repaid));
                        }
                    }
                });
    }

    /** Nothing shows whose permit a release is for. A holder's is taken for another call's only if that has no handler for it. */
    private static boolean mayRepay(@Nullable Frame releaser, Frame borrower, Semaphore semaphore) {
        if (releaser != null && releaser.segment == borrower.segment) {
            return true;
        }
        int handlers = Objects.requireNonNullElse(handlersOf(borrower, semaphore), NO_HANDLER);
        return (releaser != null && outlastsHold(borrower, releaser))
                ? handlers == NO_HANDLER
                : handlers != ALWAYS_RETURNED;
    }

    private static boolean outlastsHold(Frame borrower, Frame releaser) {
        return releaser.isInHold()
                && borrower.segment != releaser.segment
                && !(borrower.resident == releaser.resident && borrower.isInHold());
    }

    /** The release that ended the loan is undone. With the loan the count differs from the saved one, so it is put back. */
    private static void lendAgain(Semaphore semaphore, Frame borrower, int count) {
        BorrowedPermits.borrow(semaphore, borrower, count);
        if (handlersOf(borrower, semaphore) == null) {
            BorrowedPermits.settle(semaphore, borrower);
        }
    }

    /** Null once the frame has begun to settle. For any thread. */
    private static @Nullable Integer handlersOf(Frame borrower, Semaphore semaphore) {
        IdentityHashMap<Semaphore, Integer> borrowed = borrower.permits();
        if (borrowed == null) {
            return null;
        }
        synchronized (borrowed) {
            return borrowed.get(semaphore);
        }
    }

    /**
     * Comes before the frame's last save. A failed thread gives its permits back, since its handlers may have been skipped
     * and its writes are undone. One that it took for good from a semaphore outside the state stays taken, and one that a task
     * of its may have stays borrowed; see {@link PermitHeirs}.
     */
    public static void settle(Frame frame) {
        IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
        if (borrowed == null) {
            return;
        }
        frame.setPermits(null);
        IdentityHashMap<Semaphore, Integer> open;
        synchronized (borrowed) {
            open = new IdentityHashMap<>(borrowed);
            borrowed.clear();
        }
        List<Semaphore> left = new ArrayList<>();
        try {
            open.forEach((semaphore, handlers) -> {
                boolean owes = frame.isDead() && BorrowedPermits.has(semaphore, frame);
                if (owes && handlers == ALWAYS_RETURNED) {
                    BorrowedPermits.giveBack(semaphore, frame);
                } else if (owes && (handlers == HANDLER || isInState(semaphore, frame))) {
                    left.add(semaphore);
                } else if (BorrowedPermits.settle(semaphore, frame) > 0 && !owes) {
                    ChangeReports.changing(semaphore);
                }
            });
        } finally {
            PermitHeirs.bequeath(frame, left);
        }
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
