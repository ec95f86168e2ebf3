package dev.weft.member;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.weft.jdk.JdkAccess;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.Objects;

/**
 * Binds one thread of this process to a core, and keeps all others free. A bound thread is also in the kernel's batch class, so it
 * pre-empts nobody when it wakes. Threads that it starts inherit both, and that class is how they are found.
 *
 * <p>It only steers, so what the kernel refuses is left undone. One thread at a time may use it.
 */
final class Binding {
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;
    private static final long MASK_BYTES = 128;

    private static final MethodHandle GET_CORES = link("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SET_CORES = link("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle GET_CLASS = link("sched_getscheduler", JAVA_INT);
    private static final MethodHandle SET_CLASS = link("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

    /** The process's first thread only waits for the JVM's end, so it is never bound. */
    private final int firstThread = (int) ProcessHandle.current().pid();

    private final MemorySegment mask = Arena.ofAuto().allocate(MASK_BYTES, Long.BYTES);
    private final MemorySegment noPriority = Arena.ofAuto().allocate(JAVA_LONG);

    /** The bound thread, or 0. An operator may have changed its class since. */
    private int bound;

    /** The cores that the process may use. None if its operator has chosen a class for it, which must then stay. */
    BitSet cores() {
        return hasUsualClass() ? coresOfProcess() : new BitSet();
    }

    private boolean hasUsualClass() {
        return classOf(firstThread) == SCHED_OTHER;
    }

    private BitSet coresOfProcess() {
        return call(GET_CORES, firstThread) == 0 ? BitSet.valueOf(mask.toArray(JAVA_BYTE)) : new BitSet();
    }

    /** Frees all others. */
    void bind(int thread, int core) {
        freeAllBut(thread);
        BitSet one = new BitSet();
        one.set(core);
        // In this order no thread is ever bound and yet in the usual class.
        if (setClass(thread, SCHED_BATCH)) {
            setCores(thread, one);
            bound = thread;
        }
    }

    void freeAll() {
        freeAllBut(0);
    }

    private void freeAllBut(int kept) {
        BitSet all = coresOfProcess();
        boolean isClassOurs = hasUsualClass();
        for (String name : Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0])) {
            int thread = Integer.parseInt(name);
            boolean isMarked = classOf(thread) == SCHED_BATCH;
            if (thread != kept && (isMarked || thread == bound) && setCores(thread, all) && isMarked && isClassOurs) {
                setClass(thread, SCHED_OTHER);
            }
        }
        bound = 0;
    }

    private boolean setCores(int thread, BitSet cores) {
        mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toByteArray()));
        return call(SET_CORES, thread) == 0;
    }

    private int call(MethodHandle onCores, int thread) {
        try {
            return (int) onCores.invokeExact(thread, MASK_BYTES, mask);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private static int classOf(int thread) {
        try {
            return (int) GET_CLASS.invokeExact(thread);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private boolean setClass(int thread, int policy) {
        try {
            return (int) SET_CLASS.invokeExact(thread, policy, noPriority) == 0;
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
}
