package dev.weft.thread.submission;

import dev.weft.Retry;
import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.spi.Backoff;
import dev.weft.thread.api.Ending;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.submission.Ledger.Place;
import dev.weft.thread.submission.Request.Over.Cause;
import dev.weft.thread.submission.SubmissionMessages.Found;
import dev.weft.thread.submission.SubmissionMessages.Raise;
import dev.weft.thread.submission.SubmissionMessages.Run;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Decides when and where each submission of this node's shards has its next attempt. Guarded by the loop lock.
 *
 * <p>No two attempts overlap. One runs its task only once the saved head names its thread, and the head names no other until that
 * thread's node has said that it is over, or is gone and the barrier has stopped the thread everywhere.
 */
final class Turns {
    private static final Logger LOG = LoopLog.of(Turns.class);

    static final int MOST_FAILURES = 20;

    /** An attempt that has lasted so long shows that the task can run. */
    private static final long LONG_ATTEMPT_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private static final Backoff BACKOFF = new Backoff(Retry.DEFAULT.firstDelay(), Retry.DEFAULT.longestDelay());
    private static final Backoff SEARCH_BACKOFF = new Backoff(Duration.ofMillis(100), Duration.ofMinutes(1));

    /** A backlog is let in at this many in a round, so that calls and leases keep their share of the loop. */
    private static final int STARTS_PER_ROUND = 64;

    private static final int LOSSES_PER_ROUND = 256;
    private static final long ROUND_NANOS = 5 * Limits.MILLI;

    /** Hears that a submission has been given its outcome. */
    interface Listener {
        void ended(Place place, Head head, Unfinished was);
    }

    /** Its runner is gone. The barrier of that epoch, or of an earlier one, stops its attempt. */
    private record Lost(
            Unfinished submission, long runner, @Nullable ThreadId attempt, long epoch) {}

    private final LocalMember local;
    private final RecordSets sets;
    private final Fencing fencing;
    private final Ledger ledger;
    private final Agenda agenda;
    private final Runner runner;
    private final Listener listener;
    private final NodesByAge nodes;

    /** It is seeded, so that the simulation can repeat a run. */
    private final RandomGenerator jitter;

    private final List<Lost> unfenced = new ArrayList<>();
    private final Queue<Lost> fenced = new ArrayDeque<>();

    private Loop.@Nullable Timer nextRound;
    private long nextRoundNanos;

    // For the metrics.
    long ended;
    long failedAttempts;

    Turns(
            LocalMember local,
            RecordSets sets,
            Fencing fencing,
            Ledger ledger,
            Agenda agenda,
            Runner runner,
            Listener listener) {
        this.local = local;
        this.sets = sets;
        this.fencing = fencing;
        this.ledger = ledger;
        this.agenda = agenda;
        this.runner = runner;
        this.listener = listener;
        this.nodes = new NodesByAge(local);
        this.jitter = new SplittableRandom(local.self);
    }

    /** Writes a new submission. Unless others wait, that write also begins its first attempt. */
    void accept(Place place, Head head, byte[] task) {
        Unfinished added = agenda.add(place);
        long now = local.loop.nanoTime();
        Unfinished first = agenda.first();
        if ((first == null || first.dueNanos - now > 0) && runner.hasRoomFor(task.length)) {
            beginHere(added, head, task.length);
        } else {
            queue(added, 0);
        }
        ledger.append(place, head, task);
    }

    /** Takes up a submission that has not ended, unless it is on the agenda. The last primary may have left anything undone. */
    Unfinished track(Place place, Head head) {
        Unfinished known = agenda.get(place.id());
        if (known != null) {
            return known;
        }
        Unfinished added = agenda.add(place);
        if (head.runner == 0) {
            queue(
                    added,
                    head.setbacks == 0
                            ? 0
                            : BACKOFF.after(head.setbacks, jitter).toNanos());
            return added;
        }
        agenda.assign(added, head.runner);
        if (isGone(head.runner)) {
            noteLosses();
        } else if (head.thread == 0) {
            local.send(head.runner, Run.of(place.id(), head));
        } else {
            local.send(head.runner, new Found(place.id(), head.turn, Objects.requireNonNull(head.attempt())));
            passSignalOn(place, head);
        }
        return added;
    }

    /** The head has been given a stop. */
    void stop(Place place, Head head) {
        if (head.thread == 0) {
            end(place, head, head.endingOfStop(place.id()));
        } else {
            ledger.write(place, head);
            passSignalOn(place, head);
        }
    }

    /** An attempt must not see a signal that a fault could still take back. */
    private void passSignalOn(Place place, Head head) {
        if (!head.signal.equals(SignalId.NONE)) {
            Raise raise = new Raise(Objects.requireNonNull(head.attempt()), head.signal, head.stop == Head.Stop.KILL);
            RecordSet unsaved = ledger.unsaved(place);
            sets.save(unsaved, () -> {
                if (sets.isSaved(unsaved)) { // otherwise its sender asks again
                    local.send(raise.attempt().origin(), raise);
                }
            });
        }
    }

    void end(Place place, Head head, Ending ending) {
        Unfinished was = agenda.get(place.id());
        ledger.end(place, head, ending);
        ended++;
        if (was != null) {
            agenda.remove(was);
            listener.ended(place, head, was);
        }
    }

    /** The present turn is over, with no outcome. */
    void setBack(Place place, Head head, Cause cause, String reason) {
        if (head.stop != Head.Stop.NONE) {
            end(place, head, head.endingOfStop(place.id()));
            return;
        }
        long declinedBy = head.runner;
        // A reason names the thread that has failed. So the same one again is no new outage, and waiting will not end
        // it.
        count(head, cause == Cause.OUTAGE && head.note.equals(noteOf(head, cause, reason)) ? Cause.FAILURE : cause);
        failedAttempts += cause == Cause.FAILURE || cause == Cause.OUTAGE ? 1 : 0;
        if (head.failures >= MOST_FAILURES) {
            LOG.warn("Submission {} has ended with its last failure: {}", text(place.id()), text(reason));
            end(place, head, Ending.of(Ending.Kind.FAILED, reason));
            return;
        }
        head.note = noteOf(head, cause, reason);
        head.release();
        ledger.write(place, head);
        Unfinished one = track(place, head);
        if (cause == Cause.DECLINED) {
            Unfinished.Search last = one.search;
            int count = last == null ? 1 : last.count() + 1;
            // The primary has tried out of turn, so the search begins at the youngest.
            one.search = new Unfinished.Search(last == null ? Long.MAX_VALUE : declinedBy, count);
            queue(one, SEARCH_BACKOFF.after(count, jitter).toNanos());
        } else {
            one.search = null;
            queue(
                    one,
                    cause == Cause.DRAIN
                            ? 0
                            : BACKOFF.after(head.setbacks, jitter).toNanos());
        }
    }

    /** A node that has not even tried says nothing new. */
    private static String noteOf(Head head, Cause cause, String reason) {
        return switch (cause) {
            case DRAIN -> "";
            case DECLINED -> head.thread == 0 ? head.note : "it waits for a node that can read it; " + reason;
            default -> "its last attempt failed: " + reason;
        };
    }

    private void count(Head head, Cause cause) {
        if (cause == Cause.DECLINED) {
            head.attempts -= head.thread == 0 ? 0 : 1;
        } else if (head.thread != 0 && ledger.nowMillis() - head.begunMillis >= LONG_ATTEMPT_MILLIS) {
            head.failures = 0;
            head.setbacks = 1;
        } else if (cause != Cause.DRAIN) {
            head.failures += cause == Cause.FAILURE ? 1 : 0;
            head.setbacks++;
        }
    }

    /** IDs and messages are users' text, which must not pass for lines of the log. */
    private static String text(String value) {
        return value.replaceAll("\\p{Cntrl}", "?");
    }

    // Lost runners

    /** An incarnation's number is the epoch of its joining, so one that is ahead of the view is not gone. */
    private boolean isGone(long member) {
        return local.isGone(member) && member <= local.view().epoch();
    }

    void viewChanged() {
        noteLosses();
        unfenced.removeIf(lost -> !isCurrent(lost) || (isFenced(lost) && fenced.add(lost)));
        if (agenda.unreadable() > 0 && nodes.hasNewcomer()) {
            for (Unfinished one : agenda.searching()) {
                one.search = new Unfinished.Search(Long.MAX_VALUE, 0);
                agenda.queue(one, local.loop.nanoTime());
            }
        }
        planRound();
    }

    private void noteLosses() {
        View view = local.view();
        for (Unfinished one : agenda.takeLost(this::isGone)) {
            Head head = Objects.requireNonNull(ledger.read(one.place(), false));
            Lost lost = new Lost(one, one.runner, head.attempt(), view.fenceEpoch());
            (isFenced(lost) ? fenced : unfenced).add(lost);
        }
        planRound();
    }

    private boolean isFenced(Lost lost) {
        return lost.attempt == null || fencing.hasBarrierStopped(lost.attempt, lost.epoch);
    }

    private boolean isCurrent(Lost lost) {
        return agenda.has(lost.submission) && lost.submission.runner == lost.runner;
    }

    private void settle(Lost lost) {
        if (!ledger.mayWrite(lost.submission.shard)) {
            fenced.add(lost);
            return;
        }
        Place place = lost.submission.place();
        String reason = "thread " + lost.attempt + " failed: " + local.view().describeGone(lost.runner);
        Head head = Objects.requireNonNull(ledger.read(place, false));
        setBack(place, head, lost.attempt == null ? Cause.DRAIN : Cause.FAILURE, reason);
    }

    // Rounds

    private void queue(Unfinished one, long delayNanos) {
        agenda.queue(one, local.loop.nanoTime() + delayNanos);
        planRound();
    }

    private void planRound() {
        Unfinished first = agenda.first();
        if (first == null && fenced.isEmpty()) {
            return;
        }
        long now = local.loop.nanoTime();
        long delay = first == null || !fenced.isEmpty() ? ROUND_NANOS : Math.max(ROUND_NANOS, first.dueNanos - now);
        if (nextRound == null || now + delay - nextRoundNanos < 0) {
            if (nextRound != null) {
                nextRound.cancel();
            }
            nextRoundNanos = now + delay;
            nextRound = local.loop.schedule(delay, this::round);
        }
    }

    private void round() {
        nextRound = null;
        if (local.expelled() != null) {
            return;
        }
        for (int left = Math.min(LOSSES_PER_ROUND, fenced.size()); left > 0; left--) {
            Lost lost = fenced.remove();
            if (isCurrent(lost)) {
                settle(lost);
            }
        }
        long now = local.loop.nanoTime();
        for (int left = STARTS_PER_ROUND; left > 0; left--) {
            Unfinished first = agenda.first();
            if (first == null || first.dueNanos - now > 0 || !assign(first)) {
                break;
            }
        }
        planRound();
    }

    /** False if it must wait for room here. */
    private boolean assign(Unfinished one) {
        if (!ledger.mayWrite(one.shard)) {
            queue(one, Limits.TICK_NANOS);
            return true;
        }
        Place place = one.place();
        Head head = Objects.requireNonNull(ledger.read(place, false));
        long node = one.search == null ? local.self : nodes.youngestBefore(one.search.tried());
        if (node != local.self) {
            head.assign(node);
            agenda.assign(one, node);
            local.send(node, Run.of(one.id, head));
        } else if (runner.hasRoomFor(head.logBytes)) {
            beginHere(one, head, head.logBytes);
        } else {
            return false;
        }
        ledger.write(place, head);
        return true;
    }

    /** The head's write must follow in this hold of the lock. */
    private void beginHere(Unfinished one, Head head, long logBytes) {
        head.assign(local.self);
        agenda.assign(one, local.self);
        ThreadId attempt = runner.start(new Run(one.id, head.kind, head.turn, head.attempts + 1, logBytes));
        head.begin(attempt, ledger.nowMillis());
    }
}
