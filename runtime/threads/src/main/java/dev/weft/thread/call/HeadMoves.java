package dev.weft.thread.call;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.causality.SaveNotices;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.deadline.Heartbeats;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.jvm.Permits;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.ThreadSegment;
import java.util.Objects;

/** Hands a thread's head to another member, and takes it back. It tells each protocol that follows the head. */
public final class HeadMoves {
    private final LocalMember local;
    private final SaveTracker saveTracker;
    private final Causality causality;
    private final SaveNotices notices;
    private final Heartbeats heartbeats;
    private final Interrupts interrupts;
    private final Fencing fencing;

    public HeadMoves(
            LocalMember local,
            SaveTracker saveTracker,
            Causality causality,
            SaveNotices notices,
            Heartbeats heartbeats,
            Interrupts interrupts,
            Fencing fencing) {
        this.local = local;
        this.saveTracker = saveTracker;
        this.causality = causality;
        this.notices = notices;
        this.heartbeats = heartbeats;
        this.interrupts = interrupts;
        this.fencing = fencing;
    }

    /** Whether the segment may {@link #call} that member without {@link #beforeCall}. Under the lock. */
    boolean mayCallAtOnce(ThreadSegment segment, long callee) {
        return causality.mayCallAtOnce(segment, callee);
    }

    /** May wait for the segment's saves. Without the lock. */
    void beforeCall(ThreadSegment segment, long callee) {
        causality.beforeCall(segment, callee);
    }

    /** Sends the head to the route's owner, and returns the segment's new innermost outcall. */
    Outcall call(Route route, byte[] payload) {
        ThreadSegment segment = route.segment;
        Outcall call = segment.pushOutcall(route.owner, route.op == Op.ENTER);
        segment.setDeps(saveTracker.unsavedOf(segment.deps()));
        Baggage baggage = depart(segment);
        int delay = route.delayMillis();
        send(
                segment,
                route.owner,
                new Call(
                        segment.id,
                        segment.stack.depth(),
                        delay,
                        segment.callChain(),
                        baggage,
                        route.op,
                        route.ref,
                        payload));
        return call;
    }

    /** A step: done once the head has gone back to its caller. */
    boolean answer(ThreadSegment segment, long caller, Reply reply) {
        if (!causality.mayReturn(segment, caller)) {
            return false;
        }
        send(segment, caller, new Return(segment.id, depart(segment), reply));
        return true;
    }

    /** Whether a head that comes with this call chain is of a dead thread, and must be turned away. */
    boolean hasLostMember(CallChain callChain) {
        return fencing.goneFrom(callChain) != 0;
    }

    private Baggage depart(ThreadSegment segment) {
        segment.headLeaves();
        interrupts.reports.left(segment);
        int progressMillis = heartbeats.leaving(segment);
        return new Baggage(
                segment.clearInterrupt(),
                Permits.take(),
                segment.isInsideLoad(),
                segment.isNamed(),
                heartbeats.hasMetAPause(segment),
                progressMillis,
                segment.monitors.contended(),
                segment.interrupts().raised(),
                segment.trail().count(),
                segment.deps(),
                segment.locks().anchors(),
                segment.calls.context(),
                segment.voucher.clusterTime());
    }

    /** The head arrives on this member, which has a Java thread for it. */
    void arrive(ThreadSegment segment, Baggage baggage, boolean returning) {
        saveTracker.expect(baggage.deps(), returning);
        segment.headArrives(baggage, returning);
        heartbeats.arrived(segment, baggage, returning);
        if (baggage.permit()) {
            Permits.give(Objects.requireNonNull(segment.thread()));
        }
        if (baggage.interrupted()) {
            segment.interruptJavaThread();
        }
        interrupts.arrived(segment);
        interrupts.reports.arrived(segment, baggage.reports());
        if (!(returning && awaitsSavesNext(segment) && causality.beginsSaveWait(segment))) {
            segment.wake();
        }
        fencing.checkAnchors(segment);
    }

    /** Whether the call that has returned is one of the thread's own code, which must wait for all its saves next. */
    private static boolean awaitsSavesNext(ThreadSegment segment) {
        Outcall call = Objects.requireNonNull(segment.calls.outcall());
        return segment.lifetime() != null
                && segment.frame() == null
                && call.outer == null
                && !call.enters
                && Objects.requireNonNull(call.reply()).kind() == Reply.Kind.DONE;
    }

    private void send(ThreadSegment segment, long to, Message message) {
        local.send(to, message);
        notices.sent(to, segment.deps());
        heartbeats.sent(segment, to);
        if (segment.isUrgent()) {
            local.loop.expectUrgent();
        }
    }
}
