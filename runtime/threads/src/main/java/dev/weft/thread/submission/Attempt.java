package dev.weft.thread.submission;

import dev.weft.spi.Attempts;
import dev.weft.spi.StepNames;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.TaskRunning;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.SegmentSignals;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.submission.Request.Over;
import dev.weft.thread.submission.Request.Over.Cause;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One run of a submission's task, on the node where its thread has begun. That thread writes the fields that it has learnt from the
 * head. The others are guarded by the loop lock.
 */
final class Attempt implements TaskRunning.Attempt {
    /** A failure reaches the origin only as the words of its reason, from whichever member gave the thread up. */
    private static final Pattern DRAIN = Pattern.compile("the drain of .* reached its deadline");

    private static final Pattern OUTAGE = Pattern.compile(
            "cannot be served|copies take writes|could not save a write that it depends on|was held up for 4 s by a failure");

    private static final int MOST_REASON_CHARS = 500;

    /** A signal comes again only while its request or its primary is new. */
    private static final int REMEMBERED_SIGNALS = 64;

    final AttemptRoom.Share share;

    /** Since when its node has wanted to be rid of it, or 0. */
    long unwantedSinceNanos;

    private final Runner runner;
    private final String id;
    private final long turn;
    private @Nullable ThreadSegment segment;
    private @Nullable Queue<SignalId> signals;
    private boolean hasLeft;

    // From the head, as the attempt has found it.
    private long acceptedMillis;
    private int entries;
    private int pages;
    private byte[] tail = Bytes.NONE;

    /** The turn is another thread's. */
    private boolean isStale;

    /** What the thread has to say, which counts only if it ends alive. */
    private @Nullable Over verdict;

    Attempt(Runner runner, String id, long turn, AttemptRoom.Share share) {
        this.runner = runner;
        this.id = id;
        this.turn = turn;
        this.share = share;
    }

    /** The thread's first step takes the lock, so it finds this. */
    void bind(ThreadSegment started) {
        segment = started;
    }

    ThreadSegment segment() {
        return Objects.requireNonNull(segment);
    }

    Lifetime lifetime() {
        return Objects.requireNonNull(segment().lifetime());
    }

    /** Returns whether the task is to run. By then the saved head names this thread. */
    boolean begin() {
        byte[] stored = ask(new Request.Begin(turn, segment().id)).payload();
        isStale = stored.length == 0;
        if (isStale) {
            return false;
        }
        Head head = Head.read(new In(stored), false);
        if (head.stop != Head.Stop.NONE) {
            end(head.endingOfStop(id));
            return false;
        }
        acceptedMillis = head.acceptedMillis;
        entries = head.entries;
        pages = head.pages;
        tail = head.tail;
        return true;
    }

    private Reply ask(Request request) {
        return runner.requests.await(segment(), id, request);
    }

    @Override
    public String id() {
        return id;
    }

    @Override
    public long acceptedMillis() {
        return acceptedMillis;
    }

    @Override
    public long ageMillis() {
        try (var _ = runner.local.loop.lock()) {
            return runner.clockMillis.getAsLong() - acceptedMillis;
        }
    }

    @Override
    public Iterator<LogEntry> log() {
        return new LogReader(pages, this::page, tail);
    }

    private byte[] page(int index) {
        byte[] page = ask(new Request.Page(index)).payload();
        requireTurn(page.length > 0);
        return page;
    }

    /** Only a loss of data that an operator has accepted takes a turn from an attempt that runs. */
    private void requireTurn(boolean hasIt) {
        if (!hasIt) {
            try (var _ = runner.local.loop.lock()) {
                segment().kill("the saved state of submission " + id + " was lost");
            }
            segment().checkAlive();
        }
    }

    @Override
    public void loaded() {
        tail = Bytes.NONE;
        try (var _ = runner.local.loop.lock()) {
            runner.room.loaded(share);
        }
    }

    @Override
    public void beforeStep(String name) {
        ThreadSegment own = segment();
        own.checkAlive();
        if (own.transaction() != null) {
            throw StepNames.refusal(name, "in a transaction");
        }
        if (own.frame() != null || own.pendingCall() != null || own.callChain().size() > 0) {
            throw StepNames.refusal(name, "in a shared call or monitor");
        }
        SegmentSignals scopes = own.signals();
        if (scopes != null && scopes.isWithin()) {
            throw StepNames.refusal(name, "in Weft.within");
        }
        try (var _ = runner.local.loop.lock()) {
            if (runner.mustLeaveBeforeStep(this)) {
                leave();
            }
        }
        own.checkAlive();
    }

    @Override
    public void save(LogEntry step) {
        requireTurn(ask(new Request.Step(turn, segment().id, entries, step.toBytes()))
                .yes());
        entries++;
    }

    @Override
    public void end(Ending ending) {
        verdict = new Over(turn, segment().id, Cause.OUTCOME, ending);
    }

    @Override
    public void cannotRead(String why) {
        try (var _ = runner.local.loop.lock()) {
            verdict = over(Cause.DECLINED, runner.local.nameOf(runner.local.self) + " cannot read it: " + why);
        }
    }

    boolean isNew(SignalId signal) {
        if (signals == null) {
            signals = new ArrayDeque<>(1);
        } else if (signals.contains(signal)) {
            return false;
        } else if (signals.size() == REMEMBERED_SIGNALS) {
            signals.remove();
        }
        return signals.add(signal);
    }

    /** Its node is being drained. */
    void leave() {
        hasLeft |= !segment().isDead();
        segment()
                .kill(runner.local.nameOf(runner.local.self)
                        + " is being drained, so its submission goes on elsewhere");
    }

    /** For one that is over. Null if its primary expects no word of it. */
    @Nullable
    Over maybeReport() {
        if (isStale) {
            return null;
        }
        if (verdict != null && !segment().isDead()) {
            return verdict;
        }
        Throwable thrown = lifetime().thrown();
        Throwable failure = Attempts.failureIn(thrown);
        String reason = failure != null ? String.valueOf(failure.getMessage()) : String.valueOf(thrown);
        boolean namesADrain = DRAIN.matcher(reason).find();
        if (hasLeft || (namesADrain && segment().isDead())) {
            return over(Cause.DRAIN, reason);
        }
        // The drain of a thread that it has joined may be long past, so the next attempt must not follow at once.
        return over(namesADrain || OUTAGE.matcher(reason).find() ? Cause.OUTAGE : Cause.FAILURE, reason);
    }

    private Over over(Cause cause, String reason) {
        return Over.because(
                turn, segment().id, cause, reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS)));
    }
}
