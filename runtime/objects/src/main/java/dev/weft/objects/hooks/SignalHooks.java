package dev.weft.objects.hooks;

import dev.weft.thread.JavaThreads;
import dev.weft.thread.state.Attempt;

/** As hooks, for keeping count of a thread's interrupts, cancels and deadlines. */
public final class SignalHooks {
    private SignalHooks() {}

    /** A wait has thrown {@link InterruptedException}. The signal is counted as used now, since a later wait may hide whether it is. */
    public static void waitInterrupted() {
        ThreadHooks.woke();
        if (Attempt.current() == null) { // a thread that has more signals than this one is not attempted
            JavaThreads.refreshStatus();
        }
    }

    /** A call that may have blocked in a channel or a selector has ended. Only a status that is set can merge with an interrupt. */
    public static void leftChannel() {
        if (Thread.currentThread().isInterrupted()) {
            JavaThreads.listenAgain();
        }
    }
}
