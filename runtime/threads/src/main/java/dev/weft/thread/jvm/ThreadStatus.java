package dev.weft.thread.jvm;

/**
 * What {@link Thread#getState} and {@link Thread#isInterrupted} give for a logical thread, as its head sees it.
 */
public record ThreadStatus(Thread.State state, boolean interrupted) {}
