package dev.weft.thread.jvm;

import dev.weft.jdk.JdkField;
import java.lang.invoke.VarHandle;

/** Tells whether a Java thread keeps anything that a new one would lack. */
public final class ThreadLocals {
    private static final VarHandle PLAIN = JdkField.THREAD_LOCALS.handle();
    private static final VarHandle INHERITABLE = JdkField.THREAD_INHERITABLE_LOCALS.handle();
    private static final VarHandle RANDOM_SEED = JdkField.THREAD_RANDOM_SEED.handle();

    private ThreadLocals() {}

    /** Whether any code on the calling thread has used a thread-local or {@code ThreadLocalRandom}. To read one is to use it, so code that every call passes asks this first. */
    public static boolean areInUse() {
        Thread thread = Thread.currentThread();
        return PLAIN.get(thread) != null || INHERITABLE.get(thread) != null || (long) RANDOM_SEED.get(thread) != 0;
    }
}
