package dev.weft.thread.head;

import dev.weft.loop.Loop;
import org.jspecify.annotations.Nullable;

/** What one member knows of the reports that a thread's head has made to its tracker. Their numbers rise. */
public final class ReportTrail {
    /** Shared by the segments of threads whose head has never rested, which is most. Nothing may be added to it. */
    public static final ReportTrail NONE = new ReportTrail();

    /** How many the thread has made, on all members. It travels with the head. */
    private int count;

    /** The report that this member has made and not retracted, unless the tracker is 0. */
    private long tracker;

    private int number;
    private Loop.@Nullable Timer timer;

    public int count() {
        return count;
    }

    public long tracker() {
        return tracker;
    }

    public void arrived(int reportsSoFar) {
        count = reportsSoFar;
    }

    public boolean isNewestHere() {
        return tracker != 0 && number == count;
    }

    /** Returns the new report's number. */
    public int reportTo(long newTracker) {
        timer = null;
        tracker = newTracker;
        number = ++count;
        return number;
    }

    /** Returns the number of the report that no longer holds. */
    public int retract() {
        tracker = 0;
        return number;
    }

    /** Cancels the timer for the next report, if there is one, and keeps this one instead. */
    public void setTimer(Loop.Timer next) {
        cancelTimer();
        timer = next;
    }

    public void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
