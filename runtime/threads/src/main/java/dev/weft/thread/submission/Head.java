package dev.weft.thread.submission;

import dev.weft.model.ThreadId;
import dev.weft.spi.SubmissionRules;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.Submitting.Status;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a submission's stored head. A change counts once {@link Ledger#write} has it.
 *
 * <pre>
 * waiting  -> assigned   a node is to run an attempt
 * assigned -> running    that node names the attempt's thread. On the primary's own node, both are one write
 * running  -> waiting    the attempt is fenced, and has no outcome
 * assigned -> waiting    the same, or the node declines
 * any      -> ended
 *
 * head = version:u8(1) kind:string acceptedMillis ended:bool (endedMillis ending | the other fields, in their order here)
 * </pre>
 */
final class Head {
    static final int VERSION = 1;

    /** What keeps further attempts from beginning. The order is stored, and a later one outranks an earlier. */
    enum Stop {
        NONE,
        INTERRUPT,
        KILL
    }

    final String kind;
    final long acceptedMillis;

    long endedMillis;

    @Nullable
    Ending ending;

    /** Rises with each assignment. A message of an earlier one changes nothing. */
    long turn;

    /** The incarnation that has the present turn, or 0 while the submission waits. */
    long runner;

    /** The number of that one's thread, or 0 until it has begun. */
    long thread;

    long begunMillis;

    /** How many attempts have begun, less those that could not read the task. */
    int attempts;

    /** The failures since the last new step: those that count towards the limit, and all those that space the attempts. */
    int failures;

    int setbacks;

    Stop stop = Stop.NONE;

    /** The last cancel or kill, which a new primary passes on again. */
    SignalId signal = SignalId.NONE;

    /** Why the last turn came to nothing. A new step clears it. It is only for people. */
    String note = "";

    /** How many entries the log has, in how many bytes. */
    int entries;

    long logBytes;

    /** The log is this many pages, and then the tail. */
    int pages;

    byte[] tail = Bytes.NONE;

    Head(String kind, long acceptedMillis) {
        this.kind = kind;
        this.acceptedMillis = acceptedMillis;
    }

    /** An outcome may be large, so its bytes are read only on request. */
    static Head read(In in, boolean withOutcome) {
        requireVersion(in);
        Head head = new Head(in.string(), in.varint());
        if (in.bool()) {
            head.endedMillis = in.varint();
            head.ending = withOutcome ? Ending.read(in) : new Ending(Ending.Kind.values()[in.u8()], Bytes.NONE);
            return head;
        }
        head.turn = in.varint();
        head.runner = in.varint();
        head.thread = in.varint();
        head.begunMillis = in.varint();
        head.attempts = in.count();
        head.failures = in.count();
        head.setbacks = in.count();
        head.stop = Stop.values()[in.u8()];
        head.signal = SignalId.read(in);
        head.note = in.string();
        head.entries = in.count();
        head.logBytes = in.varint();
        head.pages = in.count();
        head.tail = in.bytes();
        return head;
    }

    static In requireVersion(In in) {
        int version = in.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException("a submission has format " + version + ", and this Weft reads " + VERSION
                    + "; use the Weft that wrote it, or a later one");
        }
        return in;
    }

    byte[] toBytes() {
        Out out = new Out(128 + tail.length)
                .u8(VERSION)
                .string(kind)
                .varint(acceptedMillis)
                .bool(ending != null);
        if (ending != null) {
            ending.write(out.varint(endedMillis));
        } else {
            out.varints(turn, runner, thread, begunMillis, attempts, failures, setbacks)
                    .u8(stop.ordinal());
            signal.write(out);
            out.string(note).varints(entries, logBytes, pages).bytes(tail);
        }
        return out.toBytes();
    }

    boolean hasEnded() {
        return ending != null;
    }

    boolean hasExpired(long nowMillis) {
        return hasEnded() && nowMillis - endedMillis > SubmissionRules.KEPT_FOR.toMillis();
    }

    /** Null unless one has begun. It may have failed since. */
    @Nullable
    ThreadId attempt() {
        return thread == 0 ? null : new ThreadId(runner, thread);
    }

    /** Whether that thread has the present turn, or may take it. */
    boolean isTurnOf(long claimed, ThreadId claimant) {
        return !hasEnded()
                && turn == claimed
                && runner == claimant.origin()
                && (thread == 0 || thread == claimant.number());
    }

    void assign(long node) {
        turn++;
        runner = node;
    }

    void begin(ThreadId attempt, long nowMillis) {
        thread = attempt.number();
        begunMillis = nowMillis;
        attempts++;
    }

    void release() {
        runner = 0;
        thread = 0;
        begunMillis = 0;
    }

    /** How it ends once no attempt runs. */
    Ending endingOfStop(String id) {
        return stop == Stop.KILL
                ? Ending.of(Ending.Kind.FAILED, "submission " + id + " failed: an operator killed it")
                : Ending.of(Ending.Kind.INTERRUPTED, "interrupted before its next attempt");
    }

    Status status() {
        return new Status(kind, ending);
    }
}
