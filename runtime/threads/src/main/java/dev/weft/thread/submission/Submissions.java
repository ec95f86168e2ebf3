package dev.weft.thread.submission;

import dev.weft.RefusedError;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.Submitting.Status;
import dev.weft.thread.api.TaskRunning;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.transaction.IdKeepers;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's share in submissions. Every member asks about them ({@link Requests}). A node also keeps those of its shards
 * ({@link Desk}, {@link Turns}), and runs attempts ({@link Runner}). Methods that take a segment are for its own thread, without the
 * lock. The others run under it.
 */
public final class Submissions implements IdKeepers {
    public final Inquiries inquiries;

    private final LocalMember local;
    private final Requests requests;
    private final Agenda agenda;
    private final Runner runner;
    private final Turns turns;
    private final Desk desk;
    private final Searches searches;

    /** @param clockMillis the time that the controllers agree on */
    public Submissions(
            LocalMember local,
            TaskRunning tasks,
            ShardWriter writer,
            RecordSets sets,
            Origin origin,
            ThreadSegments segments,
            Interrupts interrupts,
            Fencing fencing,
            LongSupplier clockMillis) {
        this.local = local;
        Ledger ledger = new Ledger(local, writer, sets, clockMillis);
        requests = new Requests(local);
        agenda = new Agenda(local.self, this::used);
        runner = new Runner(local, tasks, origin, segments, interrupts, requests, clockMillis);
        turns = new Turns(local, sets, fencing, ledger, agenda, runner, this::ended);
        desk = new Desk(local, sets, ledger, agenda, turns);
        searches = new Searches(local, ledger, turns);
        inquiries = new Inquiries(local, ledger, agenda, turns, runner);
    }

    public void register(Inbox inbox) {
        requests.register(inbox);
        desk.register(inbox);
        runner.register(inbox);
    }

    private void used(int shard) {
        searches.used(shard);
    }

    private void ended(Ledger.Place place, Head head, Unfinished was) {
        desk.ended(place, head, was);
    }

    // Events

    public void serving(int shard) {
        notServing(shard);
        searches.serving(shard);
    }

    public void notServing(int shard) {
        if (searches.stop(shard)) {
            for (Unfinished one : List.copyOf(agenda.all())) {
                if (one.shard == shard) {
                    agenda.remove(one);
                    desk.dropped(one);
                }
            }
        }
    }

    public void viewChanged(View before, View now) {
        searches.shards().stream().filter(shard -> !local.serves(shard)).forEach(this::notServing);
        if (before.restoration().isUnderWay() && !now.restoration().isUnderWay()) {
            for (int shard = 0; shard < now.shards().count(); shard++) {
                if (local.serves(shard)) {
                    serving(shard);
                }
            }
        }
        requests.viewChanged();
        turns.viewChanged();
        runner.viewChanged();
    }

    public void expelled(String reason) {
        requests.expelled(reason);
    }

    public boolean holdUpADrain() {
        return runner.holdsUpADrain();
    }

    // For threads

    /** Returns the kind of the submission that has the ID. */
    public String submit(ThreadSegment segment, String id, String kind, LogEntry task) {
        Reply reply = requests.awaitInTime(segment, id, new Request.Submit(kind, task.toBytes()));
        if (reply.kind() == Reply.Kind.REFUSED) {
            throw new RefusedError(reply.text());
        }
        return Objects.requireNonNull(headIn(reply, false)).kind;
    }

    public Optional<Status> find(ThreadSegment segment, String id) {
        return statusIn(requests.awaitInTime(segment, id, new Request.Look(false, false)), false);
    }

    /** Saves that no other attempt is to begin. Returns the one that the caller is to interrupt, if any. */
    public @Nullable ThreadId interrupt(ThreadSegment segment, String id) {
        Head head = headIn(requests.awaitInTime(segment, id, new Request.Signal(Request.Signal.Kind.INTERRUPT)), false);
        return head == null ? null : head.attempt();
    }

    public void cancel(ThreadSegment segment, String id) {
        var _ = requests.awaitInTime(segment, id, new Request.Signal(Request.Signal.Kind.CANCEL));
    }

    /**
     * Asks how it stands, at once or when it has ended. Returns what withdraws the question.
     *
     * @param ifExpelled runs in place of {@code then}
     */
    public Runnable look(
            String id, boolean awaitsEnd, boolean withOutcome, Consumer<Optional<Status>> then, Runnable ifExpelled) {
        return requests.ask(id, new Request.Look(awaitsEnd, withOutcome), reply -> {
            if (reply.kind() == Reply.Kind.DONE) {
                then.accept(statusIn(reply, withOutcome));
            } else {
                ifExpelled.run();
            }
        })::withdraw;
    }

    @Override
    public boolean keeps(ThreadSegment segment, IdKeeper keeper) {
        return isKeeper(requests.awaitInTime(segment, keeper.submission(), new Request.Look(false, false)), keeper);
    }

    @Override
    public boolean runs(ThreadSegment segment, IdKeeper keeper) {
        Reply reply = requests.awaitInTime(segment, keeper.submission(), new Request.Look(false, false));
        return isKeeper(reply, keeper)
                && !Objects.requireNonNull(headIn(reply, false)).hasEnded();
    }

    @Override
    public void ifForgotten(IdKeeper keeper, Runnable action) {
        requests.askBriefly(keeper.submission(), new Request.Look(false, false), reply -> {
            if (reply.kind() == Reply.Kind.DONE && !isKeeper(reply, keeper)) {
                action.run();
            }
        });
    }

    /** Its ID may name a later submission by now. */
    private static boolean isKeeper(Reply reply, IdKeeper keeper) {
        Head head = headIn(reply, false);
        return head != null && head.acceptedMillis == keeper.acceptedMillis();
    }

    private static Optional<Status> statusIn(Reply reply, boolean withOutcome) {
        return Optional.ofNullable(headIn(reply, withOutcome)).map(Head::status);
    }

    static @Nullable Head headIn(Reply reply, boolean withOutcome) {
        return reply.payload().length == 0 ? null : Head.read(new In(reply.payload()), withOutcome);
    }
}
