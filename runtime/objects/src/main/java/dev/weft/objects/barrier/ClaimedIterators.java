package dev.weft.objects.barrier;

import dev.weft.jdk.JdkAccess;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MutableCallSite;

/**
 * Whether any iterator has been claimed in this process. The JIT takes the answer for a constant. With an ordinary flag, each
 * loop's iterator could reach the write barrier, and so would have to be allocated.
 */
public final class ClaimedIterators {
    private static final MutableCallSite SITE = new MutableCallSite(MethodHandles.constant(boolean.class, false));
    private static final MethodHandle ANY = SITE.dynamicInvoker();

    private ClaimedIterators() {}

    public static boolean any() {
        try {
            return (boolean) ANY.invoke();
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Comes before one is claimed. */
    static void claiming() {
        if (!any()) {
            SITE.setTarget(MethodHandles.constant(boolean.class, true));
            MutableCallSite.syncAll(new MutableCallSite[] {SITE});
        }
    }
}
