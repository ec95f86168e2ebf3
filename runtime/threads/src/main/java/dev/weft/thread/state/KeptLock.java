package dev.weft.thread.state;

import dev.weft.model.Ref;
import dev.weft.thread.jvm.CleanUps;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The clean-up of a failed ordinary thread that holds a private lock between calls. The lock stays while a handler of the error runs.
 * The thread stays dead meanwhile, as it does inside a monitor, since under a new ID it could wait for its own lock.
 */
final class KeptLock {
    private final CleanUps cleanUps = CleanUps.ahead();

    /** A handler that tries again has heard that the lock is lost, and might try for ever. Own thread only. */
    private final Set<CleanUps.Block> told = new HashSet<>();

    /** The handler whose use of the runtime is about to fail, if it needs a living thread. Own thread only. */
    private CleanUps.@Nullable Block asking;

    /** Any thread may ask. */
    boolean isInCleanUp(Thread thread) {
        return cleanUps.runningOn(thread).isPresent();
    }

    /** What becomes of the thread's next use of the runtime. */
    enum Use {
        /** It runs under a new ID, and the lock passes on. */
        GOES_ON,
        /** It gets the error, and the lock stays. */
        FAILS,
        /** It stands for the unlocking. So it gets the error, which an {@code IllegalMonitorStateException} would hide. */
        UNLOCKS
    }

    Use use(ThreadSegment segment, @Nullable Ref target) {
        asking = cleanUps.runningOn(Thread.currentThread()).orElse(null);
        if (asking == null || told.contains(asking)) {
            return Use.GOES_ON;
        }
        if (target != null
                && segment.locks().anchoredObjects().contains(segment.local.monitorNames.ofPrivateLocks(target))) {
            return asking.catchesAll() ? Use.UNLOCKS : Use.GOES_ON; // a catch of the error itself may lock anew
        }
        return Use.FAILS;
    }

    /** The error is thrown again. */
    void failing() {
        if (asking != null) {
            told.add(asking);
        }
    }
}
