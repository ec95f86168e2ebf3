package dev.weft.thread.fencing;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.fencing.PointerMessages.Doubt;
import dev.weft.thread.fencing.PointerMessages.Trace;
import dev.weft.thread.fencing.PointerMessages.Traced;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.function.Consumer;

/** Takes a death along the {@link Pointers} of a call that has travelled, and the loss of its head back to its base. */
final class Pursuits {
    private final LocalMember local;
    private final ThreadSegments segments;
    private final Fencing fencing;
    private final DeadThreads dead;

    Pursuits(LocalMember local, ThreadSegments segments, Fencing fencing, DeadThreads dead) {
        this.local = local;
        this.segments = segments;
        this.fencing = fencing;
        this.dead = dead;
    }

    /** @param inTurn runs what it is given among the notices of deaths, which may be tens of thousands */
    void register(Inbox inbox, Consumer<Runnable> inTurn, Reasons reasons) {
        inbox.on(Trace.TAG, (from, in) -> {
            Trace read = Trace.read(in);
            Trace trace = read.because(reasons.complete(from, read.reason()));
            inTurn.accept(() -> follow(trace));
        });
        inbox.on(Traced.TAG, (from, in) -> found(from, Traced.read(in)));
        inbox.on(Doubt.TAG, (from, in) -> judge(from, Doubt.read(in)));
    }

    private void follow(Trace trace) {
        Pointer pointer = fencing.pointers.get(trace.thread(), trace.depth(), trace.hop());
        if (pointer != null) {
            fencing.send(pointer.next, trace.withHop(pointer.nextHop));
        } else {
            var _ = fencing.ensureDead(segments.get(trace.thread()), trace.reason());
        }
        if (trace.isFirst() == (pointer != null)) {
            local.send(trace.base(), new Traced(trace.thread(), trace.depth(), trace.hop(), pointer == null));
        }
    }

    private void found(long from, Traced answer) {
        DeadThread thread = dead.get(segments.get(answer.thread()));
        if (thread != null) {
            thread.search.answered(from, answer);
            thread.notices.advance();
            dead.reviewSoon(thread);
        }
    }

    /** Only this member, the call's base, can tell whether the pointer is still part of the way to it. */
    private void judge(long from, Doubt doubt) {
        ThreadSegment segment = segments.get(doubt.thread());
        Outcall call = segment == null ? null : segment.travellingBefore(doubt.depth(), doubt.nextHop());
        if (segment != null && call != null) {
            if (!local.isGone(doubt.next())) {
                return;
            }
            call.retarget(doubt.next(), doubt.nextHop());
            fencing.kill(segment, local.view().describeGone(doubt.next()));
        }
        DeadThread thread = dead.get(segment);
        if (thread == null || !thread.search.needs(from, doubt)) {
            local.send(from, doubt.release());
        } else {
            dead.memberLost(thread);
            dead.reviewSoon(thread);
        }
    }
}
