package dev.weft.thread.base;

/** The times and sizes that the promises rest on. */
public final class Limits {
    public static final long MILLI = 1_000_000;

    /** Nested calls of one thread, across all nodes. */
    public static final int CALL_DEPTH = 2_000;

    /** Java frames of one thread on one member, the runtime's included. */
    public static final int STACK_FRAMES = 60_000;

    /** Live threads started by one process. Past this, a start waits for room. */
    public static final int LIVE_THREADS = 200_000;

    /** How long a start waits for room before it is refused. */
    public static final long START_WAIT_NANOS = 30_000 * MILLI;

    /** Threads started but not yet run. Past this, starts wait. */
    public static final int BACKLOG = 2_048;

    public static final long TICK_NANOS = 100 * MILLI;

    /** A member that stands still for no longer than this does not know that it has been paused. */
    public static final long UNNOTICED_PAUSE_NANOS = 3 * TICK_NANOS;

    /**
     * A call that faults hold up, or a save that does not end, fails its thread after this. With a tick and the grace,
     * under 5 s.
     */
    public static final long FAULT_TIMEOUT_NANOS = 4_000 * MILLI;

    /** An origin vouches for a call until this long after it could first give it up. A tick later is still under 5 s. */
    public static final long VOUCHER_SLACK_NANOS = 500 * MILLI;

    /** How often a member that has threads at rest sends their origin a heartbeat, and asks for their blanket voucher. */
    public static final long BLANKET_PERIOD_NANOS = 500 * MILLI;

    /** How long a call looks for an owner. One that turns up late may be cold, and the call must still end in 5 s. */
    public static final long SEARCH_NANOS = 3_000 * MILLI;

    /** How long a call waits for this process to rejoin. The nodes may be cold by then, so it keeps time for them. */
    public static final long REJOIN_NANOS = 2_000 * MILLI;

    /** How long a dead thread may run its handlers. */
    public static final long GRACE_NANOS = 200 * MILLI;

    /** A dead thread that has not stopped by now is in library code. */
    public static final long STUCK_NANOS = 600 * MILLI;

    private Limits() {}

    /** Whether trouble with so many members or shards, of all those, may well touch any call. */
    public static boolean isWidespread(long troubled, long all) {
        return troubled > 0 && troubled * 16 >= all;
    }
}
