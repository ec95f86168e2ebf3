package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.inspect.MethodName;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Tails;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.IncomingCalls.Incoming;
import dev.weft.thread.head.Journey;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Tail;
import dev.weft.thread.message.Travel;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * What {@link IncomingCalls} does for a call that travels; see {@code docs/internals/travel.md}. A frame that ends at its last call becomes
 * a {@link Tail} of that call, which takes the place of the frame's own. Whichever member the last of them ends on finishes the tails.
 */
public final class Journeys {
    /** A frame stays where it is if its call has this much of others with it. */
    private static final int MOST_TAIL_BYTES = 2_048;

    /** A call travels no further while the thread needs this many members that it has passed. */
    private static final int MOST_PASSED = 32;

    private final LocalMember local;
    private final Application app;
    private final HeadMoves heads;
    private final Settling settling;
    private final Meters meters;

    public Journeys(LocalMember local, Application app, HeadMoves heads, Settling settling, Meters meters) {
        this.local = local;
        this.app = app;
        this.heads = heads;
        this.settling = settling;
        this.meters = meters;
    }

    /** For the thread of the call's frame. */
    static boolean letFrameLeave(Incoming call) {
        return !call.holds
                && call.unfinished == null
                && call.savedAnswer == null
                && hasRoomForTail(call.journey, call.depth)
                && call.segment.remoteHolds() == null
                && call.unwinds()
                && mayTravel(call.segment);
    }

    /** The same for an unlisted head, which has none of what else keeps a frame. */
    static boolean letFrameLeave(Head head) {
        return hasRoomForTail(head.journey, head.depth) && head.baggage.passed().size() < MOST_PASSED;
    }

    /** The same for a frame that is attempted. Its attempt knows its holds. */
    static boolean letAttemptLeave(Incoming call) {
        return hasRoomForTail(call.journey, call.depth) && mayTravel(call.segment);
    }

    private static boolean hasRoomForTail(@Nullable Journey journey, int depth) {
        return (journey == null || journey.tailBytes() < MOST_TAIL_BYTES) && depth < Limits.CALL_DEPTH;
    }

    /** The protocols of private locks, transactions, loads and parallel streams know only calls that stay with their callees. */
    private static boolean mayTravel(ThreadSegment segment) {
        return segment.passed().size() < MOST_PASSED
                && segment.locks().anchors().length == 0
                && segment.locks().held() == 0
                && segment.binding() == 0
                && segment.transaction() == null
                && !segment.isInsideLoad();
    }

    /** A call has travelled here with that hop. Under the lock. */
    Journey brought(Travel travel, long hop) {
        long now = local.loop.heldNanos();
        long onTheWay = Math.max(0, local.membership.nanosSince(travel.sentAt(), now));
        return new Journey(
                travel.base(),
                travel.baseDepth(),
                hop,
                null,
                now - onTheWay - travel.elapsedNanos(),
                travel.tails(),
                travel.tailBytes());
    }

    /** The head, which has that journey, is being listed. Gives the segment's own. */
    Journey listed(ThreadSegment segment, Head head, Journey journey) {
        Journey own = head.hasTravelled ? settling.arrived(segment, journey) : new Journey(journey, segment.journey());
        segment.setJourney(own);
        return own;
    }

    /** The call's frame has ended at that time, and the rest of it is in these bytes. Gives the journey that it is now a tail of. */
    static Journey addTail(Incoming call, byte[] rest, long now) {
        Journey journey = call.journey;
        if (journey == null) {
            journey = new Journey(call.caller, call.depth, call.hop, call.segment.journey(), now, Bytes.NONE, 0);
            call.segment.setJourney(journey);
        }
        if (rest.length == 0) {
            return journey;
        }
        Frame frame = Objects.requireNonNull(call.frame);
        long leftNanos = Math.max(0, now - journey.beganNanos);
        journey.add(new Tail(
                call.ref,
                rest,
                leftNanos,
                now - call.foundNanos,
                frame.onwardNanos(),
                frame.lockNanos(),
                frame.waitNanos()));
        return journey;
    }

    /** The same for an unlisted head, whose frame has run for that long and has waited for nothing. */
    static Journey addTail(Head head, byte[] rest, long ranNanos, long now) {
        Journey journey = head.journey;
        if (journey == null) {
            journey = new Journey(head.caller, head.depth, head.hop, null, now, head.tailRoom, 0);
        }
        journey.add(new Tail(head.ref, rest, Math.max(0, now - journey.beganNanos), ranNanos, 0, 0, 0));
        return journey;
    }

    /** Whether the call, whose owner is another member, may go on to that. Under the lock. */
    boolean mayGoOn(Incoming call) {
        return call.attached == null
                && mayTravel(call.segment)
                && call.payload.length <= LargeTransfers.LARGEST_WHOLE_BYTES
                && (call.owner == call.tailsAcceptedBy
                        || Objects.requireNonNull(call.journey).tailBytes() == 0
                        || canFinishOn(call.owner));
    }

    boolean canFinishOn(long member) {
        return app.invoking().tails().canFinishOn(member);
    }

    /** Sends the head on with the call, straight after {@link HeadMoves#mayLeave} has said so. */
    void goOn(Incoming call, Journey journey) {
        call.segment.dropOwnEntries();
        heads.forward(call, journey.hop, travelOf(journey, call.callerNow()));
    }

    /** What the call takes along if it leaves now. */
    Travel travelOf(Journey journey, long base) {
        long now = local.loop.heldNanos();
        return new Travel(
                base,
                journey.baseDepth,
                journey.array(),
                journey.tailBytes(),
                Math.max(0, now - journey.beganNanos),
                local.membership.toLatestClusterTime(now));
    }

    /** The head has taken the call away, to its next member or to its base. Under the lock. */
    void left(ThreadSegment segment, Journey journey) {
        settling.left(journey);
        segment.setJourney(journey.outer);
    }

    /** Gives the reply to the innermost tail, that one's to the next, and so on. Returns what the base is to get. */
    Reply finishTails(ThreadSegment segment, Journey journey, Reply reply) {
        Frame below = segment.coverFrame();
        try {
            Tails.Ending ending = app.invoking().tails().answer(segment, outcomeOf(app, reply));
            Finished finished = finish(local.loop, journey, ending);
            try (var _ = local.loop.lock()) {
                count(segment.id, journey, finished);
            }
            return Reply.done(ending.reply());
        } finally {
            ThreadSegment.uncover(below);
        }
    }

    /** @param nanos when the first began to run, and when each had ended */
    record Finished(List<Tail> tails, MethodName[] methods, long[] nanos) {}

    static Finished finish(Loop loop, Journey journey, Tails.Ending ending) {
        List<Tail> tails = Tail.readAll(journey.array(), journey.tailBytes());
        MethodName[] methods = new MethodName[tails.size()];
        long[] nanos = new long[methods.length + 1];
        nanos[0] = loop.nanoTime();
        for (int i = 0; i < methods.length; i++) {
            Tail tail = tails.get(i);
            methods[i] = ending.finish(tail.object(), tail.frame());
            nanos[i + 1] = loop.nanoTime();
        }
        return new Finished(tails, methods, nanos);
    }

    /** Times the methods of the finished tails. Under the lock. */
    void count(ThreadId thread, Journey journey, Finished finished) {
        long[] nanos = finished.nanos;
        for (int i = 0; i < finished.methods.length; i++) {
            Tail tail = finished.tails.get(i);
            long left = journey.beganNanos + tail.leftNanos();
            meters.finished(thread, finished.methods[i], tail, left - tail.nanos(), nanos[i + 1], nanos[i] - left);
        }
    }

    /** What {@link Calls} would have thrown in the frame becomes an exception of the callee's. */
    static byte[] outcomeOf(Application app, Reply reply) {
        return switch (reply.kind()) {
            case REFUSED -> app.invoking().failure(new RefusedError(reply.text()));
            case CANCELLED -> app.invoking().failure(new CancellationException(reply.text()));
            default -> reply.payload();
        };
    }
}
