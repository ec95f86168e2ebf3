package dev.weft.thread.jvm;

import dev.weft.jdk.JdkField;
import dev.weft.spi.InterruptWatch;
import java.lang.invoke.VarHandle;
import java.nio.channels.spi.AbstractSelector;

/** Makes an {@link InterruptWatch} hear again, after its thread has blocked in a channel or a selector. */
public final class InterruptWatches {
    private static final VarHandle LOCK = JdkField.THREAD_INTERRUPT_LOCK.handle();
    private static final VarHandle BLOCKER = JdkField.THREAD_BLOCKER.handle();
    private static final VarHandle INTERRUPTOR = JdkField.SELECTOR_INTERRUPTOR.handle();

    private InterruptWatches() {}

    /** Any thread may call this. It does nothing while the watched one is still blocked there. */
    public static void renew(InterruptWatch watch, Thread watched) {
        synchronized (LOCK.get(watched)) {
            AbstractSelector selector = watch.selector();
            if (selector != null && BLOCKER.get(watched) == null) {
                BLOCKER.set(watched, INTERRUPTOR.get(selector));
            }
        }
    }
}
