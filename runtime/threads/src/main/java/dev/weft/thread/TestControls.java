package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.spi.TimerClock;
import dev.weft.thread.base.Limits;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.ThreadSegment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** What a unit test may do to a runtime that is alone in its cluster. */
public final class TestControls {
    private final ThreadRuntime runtime;
    private final CurrentIncarnation current;
    private final TimerClock clock;

    TestControls(ThreadRuntime runtime, CurrentIncarnation current, TimerClock clock) {
        this.runtime = runtime;
        this.current = current;
        this.clock = clock;
    }

    /** Declares the calling thread dead, as a fault would, and gives the error for it to throw. */
    public ThreadFailedError fail(String reason) {
        ThreadSegment segment = runtime.segment();
        Death death = current.await(_ -> {
            segment.kill(reason);
            return Objects.requireNonNull(segment.death());
        });
        return death.failure(segment);
    }

    /**
     * Waits until the writes of dead threads are undone, so that a test does not race with that. A thread that is
     * inside an object does not wait, since the undoing may need it to go on; and nobody waits long for one that is
     * stuck.
     */
    public void awaitUndoing() {
        ThreadSegment self = runtime.segment();
        for (long waited = 0; waited < Limits.STUCK_NANOS * 4; waited += Limits.MILLI) {
            if (current.await(
                    wiring -> self.isInside() || wiring.segments().stream().noneMatch(TestControls::isDeadOrUndoing))) {
                return;
            }
            self.pause(Limits.MILLI);
        }
    }

    private static boolean isDeadOrUndoing(ThreadSegment segment) {
        return segment.death() != null
                || (segment.lifetime() != null && Origin.INTERNAL_NAME.equals(segment.lifetime().name));
    }

    /** See {@link dev.weft.TestSession#advanceTimers}. */
    public void advanceTimers(Duration time) throws InterruptedException {
        clock.advance(time, this::settle);
    }

    private boolean isAlive(String id) {
        return ThreadId.isId(id)
                ? runtime.isAlive(ThreadId.parse(id))
                : runtime.submissions().isAlive(id);
    }

    private long settle() throws InterruptedException {
        while (true) {
            awaitUndoing(); // until then a thread that has failed may pass for alive
            // In this order, since a wake-up that stops watching is at work.
            List<String> watched = current.await(wiring -> wiring.timers().watchedThreads());
            if (watched.stream().allMatch(this::isAlive)) {
                long next = current.await(wiring -> wiring.timers().nextDueIfIdle());
                if (next > clock.nowMillis()) {
                    return next;
                }
            }
            Thread.sleep(1);
        }
    }
}
