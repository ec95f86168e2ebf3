package dev.weft.spi;

import java.util.Arrays;
import java.util.regex.Pattern;

/** Finds a thread in one of the JDK's waits that take its interrupt status off, and set it again when they end. */
final class UninterruptibleWaits {
    private static final Pattern METHODS = Pattern.compile("""
            java[.]util[.]concurrent[.](
                CompletableFuture[.]join | Phaser[.](arriveAndAwait|await)Advance | .*[.]close
                | ForkJoinTask[.](join|invoke|invokeAll|quietlyInvoke) | ForkJoinPool[.]invoke
                | locks[.].*[.](lock|readLock|writeLock) | .*Uninterruptibly)""", Pattern.COMMENTS);

    private UninterruptibleWaits() {}

    /** This reads the thread's stack. Other code that such a method has called, as a fork-join task, does not count. */
    static boolean has(Thread thread) {
        return !thread.equals(Thread.currentThread())
                && Arrays.stream(thread.getStackTrace())
                        .takeWhile(frame -> "java.base".equals(frame.getModuleName()))
                        .anyMatch(frame -> METHODS.matcher(frame.getClassName() + "." + frame.getMethodName())
                                .matches());
    }
}
