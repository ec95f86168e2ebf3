package dev.weft.thread.api;

import dev.weft.timers.WakeUpKey;

/** What durable timers need of the thread runtime. A part of {@link Threads}. */
public interface Timekeeping {
    /** The time that timers go by. */
    long timerMillis();

    /** Stores the key in its object's shard. The thread's later releases depend on that record. */
    void keepWakeUp(WakeUpKey key);
}
