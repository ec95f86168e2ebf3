package dev.weft.thread.deadline;

import dev.weft.thread.head.PendingCall;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.OutageLength;
import dev.weft.thread.state.ThreadSegment;

/** What an origin knows of one thread's present call. Times are by {@link Peers#clock}. */
final class Watch {
    final ThreadSegment segment;
    final PendingCall call;

    /** The member whose heartbeat last named the thread, or 0. */
    long head;

    long reportedAt;

    /** The other members that it named. */
    long[] chain = Baggage.NONE;

    /** While the call is at rest, each heartbeat of the head's member counts instead. */
    long progressAt;

    /** Whether any report has counted. From then on, all do. */
    boolean isLong;

    /** The last report told only of a slow pace, and has not counted yet. */
    boolean paced;

    /** Until then a busy member's word that it has a part of the call stands. */
    long heldUntil;

    /** Until then the word stands that a slow node may hold it up. */
    long slowUntil;

    /** When the origin last asked for that word. */
    long askedIfSlowAt;

    /** Whether it is among the {@link Rests}. */
    boolean atRest;

    OutageLength outage = OutageLength.NONE;

    /** The shard of that outage, unless the call has only waited for its origin to join. */
    int unservedShard = Outages.NO_SHARD;

    long unservedAt;

    Watch(ThreadSegment segment, PendingCall call) {
        this.segment = segment;
        this.call = call;
    }
}
