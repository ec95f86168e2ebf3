package dev.weft.thread.api;

/** The points in woven code at which a thread yields, or stops if it is dead. A part of {@link Threads}. */
public interface Polling {
    /** The slow path of a poll, for when {@link dev.weft.loop.Attention#wanted}: yields, or stops a dead thread. */
    void poll();

    /** As {@link #poll}, at the start of a handler: throws only once a dead thread may no longer run its handlers. */
    void pollInHandler();

    /** As {@link #poll}, where the thread has just taken something that only a handler will give back: never throws. */
    void pollWithoutStopping();
}
