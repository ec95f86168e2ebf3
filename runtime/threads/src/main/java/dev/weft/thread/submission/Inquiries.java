package dev.weft.thread.submission;

import dev.weft.inspect.AttemptOf;
import dev.weft.inspect.Metric;
import dev.weft.inspect.Query.Submission.Action;
import dev.weft.inspect.SubmissionState;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.message.Reply;
import dev.weft.thread.submission.Request.Signal;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** What the tools and the metrics are told of submissions. Guarded by the loop lock. */
public final class Inquiries {
    private final LocalMember local;
    private final Ledger ledger;
    private final Agenda agenda;
    private final Turns turns;
    private final Runner runner;

    Inquiries(LocalMember local, Ledger ledger, Agenda agenda, Turns turns, Runner runner) {
        this.local = local;
        this.ledger = ledger;
        this.agenda = agenda;
        this.turns = turns;
        this.runner = runner;
    }

    public List<AttemptOf> attemptsAmong(List<ThreadId> threads) {
        return runner.submissionsOf(threads).entrySet().stream()
                .map(found -> new AttemptOf(found.getKey(), found.getValue()))
                .toList();
    }

    /** Goes through those of this node's shards that have no thread on any member, a few hundred at a time. */
    public void unattended(Consumer<SubmissionState> each, Runnable then) {
        Consumer<Unfinished> visit = one -> {
            if (agenda.has(one) && local.serves(one.shard) && (one.runner == 0 || local.isGone(one.runner))) {
                Optional.ofNullable(ledger.read(one.place(), false))
                        .map(head -> stateOf(one.id, head))
                        .ifPresent(each);
            }
        };
        new SlicedScan<>(local.loop, visit, then).run(agenda.all());
    }

    /** Gives nothing if this member is expelled first. */
    public void act(String id, Action action, Consumer<Optional<SubmissionState>> then) {
        Request request = switch (action) {
            case LOOK -> new Request.Look(false, false);
            case INTERRUPT -> new Signal(Signal.Kind.INTERRUPT);
            case CANCEL -> new Signal(Signal.Kind.CANCEL);
            case KILL -> new Signal(Signal.Kind.KILL);
        };
        runner.requests.askBriefly(id, request, reply -> {
            if (reply.kind() == Reply.Kind.DONE) {
                then.accept(
                        Optional.ofNullable(Submissions.headIn(reply, false)).map(head -> stateOf(id, head)));
            }
        });
    }

    private SubmissionState stateOf(String id, Head head) {
        var shards = local.view().shards();
        return new SubmissionState(
                id,
                Submitting.titleOf(head.kind) + ", submission " + id,
                Math.max(0, ledger.nowMillis() - head.acceptedMillis),
                shards.primary(SubmissionKeys.head(id).shard(shards.count())),
                head.hasEnded(),
                head.attempt(),
                head.thread != 0 && local.isGone(head.runner)
                        ? "its last attempt was lost with its node, and is not yet fenced"
                        : head.note.isEmpty() ? "it waits for its turn" : head.note);
    }

    public long read(Metric metric) {
        return switch (metric) {
            case SUBMISSIONS -> agenda.all().size();
            case SUBMISSIONS_UNREADABLE -> agenda.unreadable();
            case SUBMISSIONS_ENDED -> turns.ended;
            case SUBMISSION_FAILURES -> turns.failedAttempts;
            default -> throw new IllegalArgumentException(metric + " is not of submissions");
        };
    }
}
