package dev.weft.link;

/**
 * Decides what to do about a peer that says nothing while something is awaited from it: probe, then try another
 * connection, then complain. Time is what the ticks add up to, so a pause of this process is not the peer's silence.
 */
final class Silence {
    private static final long MILLI = 1_000_000;

    /** Acknowledgements only ride on other frames, so this asks for one. */
    private static final long PROBE_UNACKNOWLEDGED_NANOS = 250 * MILLI;

    private static final long REPEAT_NANOS = 250 * MILLI;

    /** By then TCP is backing off, and a new connection would get through sooner. */
    private static final long REPLACE_AFTER_PROBE_NANOS = 750 * MILLI;

    private static final long COMPLAIN_NANOS = 2_000 * MILLI;

    private static final long SURE_NANOS = 1_250 * MILLI;

    /** A longer gap between ticks is a pause of this process. */
    private static final long LONGEST_STEP_NANOS = 100 * MILLI;

    /**
     * A host that accepts a connection has a working link, so its process is only slow, as one is that makes hundreds of
     * handshakes with cold code. If it has stopped altogether, the controllers will notice first.
     */
    private static final long REACHED_ALLOWANCE_NANOS = 6_000 * MILLI;

    private long allowance;
    private long nanos;
    private long pausedNanos;

    /** The pause that the last tick ended, if any. */
    private long lastPauseNanos;

    private boolean probing;
    private long firstProbe;
    private long owedSince;
    private long lastProbe;
    private long lastComplaint;

    /** Since the present connection was first probed or was opened, whichever is later. */
    private long connectionNanos;

    /**
     * What is read around the end of a pause may be as old as the pause, which therefore still counts.
     *
     * @param elapsed since the last tick, or 0 if nothing is awaited
     */
    void reset(long elapsed) {
        long pause = Math.max(0, elapsed - LONGEST_STEP_NANOS);
        pausedNanos = elapsed == 0 ? 0 : lastPauseNanos + pause;
        lastPauseNanos = pause;
        allowance = 0;
        nanos = 0;
        probing = false;
        lastComplaint = 0;
        connectionNanos = 0;
    }

    void reached() {
        allowance = REACHED_ALLOWANCE_NANOS;
    }

    void connectionChanged() {
        connectionNanos = 0;
    }

    void advance(long elapsed) {
        long step = Math.min(elapsed, LONGEST_STEP_NANOS);
        lastPauseNanos = elapsed - step;
        pausedNanos += lastPauseNanos;
        nanos += step;
        if (probing) {
            connectionNanos += step;
        }
    }

    /** Callers have waited through a pause too. It counts once the peer has had time to answer besides. */
    long probedNanos() {
        boolean sure = nanos >= Math.max(SURE_NANOS, firstProbe + 2 * REPEAT_NANOS);
        return !probing ? 0 : sure ? nanos + pausedNanos : nanos;
    }

    /** Since the peer has had a reason to speak: a watched message, or else the first probe. */
    long overdueNanos() {
        return probing ? nanos - owedSince : 0;
    }

    boolean takeProbe(boolean unacknowledged, Patience patience) {
        long first = unacknowledged ? PROBE_UNACKNOWLEDGED_NANOS : patience.unansweredNanos;
        if (nanos < (probing ? lastProbe + REPEAT_NANOS : first)) {
            return false;
        }
        if (!probing) {
            probing = true;
            firstProbe = nanos;
            owedSince = unacknowledged ? nanos - first : nanos;
        }
        lastProbe = nanos;
        return true;
    }

    boolean wantsNewConnection(boolean proven, Patience patience) {
        return connectionNanos >= allowance + (proven ? REPLACE_AFTER_PROBE_NANOS : patience.unprovenNanos);
    }

    void putOffComplaint() {
        lastComplaint = nanos + COMPLAIN_NANOS - REPEAT_NANOS;
    }

    boolean takeComplaint(Patience patience) {
        long due = Math.max(COMPLAIN_NANOS, firstProbe + patience.probedNanos) + allowance;
        if (!probing || nanos < Math.max(due, lastComplaint + REPEAT_NANOS)) {
            return false;
        }
        lastComplaint = nanos;
        return true;
    }
}
