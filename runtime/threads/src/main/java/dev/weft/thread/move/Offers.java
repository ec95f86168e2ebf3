package dev.weft.thread.move;

import dev.weft.model.ThreadId;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.edit.Edit;
import dev.weft.thread.edit.HoldMove;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.move.HoldMessages.Hold;
import dev.weft.thread.move.HoldMessages.Offer;
import dev.weft.thread.move.HoldMessages.Verdict;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SegmentEdits;
import dev.weft.thread.state.ThreadSegment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * On the borrower: offers a packed object to its primary together with its hold, and lets go of both once they are taken. Used under the loop lock.
 *
 * <p>Invariant: from the offer on nothing runs in the object here, and its monitor does not pass on, unless the primary has said no. So the two
 * never serve it together, whatever becomes of the holder.
 */
final class Offers {
    /**
     * @param generation the shard's, at the offer
     * @param left makes stubs of the object's frames
     * @param stays opens the object again. It is given the primary's reason, if any
     */
    private record Open(
            Edit edit, HoldMove move, ResidentObject resident, int generation, Runnable left, Consumer<String> stays) {}

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final RecordSets sets;
    private final Loans loans;
    private final Monitors monitors;
    private final Fencing fencing;
    private final ChainEdits edits;
    private final Splicer splicer;
    private final Map<ThreadId, Open> open = new LinkedHashMap<>();

    Offers(MoveParts parts, Splicer splicer) {
        local = parts.local();
        app = parts.app();
        residents = parts.residents();
        sets = parts.sets();
        loans = parts.loans();
        monitors = parts.monitors();
        fencing = parts.fencing();
        edits = parts.edits();
        this.splicer = splicer;
    }

    void register(Inbox inbox) {
        inbox.on(Verdict.TAG, (_, in) -> answered(Verdict.read(in)));
    }

    /** The holder's head is pinned for the edit. Returns whether the offer has left; one of the two actions then runs later. */
    boolean tryToOffer(
            Edit edit,
            HoldMove move,
            ResidentObject resident,
            boolean hasCallers,
            byte[] shared,
            Runnable left,
            Consumer<String> stays) {
        ThreadSegment holder = edit.segment;
        byte[] followed = sets.encode(resident.deps(), RecordSets.LARGE_BOUND);
        if (followed == null) {
            sets.save(resident.deps(), () -> {});
            return false;
        }
        edits.open(edit, move.target());
        if (holder.isDead()) {
            return false;
        }
        // Another version of the class numbers its fields in another way.
        long marks = app.invoking().tails().canFinishOn(move.target()) ? resident.unreleased() : Frame.ALL_FIELDS;
        SegmentEdits.of(holder).setAwaitsTarget(true);
        open.put(holder.id, new Open(edit, move, resident, generationOf(resident), left, stays));
        local.send(
                move.target(),
                new Offer(
                        holder.id,
                        edit.editors(),
                        edit.chain().first(edit.chain().indexOfHold(move.monitor()) + 1),
                        resident.ref,
                        resident.term,
                        new Hold(resident.token(), marks, resident.wasHolderNotified()),
                        followed,
                        hasCallers,
                        resident.waiterCount(),
                        shared));
        return true;
    }

    private int generationOf(ResidentObject resident) {
        return local.view().shards().generation(resident.shard);
    }

    private void answered(Verdict verdict) {
        Open offer = open.remove(verdict.thread());
        if (offer == null) {
            return;
        }
        fencing.targetAnswered(offer.edit.segment);
        if (verdict.isTaken()) {
            letGo(offer);
        } else {
            offer.stays.accept(verdict.whyNot());
            edits.cancel(offer.edit);
        }
    }

    private void letGo(Open offer) {
        ResidentObject resident = offer.resident;
        ThreadSegment holder = offer.edit.segment;
        residents.forget(resident);
        if (offer.generation != generationOf(resident)) {
            loans.giveBack(resident); // this node may have claimed the loan from a later primary meanwhile
        }
        offer.left.run();
        holder.edits().stopHoldingForOthers(resident);
        monitors.free(holder, resident);
        if (holder.isDead()) {
            fencing.tell(offer.move.target(), holder); // the first notice may have come before the hold was taken
        }
        edits.commit(offer.edit, offer.move, splicer.wants(holder));
    }

    /** A lost primary may have served the object since, so the copy here counts no more. Its holder has died with that member. */
    void viewChanged() {
        for (Open offer : List.copyOf(open.values())) {
            if (local.isGone(offer.move.target())) {
                giveUp(offer, local.view().describeGone(offer.move.target()));
            }
        }
    }

    /** No answer reaches an expelled member, and the dead threads in its packed objects would wait for one for ever. */
    void expelled(String reason) {
        List.copyOf(open.values()).forEach(offer -> giveUp(offer, reason));
    }

    private void giveUp(Open offer, String reason) {
        open.remove(offer.edit.segment.id);
        residents.discard(offer.resident, reason);
        fencing.targetAnswered(offer.edit.segment);
        offer.stays.accept("");
        edits.cancel(offer.edit);
    }
}
