package dev.weft.thread;

import dev.weft.thread.api.Timekeeping;
import dev.weft.thread.call.WakeUpOps;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.timers.WakeUpKey;
import java.util.List;

/** How {@link ThreadRuntime} implements {@link Timekeeping}. */
interface TimekeepingFacade extends Timekeeping, Facade {
    @Override
    default long timerMillis() {
        return process().timerClock().nowMillis();
    }

    @Override
    default void keepWakeUp(WakeUpKey key) {
        ThreadSegment segment = process().segment();
        CallParts.of(segment).wakeUps().change(segment, WakeUpOps.KEEP_WAKE_UPS, List.of(key));
    }
}
