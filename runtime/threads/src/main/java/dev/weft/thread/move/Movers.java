package dev.weft.thread.move;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Moving;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.MovedFrames;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.edit.Edit;
import dev.weft.thread.edit.HoldMove;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.move.Destinations.Destination;
import dev.weft.thread.move.Destinations.Sample;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Monitor;
import dev.weft.thread.state.ResidentLoan;
import dev.weft.thread.state.ResidentLoan.Stage;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Stub;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * On the borrower: sends each borrowed object home as soon as nothing runs in it, and makes {@link Stub}s of its frames. Used under the loop
 * lock, but for the packing, which one thread of the runtime's does for all objects in turn.
 *
 * <p>An object in which one thread follows another is <em>closed</em> for a moment, so that it falls quiet. One that the same thread keeps
 * from look to look is not, since that would only hold others up.
 *
 * <p>A drain lends thousands of objects at once, and most only have threads that wait. Each call to a borrowed object takes a detour, so those
 * that are called go ahead in every queue.
 */
public final class Movers {
    private static final Logger LOG = LoopLog.of(Movers.class);

    private static final long FIRST_PAUSE_NANOS = 2 * Limits.MILLI;
    private static final long LONGEST_PAUSE_NANOS = 1_000 * Limits.MILLI;

    /** How long an object stays closed. It doubles each time that this is not enough, and the object then stays open for longer. */
    private static final long FIRST_CLOSING_NANOS = 25 * Limits.MILLI;

    private static final long LONGEST_CLOSING_NANOS = 400 * Limits.MILLI;
    private static final int OPEN_PER_CLOSED = 4;

    /** The packer lets the waiters of so many objects set out before it goes on. */
    private static final int OBJECTS_PER_TURN = 16;

    private static final int LOOKS_PER_TURN = 64;

    /** A hold moves with its object once it has lasted through a pause of this length. Most end long before. */
    private static final long HOLD_NANOS = 32 * Limits.MILLI;

    /** An object that has not left so long after its first call probably cannot. */
    private static final long HURRY_NANOS = 2_000 * Limits.MILLI;

    /** One loan's way home. It has one of a timer, a place in the packer's queue, a question to its destination, and an edit. */
    private final class Move implements EditQueue.Job {
        final ResidentObject resident;

        /** What the last look has found. */
        @Nullable
        Obstacle obstacle;

        /** What the last packing has found. It stands while its frame does. */
        @Nullable
        Refusal refusal;

        long pauseNanos = FIRST_PAUSE_NANOS;
        long closingNanos = FIRST_CLOSING_NANOS;
        long closedSinceNanos;

        /** Who has had the monitor at each look since that time. */
        @Nullable
        ThreadSegment holder;

        long heldSinceNanos;

        Loop.@Nullable Timer nextLook;

        boolean awaitsEdit;

        /** Whether a thread has come to the object since it was lent, and when the first did. */
        boolean isCalled;

        long calledNanos;

        /** Set while the holder's head is pinned for this move. */
        @Nullable
        Edit edit;

        Move(ResidentObject resident) {
            this.resident = resident;
        }

        @Override
        public @Nullable ThreadSegment maybeThread() {
            return !isOver() && Obstacle.maybeBesideHold(resident) == null ? resident.holder() : null;
        }

        @Override
        public void pinned(Edit pinned) {
            edit = pinned;
            (goesFirst() ? hurried : quiet).addFirst(this);
            startPacker();
        }

        @Override
        public void over(String whyNot) {
            edit = null;
            awaitsEdit = false;
            if (!whyNot.isEmpty()) {
                refuse(this, null, whyNot);
            }
            if (!resident.loan().hasLeft()) {
                open(this);
                lookLater(this);
            }
        }

        boolean goesFirst() {
            return isCalled || resident.loan().isClosed();
        }

        long nextPauseNanos() {
            long nanos = pauseNanos;
            pauseNanos = Math.min(2 * nanos, LONGEST_PAUSE_NANOS);
            return nanos;
        }

        boolean isOver() {
            return resident.isDiscarded()
                    || resident.loan().hasLeft()
                    || residents.get(resident.ref) != resident
                    || local.expelled() != null;
        }
    }

    /** @param frame null if it is of the hold. Nothing shows when that has changed, so it stands only for a while */
    private record Refusal(
            @Nullable Frame frame, @Nullable Object locals, Destination destination, Obstacle obstacle, long atNanos) {
        @SuppressWarnings("ReferenceEquality") // a frame that has run since has saved new ones
        boolean stands(ResidentObject resident, Destination now, long nowNanos) {
            if (frame == null) {
                return resident.holder() == obstacle.thread() && nowNanos - atNanos < 2 * LONGEST_PAUSE_NANOS;
            }
            return destination == now
                    && frame.resident.frames.contains(frame)
                    && frame.isUnwound()
                    && frame.savedLocals() == locals;
        }
    }

    private final LocalMember local;
    private final Loop loop;
    private final Application app;
    private final ResidentObjects residents;
    private final Loans loans;
    private final Origin origin;
    private final Destinations destinations;
    private final ChainEdits edits;
    private final EditQueue pins;
    private final Offers offers;
    private final Map<ResidentObject, Move> moves = new LinkedHashMap<>();

    /** Those that were quiet at their last look. */
    private final SequencedSet<Move> quiet = new LinkedHashSet<>();

    /** The same, of those that go first. Threads may be waiting for them, so the packer pauses less among these. */
    private final SequencedSet<Move> hurried = new LinkedHashSet<>();

    /** Those whose next look is due. */
    private final SequencedSet<Move> due = new LinkedHashSet<>();

    private boolean isLooking;
    private boolean hasPacker;

    Movers(MoveParts parts, Destinations destinations, EditQueue pins, Offers offers) {
        local = parts.local();
        loop = local.loop;
        app = parts.app();
        residents = parts.residents();
        loans = parts.loans();
        origin = parts.origin();
        edits = parts.edits();
        this.pins = pins;
        this.offers = offers;
        this.destinations = destinations;
    }

    /** The object is on loan to this node. May be called again. */
    @SuppressWarnings("ReferenceEquality") // there is one that moves nothing
    void borrowed(ResidentObject resident) {
        Move move = new Move(resident);
        if (app.invoking().moving() != Moving.NONE && moves.putIfAbsent(resident, move) == null) {
            move.holder = resident.holder();
            move.heldSinceNanos = loop.nanoTime();
            ResidentLoan.setAtCall(resident, () -> called(move));
            queueForLook(move, FIRST_PAUSE_NANOS);
        }
    }

    /** Returns whether the object may still be expected to leave in a moment. */
    private boolean called(Move move) {
        if (!move.isCalled) {
            move.isCalled = true;
            move.calledNanos = loop.nanoTime();
            if (due.remove(move)) {
                lookAfter(move, 0);
            } else if (quiet.remove(move)) {
                hurried.add(move);
            } else {
                pins.hurry(move);
            }
        }
        return loop.nanoTime() - move.calledNanos < HURRY_NANOS;
    }

    /** What keeps the borrowed objects here now. One that nothing keeps any more need not wait for its next look. */
    List<Obstacle> obstacles() {
        List<Obstacle> found = new ArrayList<>();
        for (Move move : moves.values()) {
            if (move.awaitsEdit || move.obstacle == null) {
                continue; // most of them, while thousands move
            }
            boolean movesWithHold = move.maybeThread() != null && !isRefused(move);
            Obstacle obstacle = move.isOver() || movesWithHold ? null : maybeObstacle(move);
            if (obstacle != null) {
                found.addAll(Obstacle.ofFramesIn(move.resident));
                found.add(obstacle);
            } else if (move.nextLook != null && !move.isOver()) {
                move.nextLook.cancel();
                ResidentLoan.setAtNextGrant(move.resident, null);
                lookAfter(move, 0);
            }
        }
        return found;
    }

    private @Nullable Obstacle maybeObstacle(Move move) {
        return isRefused(move) ? Objects.requireNonNull(move.refusal).obstacle : Obstacle.maybeIn(move.resident);
    }

    private boolean isRefused(Move move) {
        return move.refusal != null
                && move.refusal.stands(move.resident, destinations.of(move.resident.shard), loop.nanoTime());
    }

    // Waiting for a quiet moment

    private void lookAfter(Move move, long nanos) {
        move.nextLook = loop.schedule(nanos, () -> lookInTurn(move));
    }

    private void lookInTurn(Move move) {
        move.nextLook = null;
        if (move.goesFirst()) {
            look(move);
        } else {
            queueForLook(move, 0);
        }
    }

    private void queueForLook(Move move, long nanosIfFirst) {
        due.add(move);
        if (!isLooking) {
            isLooking = true;
            loop.schedule(nanosIfFirst, this::lookAtSome);
        }
    }

    private void lookAtSome() {
        for (int count = 0; count < LOOKS_PER_TURN && !due.isEmpty(); count++) {
            look(due.removeFirst());
        }
        isLooking = !due.isEmpty();
        if (isLooking) {
            loop.schedule(0, this::lookAtSome); // what is only posted would run in this very turn
        }
    }

    private void lookLater(Move move) {
        lookAfter(move, move.nextPauseNanos());
    }

    /** A hold that cannot move may outlast any closing. If others queue behind it, the moment to close the object is as it ends. */
    private void lookLaterOrAtGrant(Move move) {
        Loop.Timer later = loop.schedule(move.nextPauseNanos(), () -> {
            ResidentLoan.setAtNextGrant(move.resident, null);
            lookInTurn(move);
        });
        move.nextLook = later;
        ResidentLoan.setAtNextGrant(move.resident, () -> {
            later.cancel();
            close(move);
        });
    }

    private void close(Move move) {
        move.closedSinceNanos = loop.nanoTime();
        ResidentLoan.setStage(move.resident, Stage.CLOSED);
        lookAfter(move, Limits.MILLI);
    }

    private void look(Move move) {
        if (!isReady(move)) {
            return;
        }
        (move.goesFirst() ? hurried : quiet).add(move);
        startPacker();
    }

    /** Whether the object can be packed now. If not, this has seen to its next look. */
    private boolean isReady(Move move) {
        if (move.isOver()) {
            moves.remove(move.resident);
            open(move);
            return false;
        }
        Destination destination = destinations.of(move.resident.shard);
        if (!destination.isKnown()) {
            open(move);
            destinations.ask(destination, () -> answered(move, destination));
            return false;
        }
        if (hasLongHold(move) && destination.member != local.self && !isRefused(move) && move.maybeThread() != null) {
            move.awaitsEdit = true;
            pins.add(move, move.goesFirst());
            return false;
        }
        Obstacle last = move.obstacle;
        Obstacle obstacle = maybeObstacle(move);
        move.obstacle = obstacle;
        if (obstacle != null && !obstacle.equals(last)) {
            LOG.debug("{} stays for now: {}", move.resident.ref, obstacle.why());
        }
        if (obstacle != null && move.resident.loan().isClosed()) {
            lookWhileClosed(move);
        } else if (obstacle != null && last != null && (obstacle.thread() == null || !obstacle.equals(last))) {
            close(move);
        } else if (obstacle != null && obstacle.thread() != null && obstacle.thread() == move.resident.holder()) {
            lookLaterOrAtGrant(move);
        } else if (obstacle != null) {
            lookLater(move);
        }
        return obstacle == null;
    }

    private void answered(Move move, Destination destination) {
        if (destination.isKnown()) {
            lookInTurn(move);
        } else {
            lookLater(move);
        }
    }

    /** In a queue that never ends each hold may be short, but then the object has been closed in vain. */
    private boolean hasLongHold(Move move) {
        if (move.holder != move.resident.holder()) {
            move.holder = move.resident.holder();
            move.heldSinceNanos = loop.nanoTime();
        }
        return move.holder != null
                && (loop.nanoTime() - move.heldSinceNanos >= HOLD_NANOS || move.closingNanos > FIRST_CLOSING_NANOS);
    }

    private void lookWhileClosed(Move move) {
        if (loop.nanoTime() - move.closedSinceNanos < move.closingNanos) {
            lookAfter(move, Limits.MILLI + (loop.nanoTime() - move.closedSinceNanos) / 8);
            return;
        }
        open(move);
        lookAfter(move, OPEN_PER_CLOSED * move.closingNanos);
        move.closingNanos = Math.min(2 * move.closingNanos, LONGEST_CLOSING_NANOS);
    }

    private void open(Move move) {
        if (move.resident.loan().isClosed()) {
            ResidentLoan.setStage(move.resident, Stage.OPEN);
            wakeAllAt(move.resident);
        }
    }

    private void wakeAllAt(ResidentObject resident) {
        resident.wakeSleepers();
        if (resident.loan().isAwaited()) {
            local.wakeStalled();
        }
    }

    // Packing

    private void startPacker() {
        if (!hasPacker && !(quiet.isEmpty() && hurried.isEmpty()) && local.expelled() == null) {
            hasPacker = true;
            origin.startInternal(this::packAll);
        }
    }

    private void packAll(ThreadSegment packer) {
        try {
            for (int count = 1; packNext(packer); count++) {
                if (count >= OBJECTS_PER_TURN && (count >= LOOKS_PER_TURN || !hasHurried())) {
                    count = 0;
                    Thread.yield();
                }
            }
        } finally {
            try (var _ = loop.lock()) {
                hasPacker = false;
                startPacker();
            }
        }
    }

    private boolean hasHurried() {
        try (var _ = loop.lock()) {
            return !hurried.isEmpty();
        }
    }

    /** False if none is left. */
    private boolean packNext(ThreadSegment packer) {
        Move move;
        List<Frame> frames;
        int departures;
        Edit edit;
        Moving.Berth earlier;
        try (var _ = loop.lock()) {
            SequencedSet<Move> next = hurried.isEmpty() ? quiet : hurried;
            move = packer.isDead() || next.isEmpty() ? null : next.removeFirst();
            if (move == null || !(move.edit == null ? isReady(move) : isReadyWithHold(move, move.edit))) {
                return move != null;
            }
            edit = move.edit;
            earlier = edit == null ? null : (Moving.Berth) edit.segment.edits().berthIn(move.resident);
            ResidentLoan.setStage(move.resident, Stage.PACKING);
            frames = move.resident.frames.all().reversed();
            departures = move.resident.frames.departures();
        }
        Moving.Packed packed = null;
        Moving.Unmovable refusal = null;
        try {
            Moving moving = app.invoking().moving();
            packed = edit == null
                    ? moving.pack(frames, Obstacle::waits)
                    : moving.packHeld(move.resident, frames, Obstacle::waits, earlier);
        } catch (Moving.Unmovable e) {
            refusal = e;
        } finally {
            try (var _ = loop.lock()) {
                // Only a visit that passes no gate, as a task's does, can have come meanwhile.
                boolean isAsItWas = !move.isOver()
                        && move.resident.frames.departures() == departures
                        && (edit == null
                                ? Obstacle.maybeIn(move.resident) == null
                                : move.maybeThread() == edit.segment);
                if (isAsItWas && refusal != null) {
                    refuse(move, refusal.frame, String.valueOf(refusal.getMessage()));
                }
                if (!(isAsItWas && packed != null && tryToLeave(move, frames, packed))) {
                    stay(move);
                }
            }
        }
        return true;
    }

    private boolean isReadyWithHold(Move move, Edit edit) {
        boolean isReady = move.maybeThread() == edit.segment;
        if (!isReady) {
            stay(move);
        }
        return isReady;
    }

    private void stay(Move move) {
        if (move.edit != null) {
            edits.cancel(move.edit);
        } else {
            move.over("");
        }
    }

    /** @param frame null if it is the hold that cannot move */
    private void refuse(Move move, @Nullable Frame frame, String why) {
        move.obstacle = new Obstacle(frame == null ? move.resident.holder() : frame.segment, why);
        move.refusal = new Refusal(
                frame,
                frame == null ? null : frame.savedLocals(),
                destinations.of(move.resident.shard),
                move.obstacle,
                loop.nanoTime());
    }

    // Leaving

    private boolean tryToLeave(Move move, List<Frame> frames, Moving.Packed packed) {
        ResidentObject resident = move.resident;
        Destination destination = destinations.of(resident.shard);
        List<ThreadSegment> waiters = resident.waiters(Integer.MAX_VALUE);
        Map<ThreadSegment, Integer> tickets = new HashMap<>();
        waiters.forEach(waiter -> tickets.put(waiter, tickets.size()));
        Map<Frame, Stub> stubs = new HashMap<>();
        Frame edited = null;
        boolean hasCallers = false;
        for (int i = 0; i < frames.size(); i++) {
            Frame frame = frames.get(i);
            Moving.PackedFrame bytes = packed.frames().get(i);
            int holds = bytes.blocks() + (MovedFrames.ownsHold(frame) ? 1 : 0);
            if (frame.segment != resident.holder() && holds != (Obstacle.waits(frame) ? entriesFor(frame) : 0)) {
                refuse(move, frame, "it waits on a monitor that another of its frames has taken");
                return false;
            }
            hasCallers |= holds == 0;
            edited = destinations.accepts(destination, new Sample(resident.ref, bytes.bytes())) ? edited : frame;
            int ticket = Obstacle.waits(frame) ? Objects.requireNonNull(tickets.get(frame.segment)) : Stub.NO_TICKET;
            stubs.put(frame, new Stub(bytes.bytes(), bytes.blocks(), ticket, tailsAcceptedBy(destination, frame)));
        }
        if (!destination.isKnown()) {
            return false;
        }
        if (edited != null) {
            refuse(move, edited, "its method has been edited");
            return false;
        }
        if (move.edit != null) {
            return tryToOffer(move, move.edit, destination, packed, stubs, hasCallers);
        }
        residents.forget(resident);
        loans.giveBack(resident, Landings.note(hasCallers, waiters.size(), packed.shared()));
        left(resident, stubs);
        return true;
    }

    private boolean tryToOffer(
            Move move,
            Edit edit,
            Destination destination,
            Moving.Packed packed,
            Map<Frame, Stub> stubs,
            boolean hasCallers) {
        ResidentObject resident = move.resident;
        HoldMove hold = HoldMove.maybePlan(edit.segment, resident, edit.chain(), destination.member);
        if (hold == null) {
            refuse(move, null, "it holds the monitor, and a block here has one on another node");
            return false;
        }
        return destination.member != local.self
                && !local.isGone(destination.member)
                && offers.tryToOffer(
                        edit, hold, resident, hasCallers, packed.shared(), () -> left(resident, stubs), whyNot -> {
                            if (!whyNot.isEmpty()) {
                                refuse(move, null, whyNot);
                            }
                        });
    }

    /** Those that wait or queue set out after the object. */
    private void left(ResidentObject resident, Map<Frame, Stub> stubs) {
        LOG.debug("{} goes home, and leaves {} stubs", resident.ref, stubs.size());
        moves.remove(resident);
        ResidentLoan.leave(resident, stubs);
        resident.waiters(Integer.MAX_VALUE).forEach(ThreadSegment::wake);
        for (ThreadSegment queued : resident.queued(Integer.MAX_VALUE)) {
            Monitor.leaveLine(queued);
            queued.wake();
        }
        wakeAllAt(resident);
    }

    /** How often the frame's thread has entered its object's monitor. */
    private static long entriesFor(Frame frame) {
        CallChain chain = frame.segment.callChain();
        long monitor = frame.segment.monitorName(frame.resident);
        return IntStream.range(0, chain.size())
                .filter(entry -> chain.monitor(entry) == monitor)
                .count();
    }

    /** Tails that it refuses stay here, and wait for the frame's result. */
    private long tailsAcceptedBy(Destination destination, Frame frame) {
        if (destinations.hasSameCode(destination)) {
            return destination.member;
        }
        long refused = MovedFrames.tailsOf(frame).stream()
                .filter(tail -> !destinations.accepts(destination, new Sample(tail.object(), tail.frame())))
                .count();
        return refused == 0 ? destination.member : 0;
    }
}
