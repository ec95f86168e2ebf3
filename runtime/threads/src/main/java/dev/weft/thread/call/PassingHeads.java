package dev.weft.thread.call;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.head.Journey;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.Attempt.Ending;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.state.UnlistedHeads;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves the calls that need no segment; see {@code docs/internals/brief-visits.md}. A {@link Head} waits for its turn unlisted, tries its
 * call as a {@link BriefVisit}, and leaves with the reply or with its frame's last call. It is listed if its frame {@linkplain RestingFrames stays}.
 *
 * <p>Invariant: all that an unlisted head does, it does within one hold of the lock, in which it was {@linkplain HeadMoves#letsPass let
 * pass}. Between two such holds it is like a call on its way, so it can be {@linkplain #list listed} at any time.
 */
public final class PassingHeads {
    private final LocalMember local;
    private final UnlistedHeads unlisted;
    private final RecordSets sets;
    private final HeadMoves heads;
    private final Journeys journeys;
    private final Owners owners;
    private final BriefVisits visits;
    private final IncomingCalls incoming;
    private final Lobby lobby;
    private final Meters meters;
    private final ClassLoader loader;
    private final RestingFrames resting;
    final Attaching attaching;
    final SpareHeads spares = new SpareHeads(this);

    public PassingHeads(
            LocalMember local,
            ThreadSegments segments,
            RecordSets sets,
            HeadMoves heads,
            Journeys journeys,
            Owners owners,
            BriefVisits visits,
            IncomingCalls incoming,
            Lobby lobby,
            Meters meters,
            RestingFrames resting,
            ClassLoader loader) {
        this.resting = resting;
        this.local = local;
        this.unlisted = segments.unlisted;
        this.sets = sets;
        this.heads = heads;
        this.journeys = journeys;
        this.owners = owners;
        this.visits = visits;
        this.incoming = incoming;
        this.lobby = lobby;
        this.meters = meters;
        this.loader = loader;
        attaching = new Attaching(local.self);
    }

    /** The head has come, and was not turned away. */
    void arrive(Head head) {
        if (head.op == Op.INVOKE && head.delayMillis == 0 && mayTry(head) && heads.mayStayUnlisted(head)) {
            unlisted.add(head);
            lobby.receive(head);
        } else {
            head.isOver = true;
            incoming.receive(head);
            spares.giveBack(head);
        }
    }

    /** A large request comes apart, and a sizeable one needs room. */
    private boolean mayTry(Head head) {
        int shards = local.view().shards().count();
        if (attaching.isDue()
                || shards == 0
                || head.payload.length == 0
                || LargeTransfers.countedBytes(head.payload) != 0) {
            return false;
        }
        head.shard = head.ref.shard(shards);
        head.call = visits.maybeCall(head.ref, head.shard, head.payload, head.behind);
        return head.call != null;
    }

    /** For a head that is no longer among the unlisted. What it has tried and not closed is tried again, by its segment. */
    void list(Head head) {
        head.isOver = true;
        if (head.visit != null) {
            head.visit.drop();
        }
        if (!heads.turnsAway(head)) {
            lobby.list(head, incoming);
        }
    }

    /** The head's job. Returns whether the Java thread is as good as new. */
    boolean run(Head head) {
        Thread own = Visits.beginJob(loader);
        boolean isOpen;
        try (var _ = local.loop.lock()) {
            isOpen = !head.isOver && open(head) != null;
            if (!isOpen) {
                endJob(head);
            }
        }
        if (isOpen) {
            runVisits(head);
        }
        return Visits.isAsGoodAsNew(own);
    }

    /** Runs the head's open visit, and each that follows it here. Without the lock: only the calling thread sets the head's visit. */
    void runVisits(Head head) {
        BriefVisit visit = head.visit;
        while (visit != null) {
            visit.run();
            try (var _ = local.loop.lock()) {
                visit = close(head, visit);
                if (visit == null) {
                    endJob(head);
                }
            }
        }
    }

    /** The calling thread has done with the head. One that has begun to wait for a save is given back when that is over. */
    private void endJob(Head head) {
        if (!head.awaitsSave) {
            spares.giveBack(head);
        }
    }

    /** Null if the head has been listed instead. */
    private @Nullable BriefVisit open(Head head) {
        head.openedNanos = local.loop.heldNanos();
        BriefVisit visit = visits.maybeOpen(
                Objects.requireNonNull(head.call), head.ref, head.shard, head.payload, head.deps, head.behind);
        head.visit = visit;
        if (visit == null) {
            giveUp(head);
        } else {
            visit.journey = head.journey;
            visit.allow(Journeys.letFrameLeave(head), RestingFrames.mayStay(head));
        }
        return visit;
    }

    private void giveUp(Head head) {
        if (unlisted.remove(head)) {
            list(head);
        }
    }

    /** Gives the visit that is to follow here, if there is one. */
    private @Nullable BriefVisit close(Head head, BriefVisit visit) {
        if (!head.isOver
                && (attaching.isDue() || !heads.letsPass(head) || (visit.stays() && !RestingFrames.mayStay(head)))) {
            giveUp(head);
        }
        head.visit = null;
        if (!head.isOver && visit.stays()) {
            end(head);
            resting.begin(head, visit);
            visits.giveBack(visit);
            return null;
        }
        Ending ending = visit.close();
        if (ending == Ending.NEEDS_THREAD) {
            giveUp(head);
            return null;
        }
        head.deps = visit.deps;
        if (visit.hasWritten()) {
            head.writtenShard = head.shard;
        }
        meters.served(head.thread, head.ref, ending == Ending.LEFT ? null : visit.method(), head.openedNanos);
        if (ending == Ending.LEFT) {
            long now = local.loop.heldNanos();
            head.journey = Journeys.addTail(head, visit.rest(), now - head.openedNanos, now);
        }
        takeOutcome(head, visit);
        visits.giveBack(visit);
        return goOn(head);
    }

    /** The head has just left its segment, since its frame has ended in that visit. Gives the one that is to follow here, if there is one. */
    @Nullable
    BriefVisit takeOver(Head head, BriefVisit ended) {
        takeOutcome(head, ended);
        visits.giveBack(ended);
        unlisted.add(head);
        BriefVisit next = null;
        if (heads.mayStayUnlisted(head) && heads.letsPass(head)) {
            next = goOn(head);
        } else {
            giveUp(head);
        }
        if (next == null) {
            endJob(head);
        }
        return next;
    }

    /** The frame has its reply. Or it has left, and its last call takes the place of its own. */
    private void takeOutcome(Head head, BriefVisit ended) {
        if (ended.ending() == Ending.LEFT) {
            head.ref = ended.target();
            head.payload = ended.nextRequest();
            head.depth++;
            return;
        }
        head.reply = Reply.done(ended.reply());
        if (ended.finished != null) {
            Journey journey = Objects.requireNonNull(head.journey);
            journeys.count(head.thread, journey, ended.finished);
            journey.dropTails();
        }
    }

    private @Nullable BriefVisit goOn(Head head) {
        long to = head.reply != null ? head.caller : owners.guess(head.ref, head.chain);
        if (head.reply == null && to == local.self && mayTry(head)) {
            return open(head);
        }
        leave(head, to);
        return null;
    }

    private void end(Head head) {
        unlisted.remove(head);
        head.isOver = true;
    }

    /** Sends the head to that member with its reply or its call, or has it wait for its saves first. Comes in a hold in which it was let pass. */
    private void leave(Head head, long to) {
        Reply reply = head.reply;
        Journey journey = head.journey;
        boolean canGo = reply != null
                ? journey == null || journey.tailBytes() == 0
                : to != 0 && to != local.self && journeys.canFinishOn(to);
        if (!canGo || attaching.isDue()) {
            giveUp(head);
        } else if (!heads.mayLeave(head, to)) {
            head.awaitsSave = true;
            sets.save(head.deps, () -> saved(head));
        } else {
            end(head);
            if (reply != null) {
                heads.answer(head, reply);
            } else if (journey != null) {
                heads.forward(head, to, journeys.travelOf(journey, journey.base));
            }
        }
    }

    /** The save may also have been given up. */
    private void saved(Head head) {
        if (!head.isOver && sets.isSaved(head.deps) && heads.letsPass(head)) {
            leave(head, head.reply != null ? head.caller : owners.guess(head.ref, head.chain));
        } else {
            giveUp(head);
        }
        spares.giveBack(head);
    }
}
