package dev.weft.thread;

import dev.weft.thread.api.Polling;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameSaves;

/** How {@link ThreadRuntime} implements {@link Polling}. */
interface PollingFacade extends Polling, Facade {
    @Override
    default void poll() {
        Attempt attempt = Attempt.current();
        if (attempt != null) {
            attempt.poll();
            return;
        }
        process().segments().poll();
        takeBaselineIfDue();
    }

    @Override
    default void pollInHandler() {
        Attempt attempt = Attempt.current();
        if (attempt != null) {
            attempt.poll();
        } else {
            process().segments().pollInHandler();
        }
    }

    @Override
    default void pollWithoutStopping() {
        ThreadPolls.pollWithoutStopping();
        takeBaselineIfDue();
    }

    private void takeBaselineIfDue() {
        Frame frame = process().frame();
        if (frame != null) {
            FrameSaves.takeBaselineIfDue(frame);
        }
    }
}
