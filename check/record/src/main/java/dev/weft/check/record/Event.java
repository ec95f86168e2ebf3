package dev.weft.check.record;

import java.util.List;

/**
 * One thing that a client did or learned. Times are microseconds on the {@link Clock}. An operation's events lie
 * between its {@link Began} and its {@link Ended}, in one file.
 */
public sealed interface Event {
    /** An event of one operation, which {@link Ids} numbers. */
    sealed interface OfOperation extends Event {
        long op();
    }

    /** Where a thread found the first objects of its {@link Calls}, between the operation's start and {@code at}. */
    sealed interface Trail extends OfOperation {
        long at();

        List<String> nodes();
    }

    /** Something that the cluster's status showed. */
    sealed interface OfCluster extends Event {}

    /** Something that the reader of a feed has learned. */
    sealed interface OfReader extends Event {}

    enum Kind {
        /** A chain of calls through locked cells, perhaps with a callback. */
        PLAN,
        /** A remote {@code synchronized} block with a fencing token. */
        HOLD,
        /** A chain that holds a lock and waits at its head until it is notified. */
        WAIT,
        /** A chain whose head is interrupted once. */
        CANCEL,
        /** One call that writes and needs no lock, so that nothing but a fault can delay it. */
        PROBE,
        /** A chain that holds a lock while its head is stuck in library code. */
        GUARD,
        /** Taking one lock after everything else has ended. */
        SWEEP,
        /** A transaction: a transfer among accounts, or an audit of them all. */
        TRANSFER,
        /** A chain whose head is cancelled by a deadline, or by what becomes of its parent. */
        LIMIT,
        /** A submission of three steps, from its making until it is joined. */
        SUBMIT,
        /** A transaction that writes some cells, and a hot one last. */
        BOOKING
    }

    /** What must become of a booking's writes. */
    enum Fate {
        /** All or none survive. */
        OPEN,
        COMMITTED,
        UNDONE
    }

    /** Why the runtime cancels the thread of a {@link Kind#LIMIT}. */
    enum Cause {
        DEADLINE,
        PARENT_ENDED,
        PARENT_CANCELLED,
        PARENTS_DEADLINE
    }

    enum Outcome {
        RETURNED,
        /** {@code ThreadFailedError}. */
        FAILED,
        /** Anything else, which the workload never has reason to throw. */
        THREW
    }

    enum Way {
        HANDLE,
        ID,
        THREAD
    }

    /** The first event of a file: the process that wrote it. */
    record Opened(String process) implements Event {}

    /** The last event of a process that was not killed. It gave its operations ample time to end. */
    record Closed() implements Event {}

    record Began(long op, Kind kind, long at, String detail) implements OfOperation {}

    /**
     * All the objects that an operation may call, as {@link Ids#object} numbers them, in the order of its thread's frames.
     * Plans are many, so only those that did not return have theirs on record.
     */
    record Calls(long op, long[] objects) implements OfOperation {}

    /** The thread has come back from these nodes. */
    record Visited(long op, long at, List<String> nodes) implements Trail {}

    /** A call that was to interrupt the operation's thread began at {@code from}, and threw {@code ThreadFailedError}. */
    record InterrupterFailed(long op, long from, long at, String error) implements OfOperation {}

    record Ended(long op, long at, Outcome outcome, String error) implements OfOperation {}

    /**
     * A cell as a thread left it, once the client had been told.
     *
     * @param version how many writes the cell had taken
     * @param write the last of them
     * @param own whether this operation made that write
     * @param first the version of the journal's first entry
     * @param journal three numbers an entry: a write, a released write that its thread had read, and one that its thread
     *     had released (0 for none)
     */
    record Saw(long op, int cell, long version, long write, boolean own, long first, long[] journal)
            implements OfOperation {
        public static final int ENTRY = 3;
    }

    /** An operation entered a lock and found the mark of another that had not left it. */
    record Clashed(long op, String lock, long holder) implements OfOperation {}

    /** A callback came back to a lock that its thread holds. {@code took} is 0 where it was not timed. */
    record Reentered(long op, boolean sawOwnWrite, long took) implements OfOperation {}

    /** A hold of a cell's monitor. It began no later than {@code enteredBy}, and lasted at least until {@code heldAt}. */
    record Held(long op, int cell, long token, long enteredBy, long heldAt) implements OfOperation {}

    /** By this time the thread was waiting, with frames on these nodes. */
    record Parked(long op, long at, List<String> nodes) implements Trail {}

    /** Attempts to notify the waiter began at {@code from}. One was acknowledged at {@code at}, or none if that is 0. */
    record Notified(long op, long from, long at) implements OfOperation {}

    /** The waiter woke without a notification. */
    record WokeSpuriously(long op) implements OfOperation {}

    /** An interrupt was sent. It is a {@code repeat} if an earlier sender failed, having sent one or not. */
    record Interrupted(long op, Way way, String sender, long sentAt, long returnedAt, boolean repeat)
            implements OfOperation {}

    /** The target saw its status set this many times, first on {@code head}. The times are equal if it arrived so. */
    record Raised(long op, int count, String head, long arrivedAt, long raisedAt) implements OfOperation {}

    /** The cause came between {@code notBefore} and {@code dueBy}. The rest is as in {@link Raised}. */
    record Limited(long op, Cause cause, int count, long notBefore, long dueBy, long arrivedAt, long raisedAt)
            implements OfOperation {}

    /** A {@code tryLock} has returned, having run its body that many times. Its limit was no sooner than {@code limitAt}. */
    record Tried(long op, long limitAt, long returnedAt, boolean entered, int runs, boolean isStillHeld)
            implements OfOperation {}

    /** A lock's holder found an earlier holder's head still running on this node. */
    record Overlapped(long op, String node, long at) implements OfOperation {}

    /** A cell at the very end, with the {@link Ids#digest} of all its writes. */
    record Swept(long op, int cell, long version, long digest) implements OfOperation {}

    /** The writes of that booking are those of its first steps. A repeat by its ID is another operation. */
    record Booked(long op, long booking, int writes, Fate fate) implements OfOperation {}

    /** Whether a large cell's parts fitted the hash that its last write had noted. */
    record Hashed(long op, int cell, boolean isWhole) implements OfOperation {}

    /** A transaction has returned a number that had to lie between those two. */
    record Counted(long op, String what, long least, long most, long found) implements OfOperation {}

    /**
     * A submission has ended, and this is what its logbook showed then.
     *
     * @param mostAttempts how many it could have had, since a cancel had returned
     * @param overlaps calls of an attempt after the next had begun
     * @param reruns runs of a step after an attempt had gone on from it
     * @param charges how often its transaction took effect
     * @param result what its join gave, or 0 if a cancel ended it
     * @param expected what its finished steps added up to
     */
    record Submitted(
            long op, int attempts, int mostAttempts, int overlaps, int reruns, int charges, long result, long expected)
            implements OfOperation {}

    /**
     * A feed gave this state. A deletion has only zeros after its version.
     *
     * @param count of a cell, how many writes it had taken
     * @param mark of a cell, the last of them
     * @param holder of a cell, the operation that was in the middle of a hold, which must be none
     */
    record Fed(String type, String key, long version, long count, long mark, long holder) implements OfReader {}

    /** What a reader had of an object at the very end, and what a scan gave. */
    record Compared(String object, String fed, String scanned) implements OfReader {}

    record ReaderThrew(String error) implements OfReader {}

    /** A node lost its membership. */
    record Evicted(String node, long at, String reason) implements OfCluster {}

    /** The cluster was ready. */
    record Ready(long at) implements OfCluster {}

    /** The primary of each shard, or an empty name. The map changed between {@code since} and {@code at}. */
    record Owners(long since, long at, List<String> nodes) implements OfCluster {}
}
