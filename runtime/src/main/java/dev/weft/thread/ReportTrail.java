package dev.weft.thread;

import dev.weft.loop.Loop;
import org.jspecify.annotations.Nullable;

/** What one member knows of the reports that a thread's head has made to its tracker. Their numbers rise. */
final class ReportTrail {
    /** How many the thread has made, on all members. It travels with the head. */
    private int count;

    /** The report that this member has made and not retracted, unless the tracker is 0. */
    private long tracker;

    private int number;
    private Loop.@Nullable Timer timer;

    int count() {
        return count;
    }

    long tracker() {
        return tracker;
    }

    void arrived(int reportsSoFar) {
        count = reportsSoFar;
    }

    boolean isNewestHere() {
        return tracker != 0 && number == count;
    }

    /** Returns the new report's number. */
    int reportTo(long newTracker) {
        timer = null;
        tracker = newTracker;
        number = ++count;
        return number;
    }

    /** Returns the number of the report that no longer holds. */
    int retract() {
        tracker = 0;
        return number;
    }

    /** Cancels the timer for the next report, if there is one, and keeps this one instead. */
    void setTimer(Loop.@Nullable Timer next) {
        if (timer != null) {
            timer.cancel();
        }
        timer = next;
    }
}
