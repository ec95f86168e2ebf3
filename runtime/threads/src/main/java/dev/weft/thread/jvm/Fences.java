package dev.weft.thread.jvm;

import dev.weft.jdk.JdkAccess;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Has every thread of the process pass a full fence, which spares them one of their own in a race with a rarer event. */
public final class Fences {
    private static final Map<String, Long> MEMBARRIER = Map.of("Linux amd64", 324L, "Linux aarch64", 283L);
    private static final long PRIVATE_EXPEDITED = 8;
    private static final long REGISTER_PRIVATE_EXPEDITED = 16;

    private static final AtomicBoolean SOUGHT = new AtomicBoolean();

    /** Linux's call for it, which interrupts only the cores that run this process just then. Null until it is known to work. */
    private static volatile @Nullable MethodHandle membarrier;

    private Fences() {}

    /** Each thread passes its fence at a safepoint. The JVM does that to close a shared arena, since none may be about to use it. */
    public static void atSafepoints() {
        Arena.ofShared().close();
    }

    /**
     * As {@link #atSafepoints}, and far quicker. But a thread may pass its fence between any two instructions, so the accesses that
     * it orders must have a volatile read between them, which the JIT moves neither across.
     */
    public static void atOnce() {
        MethodHandle call = membarrier;
        if (call != null && succeeds(call, PRIVATE_EXPEDITED)) {
            return;
        }
        if (SOUGHT.compareAndSet(false, true)) {
            // Linking and registering take tens of milliseconds.
            Thread.ofPlatform()
                    .name("weft-fences")
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .start(Fences::link);
        }
        atSafepoints();
    }

    @SuppressWarnings("restricted")
    private static void link() {
        Long number = MEMBARRIER.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (number == null || !Fences.class.getModule().isNativeAccessEnabled()) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        ValueLayout word = ValueLayout.JAVA_LONG;
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(word, word, word, word, word),
                Linker.Option.firstVariadicArg(1));
        MethodHandle call = MethodHandles.insertArguments(syscall, 0, number);
        if (succeeds(call, REGISTER_PRIVATE_EXPEDITED)) {
            membarrier = call;
        }
    }

    private static boolean succeeds(MethodHandle call, long command) {
        try {
            return (long) call.invoke(command, 0L, 0L) == 0;
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }
}
