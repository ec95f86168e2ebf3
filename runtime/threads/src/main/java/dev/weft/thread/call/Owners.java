package dev.weft.thread.call;

import dev.weft.membership.Restoration;
import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentLoan;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the member that must perform an operation. That is the one on which the thread holds the object's monitor, or
 * else the one that has the object on loan, or else the primary of its shard. While there is none, as in a failover,
 * the thread waits.
 */
public final class Owners {
    /** Calls that take less than this all end while the gate is closed. */
    private static final long GATE_TURN_NANOS = 1_000 * Limits.MILLI;

    /** In place of {@link Limits#SEARCH_NANOS}, while a slow node hands the object over. */
    private static final long SLOW_SEARCH_NANOS = 30_000 * Limits.MILLI;

    private final LocalMember local;
    private final ResidentObjects residents;
    private final Loans loans;
    private final Predicate<Ref> isLockedByStuck;
    private final SlowBorrowers slowBorrowers;

    /** @param isLockedByStuck whether a dead thread that has not stopped holds a private lock in the object */
    public Owners(LocalMember local, ResidentObjects residents, Loans loans, Predicate<Ref> isLockedByStuck) {
        this.local = local;
        this.residents = residents;
        this.loans = loans;
        this.isLockedByStuck = isLockedByStuck;
        slowBorrowers = new SlowBorrowers(local, loans);
    }

    public void register(Inbox inbox) {
        slowBorrowers.register(inbox);
    }

    /** A step: done once the route has an owner. Fails the thread if there is none for too long. */
    boolean find(Route route) {
        ThreadSegment segment = route.segment;
        if (segment.isHeldBack()) {
            route.searchAnew(); // it has only queued
        }
        segment.setAtGate(false);
        route.looks(local.loop.heldNanos());
        route.owner = locate(route);
        if (segment.isHeldBack()) {
            return false;
        }
        if (route.delayed && !route.isHere() && route.delayNanos() > Limits.SEARCH_NANOS && !awaitsASlowNode(route)) {
            segment.kill(route.ref + " cannot be served: " + whyUnserved(route));
            segment.checkAlive();
        }
        if (route.owner == 0) {
            route.delayed = true;
            segment.waitsFor(route.shard);
            segment.checkAlive();
            segment.stall();
        }
        return route.owner != 0;
    }

    /** Whether no fault keeps the object from its owner, but only a node that is slow to let go of it. The origin still times the call. */
    private boolean awaitsASlowNode(Route route) {
        if (route.op.isForMember() || route.delayNanos() > SLOW_SEARCH_NANOS || !local.membership.evictsInTime()) {
            return false;
        }
        ShardMap map = local.view().shards();
        if (map.count() == 0 || map.isRecovering(route.shard) || awaitsRestore(route) || awaitsAStuckThread(route)) {
            return false;
        }
        ResidentObject found = route.op.isForShard() ? null : residents.get(route.shard, route.ref);
        return map.hasLaggingVoter(route.shard)
                || (found != null && found.loan().isBorrowed() && local.loop.isOverloaded());
    }

    /**
     * Where a call that travels is to go next, or 0 if that is not known. It may be wrong, as for an object that is on loan, since a
     * member that does not own the object sends such a call on.
     */
    long guess(Ref ref, CallChain chain) {
        long holder = chain.holdsAny() ? chain.holder(local.monitorNames.of(ref)) : 0;
        if (holder != 0) {
            return holder;
        }
        ShardMap map = local.view().shards();
        int shard = ref.shard(map.count());
        return local.serves(shard) || residents.get(shard, ref) != null
                ? local.self
                : unlessUseless(map.primary(shard));
    }

    private String whyUnserved(Route route) {
        if (awaitsRestore(route)) {
            return Restoration.UNDER_WAY;
        }
        if (local.serves(route.shard) && !local.shards().isAtHand(route.shard, route.ref)) {
            return "its state is on disk, and no copy of that could be read in time";
        }
        return awaitsAStuckThread(route)
                ? "it has lost its node, and stays closed until a dead thread has stopped; see `weft locks`"
                : "its shard has no primary with enough intact copies";
    }

    private boolean awaitsAStuckThread(Route route) {
        boolean shardIsKept = local.view().hasUnclaimedLoans(route.shard)
                && !local.view().stuck().isEmpty();
        return shardIsKept || isLockedByStuck.test(route.ref);
    }

    private boolean awaitsRestore(Route route) {
        return local.view().restoration().isUnderWay() && !route.op.isForRestore();
    }

    private long locate(Route route) {
        if (route.op.isForMember()) {
            long member = Long.parseLong(route.ref.key());
            return member == local.self ? member : unlessUseless(member);
        }
        ShardMap map = local.view().shards();
        if (map.count() == 0) {
            return 0;
        }
        Ref ref = route.ref;
        int shard = route.op.isForShard() ? Integer.parseInt(ref.key()) : ref.shard(map.count());
        route.shard = shard;
        if (awaitsRestore(route)) {
            return 0;
        }
        long name = 0;
        if (!route.op.isForShard()) {
            CallChain chain = route.segment.callChain();
            name = chain.size() == 0 ? 0 : route.segment.monitorName(ref);
            long holder = name == 0 ? 0 : chain.holder(name);
            if (holder != 0 && holder != local.self) {
                return holder;
            }
            // The hold may have just come. Until all know, a dead thread's handlers would ask its last owner whether it
            // waits.
            if (holder != 0 && route.segment.edits().editors() != null) {
                return 0;
            }
            ResidentObject found = residents.get(shard, ref);
            if (found != null && !(found.isDiscarded() && residents.leaveBehind(found))) {
                return found.isDiscarded() || found.isInDoubt() || givesWay(route, found, holder != 0)
                        ? 0
                        : use(route, found);
            }
        }
        if (local.serves(shard)) {
            return route.op.isForShard() ? local.self : open(route, name);
        }
        long next = route.hint != 0 ? route.hint : map.primary(shard);
        route.hint = 0;
        return unlessUseless(next);
    }

    /** @param name that of the object's monitor, or 0 if it has not been worked out */
    private long open(Route route, long name) {
        long borrower = loans.borrower(route.ref);
        if (borrower != 0 && slowBorrowers.holdsBack(route, borrower)) {
            route.segment.holdBack();
            return 0;
        }
        if (borrower != 0) {
            return unlessUseless(borrower);
        }
        boolean closed = local.view().hasUnclaimedLoans(route.shard) || isLockedByStuck.test(route.ref);
        if (!closed && !local.shards().isAtHand(route.shard, route.ref)) {
            route.segment.countReadWait();
            local.shards().fetchForCall(route.shard, route.ref, route.segment::wake);
            return 0;
        }
        ResidentObject opened = closed ? null : residents.open(route.ref, route.shard);
        if (opened != null) {
            opened.knowMonitorName(name);
        }
        return opened == null || opened.isInDoubt() ? 0 : use(route, opened);
    }

    private long unlessUseless(long member) {
        return member == local.self || local.isGone(member) ? 0 : member;
    }

    /** Whether the thread waits for a borrowed object to go home. A waiter may need a newcomer to wake it, so a drain's gate is open to that. */
    private boolean givesWay(Route route, ResidentObject found, boolean holds) {
        if (!found.loan().isBorrowed()) {
            return false;
        }
        boolean atGate = !found.loan().hurriesHome()
                && !holds
                && !found.hasWaiters()
                && !Resumption.isOne(route.payload)
                && isGateClosed(route);
        route.segment.setAtGate(atGate);
        boolean givesWay = atGate
                || found.loan().isPacking()
                || (found.loan().isClosed() && !holds && !mustGetOut(route.segment, found));
        if (givesWay) {
            ResidentLoan.markAwaited(found);
        }
        return givesWay;
    }

    /** Whether the closed object waits for this very thread. */
    private static boolean mustGetOut(ThreadSegment segment, ResidentObject closed) {
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (frame.resident == closed && !frame.isUnwound()) {
                return true;
            }
        }
        return closed.holder() == segment;
    }

    /**
     * An object whose calls always overlap would never leave a node that is being drained. So such a node keeps newcomers
     * out of those that have failed to move, for one turn in two. A thread that is in one of them must get out, and is let through.
     *
     * <p>Those inside may also be waiting for a newcomer, for what that has on another node. Or all newcomers may have
     * something there. So these are let through at every other closing.
     */
    private boolean isGateClosed(Route route) {
        ThreadSegment segment = route.segment;
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (frame.resident.loan().isBorrowed() && !frame.resident.loan().hasLeft()) {
                return false;
            }
        }
        int turn = Math.floorMod(Math.floorDiv(local.loop.nanoTime(), GATE_TURN_NANOS), 4);
        return turn % 2 == 0
                && route.delayNanos() < GATE_TURN_NANOS
                && segment.heldMonitor() == null
                && local.view().shards().isDraining(local.self)
                && (turn == 0 || !mayHoldOthersUp(segment));
    }

    /** By a monitor, a private lock, or a frame that another node's gate is waiting out. */
    private boolean mayHoldOthersUp(ThreadSegment segment) {
        CallChain chain = segment.callChain();
        return chain.holdsAny()
                || segment.locks().held() > 0
                || segment.locks().anchors().length > 0
                || IntStream.range(0, chain.size())
                        .mapToLong(chain::member)
                        .anyMatch(member ->
                                member != local.self && local.view().shards().isDraining(member));
    }

    private long use(Route route, ResidentObject found) {
        residents.use(found);
        route.resident = found;
        return local.self;
    }
}
