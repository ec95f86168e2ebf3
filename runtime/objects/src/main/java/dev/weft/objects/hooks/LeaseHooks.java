package dev.weft.objects.hooks;

import dev.weft.loop.Attention;
import dev.weft.thread.ThreadPolls;

/** As hooks, for keeping a thread whose member has no lease from acting on the outside. */
public final class LeaseHooks {
    private LeaseHooks() {}

    /** Before a step that may reach the outside, and after a call that may have waited for it. */
    public static void pollLease() {
        if (Attention.wanted()) {
            ThreadPolls.pollLease();
        }
    }
}
