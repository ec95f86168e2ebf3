package dev.weft.link;

/**
 * Decides what to do about a peer that says nothing while something is awaited from it: probe, then try another
 * connection, then complain. Time is what the ticks add up to, so a pause of this process is not the peer's silence.
 */
final class Silence {
    private static final long MILLI = 1_000_000;

    /** Acknowledgements only ride on other frames, so after this long a probe asks for one. */
    static final long UNACKNOWLEDGED_NANOS = 250 * MILLI;

    /** Until a probe, when only an answer is awaited. */
    private static final long UNANSWERED_NANOS = 750 * MILLI;

    /** The most that counts before the first probe. That leaves the peer a whole lease of its caller's 4 s. */
    static final long LONGEST_UNPROBED_NANOS = 1_500 * MILLI;

    private static final long REPEAT_NANOS = 250 * MILLI;

    /** By then TCP is backing off, and a new connection would get through sooner. */
    private static final long REPLACE_AFTER_PROBE_NANOS = 750 * MILLI;

    /** A new connection may be in a slow handshake, which starting again would not help. */
    private static final long REPLACE_UNPROVEN_NANOS = 3_000 * MILLI;

    /** Among thousands of links some are always in a short outage, and a complaint costs one end its life. */
    private static final long COMPLAIN_AFTER_PROBE_NANOS = 3_000 * MILLI;

    private static final long SURE_NANOS = 1_250 * MILLI;

    /** A longer gap between ticks is a pause of this process. */
    private static final long LONGEST_STEP_NANOS = 100 * MILLI;

    /**
     * A host that accepts a connection has a working link, so its process is only slow, as one is that makes hundreds of
     * handshakes with cold code. If it has stopped altogether, the controllers will notice first.
     */
    private static final long REACHED_ALLOWANCE_NANOS = 4_750 * MILLI;

    private long allowance;
    private long nanos;
    private long pausedNanos;

    /** The pause that the last tick ended, if any. */
    private long lastPauseNanos;

    private boolean probing;
    private long firstProbe;
    private long owedSince;
    private long lastProbe;
    private long nextComplaint;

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
        nextComplaint = 0;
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
        if (probing) {
            nanos += step;
            connectionNanos += step;
        } else {
            addUnprobed(step);
        }
    }

    /** Time in which the peer was not asked to speak. */
    void addUnprobed(long elapsed) {
        nanos = Math.min(nanos + elapsed, LONGEST_UNPROBED_NANOS);
    }

    /** Callers have waited through a pause too. It counts once the peer has had time to answer besides. */
    long probedNanos() {
        boolean sure = nanos >= Math.max(SURE_NANOS, firstProbe + 2 * REPEAT_NANOS);
        return !probing ? 0 : sure ? nanos + pausedNanos : nanos;
    }

    /** Since the peer has had a reason to speak: bytes that did not reach its host, or else the first probe. */
    long overdueNanos() {
        return probing ? nanos - owedSince : 0;
    }

    boolean isProbing() {
        return probing;
    }

    boolean wantsFirstProbe(boolean unacknowledged) {
        return nanos >= (unacknowledged ? UNACKNOWLEDGED_NANOS : UNANSWERED_NANOS);
    }

    /** The first probe leaves. {@code undelivered} says that its cause is bytes that did not reach the peer's host. */
    void beginProbing(boolean undelivered) {
        probing = true;
        firstProbe = nanos;
        lastProbe = nanos;
        owedSince = undelivered ? nanos - UNACKNOWLEDGED_NANOS : nanos;
    }

    boolean takeRepeatedProbe() {
        if (nanos < lastProbe + REPEAT_NANOS) {
            return false;
        }
        lastProbe = nanos;
        return true;
    }

    boolean wantsNewConnection(boolean proven) {
        return connectionNanos >= allowance + (proven ? REPLACE_AFTER_PROBE_NANOS : REPLACE_UNPROVEN_NANOS);
    }

    void putOffComplaint() {
        nextComplaint = nanos + COMPLAIN_AFTER_PROBE_NANOS;
    }

    boolean takeComplaint() {
        if (nanos < Math.max(firstProbe + COMPLAIN_AFTER_PROBE_NANOS + allowance, nextComplaint)) {
            return false;
        }
        nextComplaint = nanos + REPEAT_NANOS;
        return true;
    }
}
