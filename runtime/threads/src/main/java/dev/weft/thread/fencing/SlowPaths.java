package dev.weft.thread.fencing;

import dev.weft.link.Links;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.DeadlineMessages.AskIfSlow;
import dev.weft.thread.deadline.DeadlineMessages.IsSlow;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;

/**
 * Takes an origin's question about an overdue call towards its head, behind the call and on its lane. The answer is yes if the way leads
 * to a node that has been found slow, or to a head that waits on a sound one. Such a wait has a time limit of its own.
 *
 * <p>A slow node may not have read the call, so the member before it answers. Where any other member is lost, stuck or out of reach, the
 * question is too, and the call gets its error in time.
 */
final class SlowPaths {
    private final LocalMember local;
    private final ThreadSegments segments;
    private final Pointers pointers;

    SlowPaths(LocalMember local, ThreadSegments segments, Pointers pointers) {
        this.local = local;
        this.segments = segments;
        this.pointers = pointers;
    }

    void register(Inbox inbox) {
        inbox.on(AskIfSlow.TAG, (_, in) -> asked(AskIfSlow.read(in)));
    }

    private void asked(AskIfSlow question) {
        ThreadId thread = question.thread();
        Pointer pointer = pointers.get(thread, question.depth(), question.hop());
        if (pointer != null) {
            passOn(pointer.next, question.following(question.depth(), pointer.nextHop));
            return;
        }
        ThreadSegment segment = segments.get(thread);
        if (segment == null || segment.death() != null) {
            return;
        }
        Outcall call = segment.outcall();
        if (segment.hasHead()) {
            if (segment.waitsLong(local.loop.nanoTime()) && !segment.hasVoucherLapsed()) {
                answer(thread);
            }
        } else if (call != null) {
            passOn(call.target(), question.following(call.depth(), call.hop()));
        }
    }

    private void passOn(long next, AskIfSlow question) {
        if (local.laggingNodes().contains(next)) {
            answer(question.thread());
        } else if (question.stepsLeft() > 0) {
            local.send(next, question);
        }
    }

    private void answer(ThreadId thread) {
        local.send(thread.origin(), Links.Lane.URGENT, new IsSlow(thread));
    }
}
