package dev.weft;

import java.time.Duration;

/** A session from {@link Weft#runInProcess}, with what a unit test needs to cause failures and to pass time. */
public interface TestSession extends Session {
    /**
     * Fails the next thread that calls a method of this name on an object of exactly this class, before the method runs. Its
     * unreleased writes are undone, as on a cluster. An object's calls to itself do not count. This needs the agent.
     * Closing the session throws if the call never came.
     */
    void failBefore(Class<?> type, String method);

    /** As {@link #failBefore}, but once the method has returned and its release is saved. */
    void failAfter(Class<?> type, String method);

    /**
     * Moves the clock of all {@link Timers} forward, and returns when those that fell due have fired, in order. That
     * includes those whose threads have ended. No other clock changes.
     */
    void advanceTimers(Duration time) throws InterruptedException;
}
