package dev.weft.inspect;

/** The numbers that every member reports. The order is part of the wire format, so new ones go last. */
public enum Metric {
    CALLS("calls_total", "Calls of shared objects' methods that have ended here."),
    LOCK_WAITS("lock_waits_total", "Times that a thread found a monitor held, and queued."),
    THREADS_STARTED("threads_started_total", "Threads that Weft.start began here."),
    THREADS_ENDED("threads_ended_total", "Those of them that have ended, in any way."),
    THREADS_FAILED("threads_failed_total", "Those of them that ended with ThreadFailedError."),
    INTERRUPTS("interrupts_total", "Interrupts raised here."),
    THREADS_PRESENT("threads_present", "Threads that began here, or have a frame or a monitor here."),
    OBJECTS_IN_HEAP("objects_in_heap", "Shared objects that are loaded now."),
    LEASED("leased", "1 while the member's lease runs, and it may run application code."),
    HEAP_USED("heap_used_bytes", "The JVM's heap in use, garbage included."),
    HEAP_LIMIT("heap_limit_bytes", "The most that the heap may grow to."),
    OFF_HEAP("off_heap_bytes", "What a node has taken outside the heap, for its copies of small states."),
    UNRELEASED_SAVES(
            "unreleased_saves_total", "Times that a call without the monitor saved a holder's unreleased writes."),
    TIMERS_FIRED("timers_fired_total", "Timers whose method has returned, and been saved."),
    TIMER_FAILURES("timer_failures_total", "Times that a timer threw or was undone, and was put off."),
    TIMER_WAKE_UPS("timer_wake_ups", "Visits to objects with timers that await a time or a thread's end."),
    MESSAGES_SENT("messages_sent_total", "Messages to other members, for threads and for replication."),
    SAVE_WAITS("save_waits_total", "Times that a thread or a message waited here for records to be saved."),
    RECORD_BYTES("record_bytes_total", "Bytes of the records that the node's shards have written."),
    GUEST_BYTES("guest_bytes_total", "Bytes of other shards' unsaved records that they have logged too."),
    CARRIED_BYTES("carried_bytes_total", "Bytes of unsaved records that have arrived in messages."),
    KEEP_REQUESTS("keep_requests_total", "Times that the node sent records to a failed shard, or past a slow log."),
    MEMORY_USED("memory_used_percent", "How much of a node's memory budget is used. At 90, states may not grow."),
    COLD_STATES("cold_states", "States in a node's copies that are on its disk, and not in its memory."),
    COLD_BYTES("cold_bytes", "What the files of those states take."),
    COLD_READS("cold_reads_total", "States that have been read from those files in the background."),
    COLD_BLOCKING_READS(
            "cold_blocking_reads_total", "States that have been read from them while the node's other work waited."),
    COLD_DAMAGED_FILES(
            "cold_damaged_files",
            "Those files that cannot be read in full, until the other copies have made up for it."),
    TRANSACTIONS_COMMITTED(
            "transactions_committed_total", "Transactions of this member's threads that have committed."),
    TRANSACTIONS_UNDONE("transactions_undone_total", "Those that were undone, because they threw or were refused."),
    TRANSACTION_REPEATS(
            "transaction_repeats_total", "Times that one was undone and ran again, to end a cycle of waits."),
    SUBMISSIONS("submissions", "Submissions in the node's shards that have not ended."),
    SUBMISSIONS_UNREADABLE("submissions_unreadable", "Those of them that wait for a node that can read them."),
    SUBMISSIONS_ENDED("submissions_ended_total", "Those that have ended, in any way."),
    SUBMISSION_FAILURES("submission_failures_total", "Attempts of them that have failed, other than by a drain."),
    UNREAD("unread_microseconds", "How long a call has waited to be read here, as a mean of the last 10 s."),
    QUEUED("queued_microseconds", "How long it has then waited for its turn, as a mean of the last 10 s."),
    LONGEST_DELAY("longest_delay_microseconds", "The longest of those waits in the last 10 s."),
    STALLED("stalled_percent", "How much of the last 10 s the process has stood still, in gaps of over 35 ms."),
    COMMIT("commit_microseconds", "How long its disk has taken for a small commit, as a mean of the last 10 s."),
    ROUND_TRIP(
            "round_trip_microseconds",
            "How long the quickest controller has taken to answer, as a mean of the last 10 s.");

    private final String key;
    private final String help;

    Metric(String key, String help) {
        this.key = key;
        this.help = help;
    }

    /** Its name in Prometheus. */
    public String key() {
        return "weft_" + key;
    }

    public String help() {
        return help;
    }

    /** Counters start from 0 in each incarnation. */
    public boolean isCounter() {
        return key.endsWith("_total");
    }
}
