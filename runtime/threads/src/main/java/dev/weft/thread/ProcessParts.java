package dev.weft.thread;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.model.Ref;
import dev.weft.spi.TimerClock;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ThreadSegment;
import org.jspecify.annotations.Nullable;

/** The parts of the thread runtime that outlast an incarnation. */
record ProcessParts(
        Loop loop,
        Membership membership,
        CurrentSegment segments,
        OtherThreads others,
        SubmissionCalls submissions,
        TimerClock timerClock) {
    /** The calling Java thread's segment. The thread becomes a logical thread if it is not one. */
    ThreadSegment segment() {
        return segments.require();
    }

    /** The calling thread's innermost frame here, unless it runs a stranger's code. */
    @Nullable
    Frame frame() {
        ThreadSegment segment = segments.get();
        Frame frame = segment == null ? null : segment.runningFrame();
        return frame == null || frame.tasks().isHidden() ? null : frame;
    }

    /** It is 0 until the cluster has first been ready. */
    int shardCount() {
        try (var _ = loop.lock()) {
            return membership.view().shards().count();
        }
    }

    /** Takes the calling thread to the owner, and has it perform the operation there. */
    Reply perform(Op op, Ref ref, byte[] payload) {
        ThreadSegment segment = segment();
        return CallParts.of(segment).calls().perform(segment, op, ref, payload);
    }
}
