package dev.weft.thread.call;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Calls.Outgoing;
import dev.weft.thread.call.IncomingCalls.Incoming;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Attempt.Ending;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;

/**
 * The thread's side of the attempts that leave a frame unwound, or take one up; see {@code docs/internals/brief-visits.md}. {@link BriefVisits}
 * is the object's side, and comes first. All of it runs under the lock.
 *
 * <p>Invariant: between two holds of the lock, such a frame, its call and its segment are just as a Java thread would have left them. So no
 * protocol knows who has run a stretch, and a thread can always run the next.
 */
public final class RestingFrames {
    private final LocalMember local;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final Monitors monitors;
    private final Owners owners;
    private final BriefVisits visits;
    private final IncomingCalls incoming;
    private final Calls calls;
    private final Meters meters;

    public RestingFrames(
            LocalMember local,
            ThreadSegments segments,
            ResidentObjects residents,
            Monitors monitors,
            Owners owners,
            BriefVisits visits,
            IncomingCalls incoming,
            Calls calls,
            Meters meters) {
        this.local = local;
        this.segments = segments;
        this.residents = residents;
        this.monitors = monitors;
        this.owners = owners;
        this.visits = visits;
        this.incoming = incoming;
        this.calls = calls;
        this.meters = meters;
    }

    /** Whether a frame of that head could stay unwound. A Java thread that waits below it would expect it on its own stack. */
    static boolean mayStay(Head head) {
        ThreadSegment behind = head.behind;
        return head.depth < Limits.CALL_DEPTH && (behind == null || (behind.thread() == null && !behind.keepsThread()));
    }

    /** Lists a head that {@link #mayStay} and was let pass, and closes its visit, whose frame stays. */
    void begin(Head head, BriefVisit visit) {
        Incoming call = incoming.receive(head, false);
        ThreadSegment segment = call.segment;
        call.hasMetLobby = true;
        visit.own = segment;
        if (segment.isDead() || segment.wasWoken()) {
            visit.drop();
        }
        int holdsBefore = visit.wasHolding ? 1 : 0;
        if (visit.close() == Ending.NEEDS_THREAD) {
            segment.wake();
            return;
        }
        ResidentObject resident = Objects.requireNonNull(visit.resident);
        IncomingCalls.takeUpAttempted(call, resident);
        Frame frame = resident.push(segment);
        frame.allowUnwinding(call);
        frame.setMethod(visit.method());
        call.frame = frame;
        call.brief = visit.call;
        call.foundNanos = head.openedNanos;
        call.isSynchronized = visit.ownsHold();
        takeOn(call, frame, visit, holdsBefore);
        stay(frame, visit);
    }

    /** The innermost frame's call or wait is over, and the visit has run its next stretch. Returns whether the frame has ended. */
    boolean goOn(Frame frame, BriefVisit visit, int holdsBefore, long openedNanos) {
        Incoming call = (Incoming) frame.operation();
        Outgoing over = (Outgoing) Objects.requireNonNull(frame.segment.pendingCall());
        if (over.wait != null) {
            over.wait.skip();
            residents.leave(frame.resident);
            over.resident = null;
        }
        Calls.endUnwound(frame, over);
        Meters.took(frame, over.op, openedNanos - over.sinceNanos);
        takeOn(call, frame, visit, holdsBefore);
        if (visit.stays()) {
            stay(frame, visit);
            return false;
        }
        end(call, frame, visit);
        return true;
    }

    /** Gives the thread and the frame all that the stretch has done to them. */
    private static void takeOn(Incoming call, Frame frame, BriefVisit visit, int holdsBefore) {
        ThreadSegment segment = call.segment;
        if (visit.hasWritten) {
            segment.wrote(visit.shard, visit.deps);
        } else {
            segment.setDeps(visit.deps);
        }
        for (int holds = holdsBefore; holds < visit.holds(); holds++) {
            segment.callChain().push(segment.member(), segment.monitorName(frame.resident));
        }
        for (int holds = holdsBefore; holds > visit.holds(); holds--) {
            segment.callChain().pop(segment.monitorName(frame.resident));
        }
        call.holds = visit.ownsHold();
        frame.addMarksOf(visit);
    }

    private void stay(Frame frame, BriefVisit visit) {
        ThreadSegment segment = frame.segment;
        segment.rest();
        frame.restAs(visit);
        if (visit.ending() == Ending.CALLS) {
            call(frame, visit);
            return;
        }
        Outgoing wait = calls.beginUnwound(frame, Op.WAIT, frame.ref(), Reply.EMPTY);
        residents.use(frame.resident);
        wait.resident = frame.resident;
        wait.standHere();
        wait.wait = monitors.rejoin(segment, frame.resident, 0, visit.waitNanos(), true);
        segment.upcalls.stepped(segment);
        segments.active.watchIfLeftOut(segment);
    }

    private void call(Frame frame, BriefVisit visit) {
        ThreadSegment segment = frame.segment;
        segment.enterCall();
        frame.forgetReads();
        Outgoing call = calls.beginUnwound(frame, Op.INVOKE, visit.target(), visit.nextRequest());
        long owner = owners.guess(call.ref, segment.callChain());
        if (owner == 0
                || (owner == local.self && !isWorthSendingHere(call, visit))
                || !calls.sendUnwound(call, owner)) {
            segment.wake();
        }
    }

    /** A thread calls a neighbour for less than two attempts cost. So a frame that has called before, and may be in a loop, gets one. */
    private boolean isWorthSendingHere(Outgoing call, BriefVisit visit) {
        int shard = call.ref.shard(local.view().shards().count());
        return visit.resumed() == null && visits.maybeCall(call.ref, shard, call.payload, call.segment) != null;
    }

    private void end(Incoming call, Frame frame, BriefVisit visit) {
        ResidentObject resident = frame.resident;
        if (visit.ending() == Ending.LEFT) {
            frame.endAsStub();
            call.journey = Journeys.addTail(call, visit.rest(), local.loop.heldNanos());
        }
        if (frame.isInHold()) {
            resident.addToHold(frame.touched());
        }
        resident.pop(frame);
        meters.served(call.segment, frame, call.foundNanos);
        call.resident = null;
        residents.leave(resident);
    }
}
