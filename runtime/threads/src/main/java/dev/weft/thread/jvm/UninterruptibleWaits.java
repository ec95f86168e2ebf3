package dev.weft.thread.jvm;

import java.util.Arrays;
import java.util.regex.Pattern;

/** Finds a thread in one of the JDK's waits that take its interrupt status off, and set it again when they end. */
public final class UninterruptibleWaits {
    private static final Pattern METHODS = Pattern.compile("""
            java[.]util[.]concurrent[.](
                CompletableFuture[.]join | ForkJoinTask[.](join|invoke|invokeAll) | Phaser[.](arriveAndAwait|await)Advance
                | locks[.].*[.](lock|readLock|writeLock) | .*Uninterruptibly)""", Pattern.COMMENTS);

    private UninterruptibleWaits() {}

    /** This reads the thread's stack. Other code that such a method has called, as a fork-join task, does not count. */
    public static boolean has(Thread thread) {
        return !thread.equals(Thread.currentThread())
                && Arrays.stream(thread.getStackTrace())
                        .takeWhile(frame -> "java.base".equals(frame.getModuleName()))
                        .anyMatch(frame -> METHODS.matcher(frame.getClassName() + "." + frame.getMethodName())
                                .matches());
    }
}
