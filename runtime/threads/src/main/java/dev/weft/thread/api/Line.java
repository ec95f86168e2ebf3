package dev.weft.thread.api;

/** A log line or a count, with all that it needs to be run later by another thread. */
public interface Line extends Runnable {
    /** Whether it runs only the JDK's code, and neither blocks nor throws. It may then run under the loop lock. */
    boolean isQuick();
}
