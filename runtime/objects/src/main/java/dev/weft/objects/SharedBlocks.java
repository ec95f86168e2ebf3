package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.objects.barrier.LateStores;
import dev.weft.thread.api.Threads;
import dev.weft.values.lending.LockWatch;

/** The two ends of a block under a shared object's monitor. */
public final class SharedBlocks {
    private SharedBlocks() {}

    public static void enter(Threads threads, Ref ref) {
        Scans.refuse("locks", ref);
        threads.enter(ref);
        if (LockWatch.any()) {
            LockWatch.lockingShared(LateStores.nameOf(ref));
        }
        LateStores.entered(ref);
    }

    public static void exit(Threads threads, Ref ref) {
        LateStores.exiting(ref);
        threads.exit(ref);
    }
}
