package dev.weft.thread.call;

import dev.weft.thread.call.Calls.Outgoing;
import dev.weft.thread.call.IncomingCalls.Incoming;
import dev.weft.thread.call.Splice.KeptStub;
import dev.weft.thread.call.Splice.OpenCall;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Tail;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SegmentEdits;
import dev.weft.thread.state.Stub;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an edit of a call chain does to the calls on each member; see {@code docs/internals/edits.md}. Under the lock, with the head pinned. */
public final class Splices {
    /** A segment's innermost call from another member, and all that it has led to here. */
    private record Visit(Incoming incoming, List<Frame> frames, List<KeptStub> stubs) {}

    private final ResidentObjects residents;
    private final IncomingCalls incoming;
    private final Interrupts interrupts;
    private final Journeys journeys;

    public Splices(ResidentObjects residents, IncomingCalls incoming, Interrupts interrupts, Journeys journeys) {
        this.journeys = journeys;
        this.residents = residents;
        this.incoming = incoming;
        this.interrupts = interrupts;
    }

    // The member that lets go

    /** Null unless the segment's innermost visit can be spliced, since it only waits for a call, and has no frame but stubs. Then its tails. */
    public static @Nullable List<Tail> maybeTails(ThreadSegment segment) {
        Visit visit = maybeVisit(segment);
        return visit == null ? null : tailsOf(visit.incoming);
    }

    private static List<Tail> tailsOf(Incoming call) {
        return call.journey == null ? List.of() : Tail.readAll(call.journey.tails());
    }

    private static @Nullable Visit maybeVisit(ThreadSegment segment) {
        if (segment.isDead()
                || segment.hasHead()
                || segment.mayBeRunning()
                || !(segment.outcall() instanceof Outgoing open)
                || segment.pendingCall() != open
                || open.op != Op.INVOKE
                || !open.isOffTheStack
                || open.payload.length > LargeTransfers.LARGEST_WHOLE_BYTES) {
            return null;
        }
        List<Frame> frames = new ArrayList<>(1);
        List<KeptStub> stubs = new ArrayList<>(1);
        Frame frame = segment.frame();
        Route route = open;
        while (route instanceof Outgoing made) {
            CallEdits edits = made.root().edits;
            stubs.addAll(edits.stubs == null ? List.of() : edits.stubs);
            if (edits.inPlaceOf != null) {
                route = edits.inPlaceOf;
            } else if (frame != null && frame.resident.loan().hasLeft()) {
                route = (Route) frame.operation();
                Stub stub = frame.resident.loan().stubOf(frame);
                stubs.add(new KeptStub(
                        frame.ref(),
                        stub.frame(),
                        frame.resident.term,
                        stub.blocks() + (route.holds ? 1 : 0),
                        route.holds,
                        false));
                frames.add(frame);
                frame = frame.outer;
            } else {
                return null;
            }
        }
        return new Visit((Incoming) route, frames, stubs);
    }

    /** Null as for {@link #maybeTails}. */
    public @Nullable Splice maybePlan(ThreadSegment segment) {
        Visit visit = maybeVisit(segment);
        if (visit == null) {
            return null;
        }
        Incoming call = visit.incoming;
        List<Tail> tails = tailsOf(call);
        if (!tails.isEmpty()) {
            Out travel = new Out();
            journeys.travelOf(Objects.requireNonNull(call.journey), 0).write(travel);
            visit.stubs.add(new KeptStub(tails.getFirst().object(), travel.toBytes(), 0, 0, false, true));
        }
        Outgoing open = (Outgoing) Objects.requireNonNull(segment.outcall());
        OpenCall was = open.edits.spliced;
        Outcall outer = open.outerOutcall();
        return new Splice(
                call.callerNow(),
                call.callersDepth(),
                outer == null ? 0 : outer.chainSize(),
                segment.callChain().first(open.chainSize()),
                new OpenCall(
                        open.target(),
                        open.depth(),
                        open.hop(),
                        was == null ? open.ref : was.ref(),
                        was == null ? open.payload : was.request()),
                visit.stubs);
    }

    /** Ends the visit of the splice that has just been planned. None of its code runs, and no reply leaves. */
    public void letGo(ThreadSegment segment) {
        Visit visit = Objects.requireNonNull(maybeVisit(segment));
        segment.callHandedOver(Objects.requireNonNull(segment.outcall()));
        while (segment.pendingCall() != visit.incoming.outer) {
            segment.endCall(Objects.requireNonNull(segment.pendingCall()));
        }
        for (Frame frame : visit.frames) {
            ResidentObject resident = frame.resident;
            frame.endAsStub();
            resident.pop(frame);
            residents.leave(resident);
        }
        incoming.handedOver(visit.incoming);
        interrupts.callHandedOver(segment);
        segment.wake(); // a Java thread that has stayed with it may have nothing left to wait for
    }

    // Every member

    /** Changes that copy of the segment's call chain, and its calls. The mover has let go first. */
    public void apply(ThreadSegment segment, long mover, Splice splice, CallChain chain) {
        if (segment.member() == splice.keeper()) {
            keep(segment, splice, chain);
        }
        // The mover's entries stay, as spare ones of the keeper's, so no position shifts.
        for (int i = splice.from(); i < Math.min(chain.size(), splice.chain().size()); i++) {
            if (chain.member(i) == mover && chain.monitor(i) == 0) {
                chain.setMember(i, splice.keeper());
            }
        }
        if (segment.member() == splice.call().callee()) {
            SegmentEdits.of(segment).setCaller(splice.call().depth(), splice.keeper());
        }
    }

    private void keep(ThreadSegment segment, Splice splice, CallChain chain) {
        Outcall found = segment.outcall();
        while (found != null && found.depth() != splice.keepersDepth()) {
            found = found.outerOutcall();
        }
        Outgoing call = (Outgoing) Objects.requireNonNull(found);
        CallEdits keeper = call.root().ownEdits();
        if (keeper.stubs == null) {
            keeper.stubs = new ArrayDeque<>(splice.stubs().size());
            keeper.depth = call.depth();
            keeper.holdsBelow = chain.countHolds(call.chainSize());
        }
        splice.stubs().reversed().forEach(keeper.stubs::push);
        chain.extendTo(splice.chain());
        call.becomes(splice.call(), splice.chain().size());
        interrupts.retargeted(segment, call);
    }

    /** An entry is being put into the call chain at that index. It is outside each call that has left at that very size, unless that has this depth or more. */
    public static void makeRoom(ThreadSegment segment, int index, int depth) {
        for (Outcall call = segment.outcall(); call != null; call = call.outerOutcall()) {
            ((Outgoing) call).makeRoom(index, depth);
        }
    }
}
