package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.BorrowedPermits;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.IdentityHashMap;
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

    /** Permits are counted only where the JDK's own method runs. */
    public static boolean overrides(Class<?> type, String signature) {
        return OVERRIDES.get(type).contains(signature);
    }

    /**
     * Unless a handler will give it back, a holder's permit is saved by its release, and a task's by its next signal, as
     * their other writes are.
     */
    public static void acquired(Semaphore semaphore, int count, int handlers) {
        Frame frame = count <= 0 ? null : CurrentThreads.frame();
        if (frame != null && (handlers != 0 || !(frame.isVisiting() || frame.isInHold()))) {
            IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
            if (borrowed == null) {
                borrowed = new IdentityHashMap<>(2);
                frame.setPermits(borrowed);
            }
            borrowed.merge(semaphore, handlers, Math::max);
            BorrowedPermits.borrow(semaphore, frame, count);
        } else if (count > 0) {
            BorrowedPermits.keep(semaphore, count);
        }
    }

    public static void releasing(Semaphore semaphore, int count) {
        if (count > 0 && CurrentThreads.maybe() != null) {
            Frame frame = CurrentThreads.frame();
            BorrowedPermits.release(
                    semaphore, count, borrower -> frame != null && ((Frame) borrower).segment == frame.segment);
        }
    }

    /** What the frame still has is an ordinary write, also if it has failed. Only a skipped handler is made up for. */
    public static void settle(Frame frame) {
        IdentityHashMap<Semaphore, Integer> borrowed = frame.permits();
        if (borrowed != null) {
            frame.setPermits(null);
            borrowed.forEach((semaphore, handlers) -> {
                if (frame.cutShort && handlers != 0) {
                    BorrowedPermits.giveBack(semaphore, frame); // it may be a static's, which no load puts right
                } else if (BorrowedPermits.settle(semaphore, frame) > 0) {
                    ChangeReports.changing(semaphore);
                }
            });
        }
    }
}
