package dev.weft.loop;

/**
 * Lets a thread note that a slow check has found nothing to do, so that woven code can skip that check. Threads share the
 * slots by their IDs, so a note may be lost, but no thread ever finds another's. It is a record, since the JIT then takes
 * the array of a constant one for a constant too.
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record ThreadMemo(long[] slots) {
    /** Notes are told apart by multiples of this, which is above every thread's ID. */
    static final long EPOCH = 1L << 44;

    private static final int SLOTS = 1 << 12;

    public ThreadMemo() {
        this(new long[SLOTS]);
    }

    /** Whether the calling thread has made a note in that epoch. */
    public boolean has(long epoch) {
        long id = Thread.currentThread().threadId();
        return slots[(int) id & (SLOTS - 1)] == id + epoch;
    }

    public void note(long epoch) {
        long id = Thread.currentThread().threadId();
        slots[(int) id & (SLOTS - 1)] = id + epoch;
    }

    /** For that thread itself, or while it is parked. */
    public void forget(Thread thread) {
        slots[(int) thread.threadId() & (SLOTS - 1)] = 0;
    }
}
