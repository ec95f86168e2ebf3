package dev.weft.thread.call;

import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.Vouchers;
import dev.weft.thread.message.Op;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;

/**
 * Where new calls wait while this node has more of them than it can run. So the scheduler's queues stay short, and what has begun here
 * is finished first. A call in the lobby is {@linkplain ThreadSegment#isDormant dormant} and comes to rest, so it costs nothing from one
 * second to the next. Each {@link Door} keeps the order. Used under the loop lock.
 */
public final class Lobby {
    /** What a waiting call takes of the heap, besides its arguments. */
    private static final int CALL_BYTES = 1024;

    /** Calls to objects without a crowd are turned away only when this much more of the memory is used. */
    private static final int SPARED_PERCENT = 10;

    private final class Waiting implements Door.Caller {
        private final IncomingCalls.Incoming call;
        private final ThreadSegment segment;
        private final int size;

        Waiting(IncomingCalls.Incoming call) {
            this.call = call;
            segment = call.segment;
            size = CALL_BYTES + call.payload.length;
            bytes += size;
        }

        @Override
        public long arrivedNanos() {
            return call.arrivedNanos;
        }

        /** An interrupt or a death may have taken it out. */
        @Override
        public boolean waits() {
            return segment.isInLobby() && !segment.isDead();
        }

        @Override
        public boolean mayEnter() {
            return vouchers.lastsOrRenew(segment);
        }

        @Override
        public void enter(boolean isUrgent) {
            segment.findThread(isUrgent);
        }

        @Override
        public void leftLine() {
            bytes -= size;
        }
    }

    private final class WaitingHead implements Door.Caller {
        private final Head head;

        WaitingHead(Head head) {
            this.head = head;
        }

        @Override
        public long arrivedNanos() {
            return head.arrivedNanos;
        }

        @Override
        public boolean waits() {
            return !head.isOver;
        }

        /** Its origin must be told of it, so its segment takes its place. */
        @Override
        public void growsOld() {
            var _ = segments.get(head.thread);
        }

        @Override
        public void enter(boolean isUrgent) {
            local.loop.submit(head, head);
        }
    }

    private final LocalMember local;
    private final ThreadSegments segments;
    private final Vouchers vouchers;
    private final Door ordinary;

    /** For threads that others queue behind. */
    private final Door urgent;

    private long bytes;

    /** Set while a head that has had its turn gets a segment. */
    private boolean isListingAdmitted;

    public Lobby(LocalMember local, ThreadSegments segments, Vouchers vouchers) {
        this.local = local;
        this.segments = segments;
        this.vouchers = vouchers;
        ordinary = new Door(local.loop, false);
        urgent = new Door(local.loop, true);
        if (local.hasShards()) {
            budget().count("waiting calls", () -> bytes);
        }
    }

    private MemoryBudget budget() {
        return local.shards().room().budget();
    }

    /** For a head that has just come, and is unlisted. */
    void receive(Head head) {
        if (head.behind != null) {
            local.loop.submit(head, head); // a callback belongs to work that has begun here
        } else if (ordinary.isOpen()) {
            local.loop.submit(head, head);
            ordinary.passed();
        } else {
            ordinary.hold(new WaitingHead(head), head.ref);
        }
    }

    /** Gives an unlisted head its segment. If its call has been opened, that does not wait a second time. */
    void list(Head head, IncomingCalls incoming) {
        isListingAdmitted = head.openedNanos != 0;
        incoming.receive(head);
        isListingAdmitted = false;
    }

    /** See {@code Upcalls.callAwaitsThread}. */
    public void receive(ThreadSegment segment) {
        IncomingCalls.Incoming call = (IncomingCalls.Incoming) Objects.requireNonNull(segment.incomingCall());
        boolean isUrgent = segment.isUrgent();
        boolean hasHadTurn = call.isAnswering || call.hasMetLobby || isListingAdmitted;
        call.hasMetLobby = true;
        if (hasHadTurn) {
            segment.findThread(isUrgent);
            return;
        }
        Door door = isUrgent ? urgent : ordinary;
        if (door.isOpen()) {
            segment.findThread(isUrgent);
            door.passed();
        } else if (!mayWait(call)) {
            segment.findThread(isUrgent);
        } else if (isFull(door.hasCrowdFor(call.ref))) {
            call.isTurnedAway = true;
            segment.findThread(isUrgent);
        } else {
            segments.heads.left(segment); // it is not idle, so no census need look at it
            segment.enterLobby();
            door.hold(new Waiting(call), call.ref);
        }
    }

    /**
     * A call that has waited for an owner has little time left, and a wait in the lobby would count as progress. A frame that has moved
     * here has begun already, and must not be turned away.
     */
    private static boolean mayWait(IncomingCalls.Incoming call) {
        return call.op == Op.INVOKE
                && !call.delayed
                && !Resumption.isOne(call.payload)
                && call.segment.outcall() == null
                && call.segment.mayEnterLobby();
    }

    /** Crowds are turned away first, and all calls before the memory is too full for writes. */
    private boolean isFull(boolean isCrowd) {
        if (!local.hasShards() || bytes <= budget().allowance()) {
            return false;
        }
        int percent = MemoryBudget.WARNING_PERCENT + (isCrowd ? 0 : SPARED_PERCENT);
        return budget().roomBelow(percent).heap() < CALL_BYTES;
    }
}
