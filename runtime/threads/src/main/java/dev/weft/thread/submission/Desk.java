package dev.weft.thread.submission;

import dev.weft.link.Links;
import dev.weft.thread.api.Ending;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.submission.Ledger.Place;
import dev.weft.thread.submission.Request.Begin;
import dev.weft.thread.submission.Request.Look;
import dev.weft.thread.submission.Request.Over;
import dev.weft.thread.submission.Request.Page;
import dev.weft.thread.submission.Request.Signal;
import dev.weft.thread.submission.Request.Step;
import dev.weft.thread.submission.Request.Submit;
import dev.weft.thread.submission.SubmissionMessages.Answer;
import dev.weft.thread.submission.SubmissionMessages.Ask;
import dev.weft.thread.submission.SubmissionMessages.Withdraw;
import dev.weft.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Answers the {@link Request}s for the shards that this node serves, each once all that it tells of is saved. Guarded by the loop lock. */
final class Desk {
    /** Each asker gets its own copy of a larger answer, so that waits while the link to it is full. */
    private static final int SMALL_ANSWER_BYTES = 4 << 10;

    private static final long FULL_LANE_BYTES = 4 << 20;

    private final LocalMember local;
    private final RecordSets sets;
    private final Ledger ledger;
    private final Agenda agenda;
    private final Turns turns;

    Desk(LocalMember local, RecordSets sets, Ledger ledger, Agenda agenda, Turns turns) {
        this.local = local;
        this.sets = sets;
        this.ledger = ledger;
        this.agenda = agenda;
        this.turns = turns;
    }

    void register(Inbox inbox) {
        inbox.on(Ask.TAG, (from, in) -> asked(from, Ask.read(in)));
        inbox.on(Withdraw.TAG, (from, in) -> withdrawn(from, Withdraw.read(in)));
    }

    private void asked(long from, Ask ask) {
        Unfinished.Joiner asker = new Unfinished.Joiner(from, ask.number());
        Request request = ask.request();
        Place place = ledger.placeOf(ask.id());
        boolean onlyReads = request instanceof Look || request instanceof Page;
        if (place == null || !(onlyReads || ledger.mayWrite(place.shard()))) {
            send(asker, Answer.AGAIN);
            return;
        }
        Head head = ledger.read(place, request instanceof Look look && look.withOutcome() && !isFull(from));
        Reply reply = switch (request) {
            case Submit submit -> head == null ? submit(place, submit) : replyWith(head);
            case Look look -> look(place, head, look, asker);
            case Signal signal -> signal(place, head, signal, new SignalId(from, ask.number()));
            case Begin begin -> begin(place, head, begin);
            case Page(int index) -> isFull(from) ? Answer.AGAIN : Reply.done(ledger.page(place, index));
            case Step step -> step(place, head, step);
            case Over over -> over(place, head, over);
        };
        if (reply != null) {
            answer(place, asker, reply);
        }
    }

    private boolean isFull(long member) {
        return local.links.backlog(member, Links.Lane.THREADS) > FULL_LANE_BYTES;
    }

    /** Only an attempt wants the log. So this leaves that out, and the head must not be written afterwards. */
    private static Reply replyWith(@Nullable Head head) {
        if (head == null) {
            return Reply.DONE;
        }
        head.tail = Bytes.NONE;
        return Reply.done(head.toBytes());
    }

    private void answer(Place place, Unfinished.Joiner asker, Reply reply) {
        RecordSet unsaved = ledger.unsaved(place);
        if (sets.isSaved(unsaved)) {
            send(asker, reply);
        } else {
            sets.save(unsaved, () -> send(asker, sets.isSaved(unsaved) ? reply : Answer.AGAIN));
        }
    }

    private void send(Unfinished.Joiner asker, Reply reply) {
        boolean waits = reply.payload().length > SMALL_ANSWER_BYTES && isFull(asker.member());
        local.send(asker.member(), new Answer(asker.request(), waits ? Answer.AGAIN : reply));
    }

    private Reply submit(Place place, Submit submit) {
        String full = agenda.isFull()
                ? local.nameOf(local.self)
                : ledger.nodeWithoutRoom(place, place.key().bytes().length + submit.task().length, true);
        if (full != null) {
            return Reply.of(
                    Reply.Kind.REFUSED,
                    "The submission " + place.id() + " cannot be made, because the memory of " + full
                            + " is full. Let submissions end, delete objects, add nodes, or give the nodes more memory.");
        }
        Head head = new Head(submit.kind(), ledger.nowMillis());
        turns.accept(place, head, submit.task());
        return replyWith(head);
    }

    /** Null if it is answered later. */
    private @Nullable Reply look(Place place, @Nullable Head head, Look look, Unfinished.Joiner asker) {
        if (head == null) {
            return Reply.DONE;
        }
        if (head.hasEnded()) {
            return look.withOutcome() && isFull(asker.member()) ? Answer.AGAIN : replyWith(head);
        }
        if (!look.awaitsEnd()) {
            return replyWith(head);
        }
        turns.track(place, head).addJoiner(asker, look.withOutcome(), local::isGone);
        return null;
    }

    private void withdrawn(long from, Withdraw withdrawal) {
        Unfinished found = agenda.get(withdrawal.id());
        if (found != null) {
            found.removeJoiner(new Unfinished.Joiner(from, withdrawal.number()));
        }
    }

    /** The submission has just been given its outcome. */
    void ended(Place place, Head head, Unfinished was) {
        if (was.hasJoiners()) {
            Reply whole = replyWith(head);
            Reply brief = replyWith(ledger.read(place, false));
            was.forEachJoiner((joiner, withOutcome) -> answer(place, joiner, withOutcome ? whole : brief));
        }
    }

    /** This node no longer serves the submission. */
    void dropped(Unfinished was) {
        was.forEachJoiner((joiner, _) -> send(joiner, Answer.AGAIN));
    }

    private Reply signal(Place place, @Nullable Head head, Signal signal, SignalId name) {
        if (head != null && !head.hasEnded()) {
            if (head.stop != Head.Stop.KILL) {
                head.stop = signal.kind() == Signal.Kind.KILL ? Head.Stop.KILL : Head.Stop.INTERRUPT;
            }
            if (signal.kind() != Signal.Kind.INTERRUPT) {
                head.signal = name;
            }
            turns.stop(place, head);
        }
        return replyWith(head);
    }

    private Reply begin(Place place, @Nullable Head head, Begin begin) {
        if (head == null || !head.isTurnOf(begin.turn(), begin.thread())) {
            return Reply.DONE;
        }
        if (head.thread == 0) {
            head.begin(begin.thread(), ledger.nowMillis());
            ledger.write(place, head);
        }
        return Reply.done(head.toBytes());
    }

    /** A step that finds no room waits for it, unless no later attempt could want it. */
    private Reply step(Place place, @Nullable Head head, Step step) {
        if (head == null || !head.isTurnOf(step.turn(), step.thread())) {
            return Reply.of(false);
        }
        if (head.entries == step.index()) {
            if (ledger.nodeWithoutRoom(place, step.entry().length, false) != null) {
                return head.stop == Head.Stop.NONE ? Answer.AGAIN : Reply.of(true);
            }
            head.failures = 0;
            head.setbacks = 0;
            head.note = "";
            ledger.append(place, head, step.entry());
        }
        return Reply.of(true);
    }

    private Reply over(Place place, @Nullable Head head, Over over) {
        if (head == null || !head.isTurnOf(over.turn(), over.thread())) {
            return Reply.DONE;
        }
        if (over.cause() == Over.Cause.OUTCOME) {
            turns.end(place, head, unlessTooLarge(place, head, over.ending()));
        } else {
            turns.setBack(place, head, over.cause(), over.ending().message());
        }
        return Reply.DONE;
    }

    private Ending unlessTooLarge(Place place, Head head, Ending outcome) {
        long more = outcome.bytes().length - head.logBytes;
        String full = more > 0 ? ledger.nodeWithoutRoom(place, more, false) : null;
        return full == null
                ? outcome
                : Ending.of(
                        Ending.Kind.REFUSED,
                        "The submission " + place.id() + " has "
                                + (outcome.kind() == Ending.Kind.RETURNED ? "returned" : "thrown")
                                + ", but that cannot be saved, because the memory of " + full + " is full.");
    }
}
