package dev.weft.spi;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds a thread in one of the JDK's waits that take its interrupt status off, and set it again when they end. */
final class UninterruptibleWaits {
    enum Wait {
        /** The thread is in none of the JDK's waits that clear the status. */
        NONE,
        /** An interrupt ends this wait, and its exception leaves the JDK. */
        INTERRUPTIBLE,
        /** An interrupt has no effect on this wait, which then ends with the status set. */
        DEAF,
        /** Any other wait, as one whose {@link InterruptedException} the JDK catches. It may end, and may put the status back. */
        CAUGHT
    }

    /** A wait that is missing here counts as {@link Wait#CAUGHT}, which loses no signal. A condition's waiter calls {@code reacquire}. */
    private static final Pattern DEAF_METHODS = Pattern.compile("""
            java[.]util[.]concurrent[.](
                CompletableFuture[.]join | Phaser[.](arriveAndAwait|await)Advance
                | ForkJoinTask[.](join|invoke|invokeAll|quietlyInvoke) | ForkJoinPool[.]invoke
                | StructuredTaskScope.*[.]close
                | locks[.].*[.](lock|readLock|writeLock|reacquire) | .*Uninterruptibly)""", Pattern.COMMENTS);

    /** For each of the JDK's methods that has been met, whether its overloads declare {@link InterruptedException}. */
    private static final Map<String, Set<Boolean>> DECLARING = new ConcurrentHashMap<>();

    private UninterruptibleWaits() {}

    /** This reads the thread's stack. Other code that such a method has called, as a fork-join task, does not count. */
    static Wait of(Thread thread) {
        if (thread.equals(Thread.currentThread())) {
            return Wait.NONE;
        }
        List<StackTraceElement> inJdk = Arrays.stream(thread.getStackTrace())
                .takeWhile(UninterruptibleWaits::isJdks)
                .toList();
        if (inJdk.stream().anyMatch(frame -> DEAF_METHODS.matcher(nameOf(frame)).matches())) {
            return Wait.DEAF;
        }
        if (inJdk.stream().noneMatch(UninterruptibleWaits::mayBeInterruptible) && !isParkedByTheJdk(inJdk)) {
            return Wait.NONE;
        }
        return mayBeInterruptible(inJdk.getLast()) && inJdk.stream().anyMatch(UninterruptibleWaits::isInterruptible)
                ? Wait.INTERRUPTIBLE
                : Wait.CAUGHT;
    }

    /** The application's own park leaves the status as it is. */
    private static boolean isParkedByTheJdk(List<StackTraceElement> inJdk) {
        return inJdk.stream().anyMatch(UninterruptibleWaits::isPark) && !isPark(inJdk.getLast());
    }

    private static boolean isPark(StackTraceElement frame) {
        return nameOf(frame).startsWith(LockSupport.class.getName() + ".park");
    }

    static boolean isJdks(StackTraceElement frame) {
        String module = frame.getModuleName();
        return module != null && (module.startsWith("java.") || module.startsWith("jdk."));
    }

    private static String nameOf(StackTraceElement frame) {
        return frame.getClassName() + "." + frame.getMethodName();
    }

    private static boolean mayBeInterruptible(StackTraceElement frame) {
        return declaring(frame).contains(true);
    }

    private static boolean isInterruptible(StackTraceElement frame) {
        return declaring(frame).equals(Set.of(true));
    }

    /** A frame does not say which overload it is of, and those of {@code quietlyJoin} differ. */
    private static Set<Boolean> declaring(StackTraceElement frame) {
        return DECLARING.computeIfAbsent(
                nameOf(frame),
                _ -> ModuleLayer.boot()
                        .findModule(frame.getModuleName())
                        .map(module -> Class.forName(module, frame.getClassName()))
                        .stream()
                        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
                        .filter(method -> method.getName().equals(frame.getMethodName()))
                        .map(method -> List.of(method.getExceptionTypes()).contains(InterruptedException.class))
                        .collect(Collectors.toSet()));
    }
}
