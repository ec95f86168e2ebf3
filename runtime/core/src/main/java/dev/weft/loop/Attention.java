package dev.weft.loop;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** The flag that woven code polls. While it is up, polls take their slow path, which yields or stops a dead thread. */
public final class Attention {
    private static final VarHandle REQUESTS;

    static {
        try {
            REQUESTS = MethodHandles.lookup().findStaticVarHandle(Attention.class, "requests", int.class);
        } catch (ReflectiveOperationException e) {
            throw new ExceptionInInitializerError(e);
        }
    }

    private static int requests;

    private Attention() {}

    /** Opaque, so that a loop reads it again each time round without fencing its other reads. */
    public static boolean wanted() {
        return (int) REQUESTS.getOpaque() != 0;
    }

    /** A plain read, for code that makes real calls between two of them. */
    public static boolean wantedLately() {
        return requests != 0;
    }

    /** Each call is matched by one {@link #lower}. */
    public static void raise() {
        REQUESTS.getAndAdd(1);
    }

    public static void lower() {
        REQUESTS.getAndAdd(-1);
    }
}
