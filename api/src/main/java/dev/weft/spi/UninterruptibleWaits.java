package dev.weft.spi;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Finds a thread in one of the JDK's waits that take its interrupt status off, and set it again when they end. */
final class UninterruptibleWaits {
    enum Wait {
        /** The thread is in none of the JDK's waits that clear the status. */
        NONE,
        /** An interrupt ends this wait, and its exception leaves the JDK. */
        INTERRUPTIBLE,
        /** An interrupt has no effect on this wait, which then ends with the status set. */
        DEAF,
        /** The JDK's own code catches the {@link InterruptedException} of this wait. It may act on that, and may put the status back. */
        CAUGHT
    }

    private static final Pattern DEAF_METHODS = Pattern.compile("""
            java[.]util[.]concurrent[.](
                CompletableFuture[.]join | Phaser[.](arriveAndAwait|await)Advance
                | ForkJoinTask[.](join|invoke|invokeAll|quietlyInvoke) | ForkJoinPool[.]invoke
                | StructuredTaskScope.*[.]close
                | locks[.].*[.](lock|readLock|writeLock) | .*Uninterruptibly)""", Pattern.COMMENTS);

    /** Whether each of the JDK's methods that has been met declares {@link InterruptedException}. */
    private static final Map<String, Boolean> INTERRUPTIBLE = new ConcurrentHashMap<>();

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
        if (inJdk.stream().noneMatch(UninterruptibleWaits::isInterruptible)) {
            return Wait.NONE;
        }
        return isInterruptible(inJdk.getLast()) ? Wait.INTERRUPTIBLE : Wait.CAUGHT;
    }

    static boolean isJdks(StackTraceElement frame) {
        String module = frame.getModuleName();
        return module != null && (module.startsWith("java.") || module.startsWith("jdk."));
    }

    private static String nameOf(StackTraceElement frame) {
        return frame.getClassName() + "." + frame.getMethodName();
    }

    /** A frame does not say which overload it is of, so any one counts. */
    private static boolean isInterruptible(StackTraceElement frame) {
        return INTERRUPTIBLE.computeIfAbsent(
                nameOf(frame),
                _ -> ModuleLayer.boot()
                        .findModule(frame.getModuleName())
                        .map(module -> Class.forName(module, frame.getClassName()))
                        .stream()
                        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
                        .anyMatch(method -> method.getName().equals(frame.getMethodName())
                                && List.of(method.getExceptionTypes()).contains(InterruptedException.class)));
    }
}
