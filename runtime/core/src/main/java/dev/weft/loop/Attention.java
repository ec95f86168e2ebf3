package dev.weft.loop;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The flag that woven code polls. While it is up, polls take their slow path, which yields or stops a dead thread.
 *
 * <p>A dead or lapsed thread may keep it up for long. So while only a {@link Fault} has it up, a thread that has found
 * itself well is excused, until the next one is reported.
 */
public final class Attention {
    private static final VarHandle REQUESTS;

    static {
        try {
            REQUESTS = MethodHandles.lookup().findStaticVarHandle(Attention.class, "requests", int.class);
        } catch (ReflectiveOperationException e) {
            throw new ExceptionInInitializerError(e);
        }
    }

    /** What a fault adds to the requests. All others together stay below it. */
    private static final int FAULT = 1 << 20;

    private static final AtomicLong EPOCH = new AtomicLong();
    private static final ThreadMemo EXCUSED = new ThreadMemo();

    private static int requests;

    /** Keeps the flag up for threads that are dead, or whose vouchers have lapsed. Used under the loop lock. */
    public static final class Fault {
        private boolean up;

        /** Must be called with true after each such thread has become one. */
        public void set(boolean any) {
            if (any) {
                EPOCH.addAndGet(ThreadMemo.EPOCH);
            }
            if (any != up) {
                up = any;
                REQUESTS.getAndAdd(any ? FAULT : -FAULT);
            }
        }
    }

    private Attention() {}

    /** Opaque, so that a loop reads it again each time round without fencing its other reads. */
    public static boolean wanted() {
        return (int) REQUESTS.getOpaque() != 0;
    }

    /** A plain read, for code that makes real calls between two of them. */
    public static boolean wantedLately() {
        return requests != 0;
    }

    /** The same, but true only while a {@link Fault} has the flag up. */
    public static boolean hasFaultLately() {
        return requests >= FAULT;
    }

    /** Whether the calling thread has found itself well since the last fault. */
    public static boolean isExcusedFromFaults() {
        return EXCUSED.has(EPOCH.get());
    }

    /** Whether the calling thread may skip the slow path all the same. */
    public static boolean isExcused() {
        return isExcusedFromFaults() && (requests & (FAULT - 1)) == 0;
    }

    /** Excuses the calling thread if it passes the test, which must fail for one that any {@link Fault} is about. */
    public static void excuseIf(BooleanSupplier isWell) {
        long epoch = EPOCH.get();
        if (isWell.getAsBoolean()) {
            EXCUSED.note(epoch);
        }
    }

    /** The calling Java thread is about to run another logical thread. */
    public static void forgetExcuse() {
        EXCUSED.forget(Thread.currentThread());
    }

    /** Each call is matched by one {@link #lower}. */
    public static void raise() {
        REQUESTS.getAndAdd(1);
    }

    public static void lower() {
        REQUESTS.getAndAdd(-1);
    }
}
