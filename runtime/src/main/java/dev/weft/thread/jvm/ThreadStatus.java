package dev.weft.thread.jvm;

/** What one thread can see of another. */
public record ThreadStatus(Thread.State state, boolean interrupted) {}
