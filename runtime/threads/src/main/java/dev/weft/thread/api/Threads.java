package dev.weft.thread.api;

/**
 * The thread runtime, as woven code and the public API use it. Every method acts for the calling Java thread, which
 * becomes a logical thread if it is not one, and may throw {@link dev.weft.ThreadFailedError}.
 */
public interface Threads extends Calling, Locking, Polling, Directory, Timekeeping, Threading, Transacting {}
