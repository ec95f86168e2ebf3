package dev.weft.loop;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Ranks a thread below the process's others. Without root that cannot be undone, and the threads that it starts inherit the rank. */
final class Niceness {
    /** The kernel then gives it about a thirtieth of another thread's share. It still has any core that nobody else wants. */
    private static final int NICER_BY = 15;

    private static final int PRIO_PROCESS = 0;
    private static final AtomicBoolean SOUGHT = new AtomicBoolean();
    private static volatile @Nullable MethodHandle setPriority;

    private Niceness() {}

    /** False if it cannot be done, or not yet. To link the call takes tens of milliseconds, so another thread does that. */
    static boolean lower(int threadId, int niceness) {
        MethodHandle call = setPriority;
        if (call == null) {
            if (Niceness.class.getModule().isNativeAccessEnabled() && SOUGHT.compareAndSet(false, true)) {
                Thread.ofPlatform().name("weft-linker").daemon().start(Niceness::link);
            }
            return false;
        }
        try {
            return (int) call.invokeExact(PRIO_PROCESS, threadId, niceness + NICER_BY) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("restricted")
    private static void link() {
        Linker linker = Linker.nativeLinker();
        ValueLayout number = ValueLayout.JAVA_INT;
        setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(number, number, number, number));
    }
}
