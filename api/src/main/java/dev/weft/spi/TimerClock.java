package dev.weft.spi;

import java.time.Duration;

/** The wall clock that timers go by. A unit test can move it forward. */
public final class TimerClock {
    private volatile long aheadMillis;

    /** The wake-ups that go by a clock. */
    public interface Schedule {
        /** Waits until none is due or firing. Returns when the next is due, or {@code Long.MAX_VALUE}. */
        long settle() throws InterruptedException;
    }

    public long nowMillis() {
        return System.currentTimeMillis() + aheadMillis;
    }

    /** Stops at each wake-up on the way, so that a timer which sets itself again fires as often as it really would. */
    public synchronized void advance(Duration time, Schedule schedule) throws InterruptedException {
        if (time.isNegative()) {
            throw new IllegalArgumentException("timers cannot go back in time, by " + time);
        }
        long next = schedule.settle();
        // A timer's time is rounded up to a whole millisecond, and so is this.
        for (long left = time.isZero() ? 0 : time.toMillis() + 1; left > 0; next = schedule.settle()) {
            long step = Math.clamp(next - nowMillis(), 1, left);
            aheadMillis += step;
            left -= step;
        }
    }
}
