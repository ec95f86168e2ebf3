package dev.weft.membership.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.invoke.MethodHandle;

/** {@code kill(pid, 0)}, which sends nothing and says whether a process exists. No mount option hides one from it. */
final class NullSignal {
    private static final int ESRCH = 3;
    private static final StructLayout STATE = Linker.Option.captureStateLayout();
    private static final long ERRNO = STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    private final MethodHandle kill;

    /** Links it and calls it once, since that is too slow to do on the loop just after a crash. */
    @SuppressWarnings("restricted")
    NullSignal() {
        Linker linker = Linker.nativeLinker();
        kill = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("kill"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.captureCallState("errno"));
        findsNoProcess(ProcessHandle.current().pid());
    }

    boolean findsNoProcess(long pid) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(STATE);
            // Not invokeExact, which can fail in a user's own JVM that has Shenandoah and finalizers (journal/heap.md).
            int result = (int) kill.invoke(state, Math.toIntExact(pid), 0);
            return result != 0 && state.get(JAVA_INT, ERRNO) == ESRCH;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call kill", e);
        }
    }
}
