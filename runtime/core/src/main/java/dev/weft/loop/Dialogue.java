package dev.weft.loop;

/**
 * Recognises a loop that serves one caller who waits for each answer. Waking takes longer than such a call, so the loop
 * then stays awake for the next message. Independent messages do not come so regularly, and cost no polling.
 */
final class Dialogue {
    /** The next message of a dialogue comes within this, even if both ends have to wake for it. */
    private static final long PAUSE_NANOS = 250_000;

    /** So more than eight batches in nine must fit. */
    private static final int COST_OF_A_MISFIT = 8;

    private static final int ENOUGH = 16;
    private static final int MOST = 32;

    private int score;

    /** The loop has waited that long, and then served so many sockets and threads. */
    void batchEnded(long waitedNanos, int sockets, int stretches) {
        boolean fits = waitedNanos < PAUSE_NANOS && sockets <= 1 && stretches <= 1;
        score = Math.clamp(score + (fits ? 1 : -COST_OF_A_MISFIT), 0, MOST);
    }

    /** How soon the next message is expected, or 0 if there is no dialogue. */
    long expectedNanos() {
        return score >= ENOUGH ? PAUSE_NANOS : 0;
    }
}
