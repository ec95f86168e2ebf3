package dev.weft.thread.call;

import dev.weft.link.Links.Lane;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Op;
import dev.weft.thread.resident.LoanMessages.AskCalm;
import dev.weft.thread.resident.LoanMessages.Calm;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.state.SegmentSignals;
import dev.weft.thread.state.ThreadSegment;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * On a primary: keeps the crowd for a hot object away from a borrower that has been found slow. Such a node may be offered more than it
 * can do, and the object would then never fall quiet and come home. Used under the loop lock.
 *
 * <p>The calls wait here until the object is home, or the borrower has been calm for so long that the object evidently cannot move. That
 * happens once for each hand-over, and only steers.
 *
 * <p>Their wait counts as progress, as one in its own queue would. So it begins only once the borrower has said that it has a backlog. One
 * that merely keeps freezing may say nothing for long, and its callers are due their errors (P6).
 */
final class SlowBorrowers {
    /** This many calls to one object go through. Most objects get no more, and a waiter may need one. */
    private static final int FIRST_CALLS = 16;

    private static final long LOOK_NANOS = 10 * Limits.MILLI;

    /** A borrower is calm after so many ticks in a row with no backlog. It has looked at each of its objects by then. */
    private static final int CALM_TICKS = 12;

    /** It says so after this many in any case, since other work may keep it overloaded. */
    private static final int MOST_TICKS = 200;

    /** What one borrower has kept of one shard, as of a term of this node's. */
    private record Lending(int shard, int term, long borrower) {}

    private static final class Crowd {
        int calls;
        final Set<ThreadSegment> held = new LinkedHashSet<>();
    }

    private final LocalMember local;
    private final Loans loans;

    /** Those whose borrowers have yet to say that they are calm. */
    private final Map<Lending, Map<Ref, Crowd>> awaited = new LinkedHashMap<>();

    private final Set<Lending> calm = new LinkedHashSet<>();

    /** Those of the awaited whose borrowers have said that they have a backlog. */
    private final Set<Lending> overloaded = new LinkedHashSet<>();

    private boolean isLookDue;

    SlowBorrowers(LocalMember local, Loans loans) {
        this.local = local;
        this.loans = loans;
    }

    void register(Inbox inbox) {
        inbox.on(AskCalm.TAG, (from, in) -> answerOnceCalm(from, AskCalm.read(in), 0, 0, false));
        inbox.on(Calm.TAG, (from, in) -> {
            Calm answer = Calm.read(in);
            Lending answered = new Lending(answer.shard(), answer.term(), from);
            if (answer.isSo()) {
                calm.removeIf(lending -> !isCurrent(lending));
                calm.add(answered);
            } else if (awaited.containsKey(answered)) {
                overloaded.add(answered);
            }
        });
    }

    /** Whether the call, whose object that member has on loan, is to wait here. If so, its thread is woken when that ends. */
    boolean holdsBack(Route route, long borrower) {
        ThreadSegment segment = route.segment;
        if (!lags(borrower) || !isNewcomer(route, borrower) || !mayHoldAny()) {
            return false;
        }
        Lending lending = new Lending(route.shard, local.shards().term(route.shard), borrower);
        if (calm.contains(lending)) {
            return false;
        }
        Crowd crowd = awaited.computeIfAbsent(lending, this::ask).computeIfAbsent(route.ref, _ -> new Crowd());
        if (crowd.calls < FIRST_CALLS) {
            crowd.calls++;
            return false;
        }
        if (!overloaded.contains(lending)) {
            return false;
        }
        crowd.held.add(segment);
        return true;
    }

    /**
     * A thread that has a part or a private lock on the borrower may be what keeps the object there. One with a signal must get on to act on
     * it, and so must a {@code tryLock}, since only the owner ends that.
     */
    private static boolean isNewcomer(Route route, long borrower) {
        SegmentSignals signals = route.segment.signals();
        return (route.op == Op.INVOKE || route.op == Op.ENTER)
                && !Resumption.isOne(route.payload)
                && !route.segment.callChain().names(borrower)
                && !route.segment.locks().anchorMembers().contains(borrower)
                && !route.segment.isInterrupted()
                && (signals == null || !signals.isUrgent());
    }

    /** The wait counts as progress, so an eviction must end it if the borrower is lost (P6). */
    private boolean mayHoldAny() {
        return local.membership.evictsInTime();
    }

    private boolean lags(long member) {
        return local.laggingNodes().contains(member);
    }

    private Map<Ref, Crowd> ask(Lending lending) {
        local.send(lending.borrower, Lane.URGENT, new AskCalm(lending.shard, lending.term));
        lookSoon();
        return new LinkedHashMap<>();
    }

    private void lookSoon() {
        if (!isLookDue) {
            isLookDue = true;
            local.loop.schedule(LOOK_NANOS, this::look);
        }
    }

    private void look() {
        isLookDue = false;
        awaited.entrySet().removeIf(entry -> release(entry.getKey(), entry.getValue()));
        overloaded.retainAll(awaited.keySet());
        if (!awaited.isEmpty()) {
            lookSoon();
        }
    }

    /** Wakes those that need wait no longer. Returns whether that holds for all who may yet come. */
    private boolean release(Lending lending, Map<Ref, Crowd> crowds) {
        boolean isOver = !isCurrent(lending) || calm.contains(lending) || !mayHoldAny();
        crowds.entrySet().removeIf(entry -> {
            boolean isFree = isOver || loans.borrower(entry.getKey()) != lending.borrower;
            if (isFree) {
                entry.getValue().held.forEach(ThreadSegment::wake);
            }
            return isFree;
        });
        return isOver;
    }

    private boolean isCurrent(Lending lending) {
        return local.serves(lending.shard)
                && local.shards().term(lending.shard) == lending.term
                && lags(lending.borrower);
    }

    // On the borrower

    private void answerOnceCalm(long primary, AskCalm question, int ticks, int calmTicks, boolean hasHadBacklog) {
        if (calmTicks == CALM_TICKS || ticks == MOST_TICKS) {
            local.send(primary, Lane.URGENT, new Calm(question.shard(), question.term(), true));
            return;
        }
        boolean hasBacklog = local.loop.isOverloaded();
        if (hasBacklog && !hasHadBacklog) {
            local.send(primary, Lane.URGENT, new Calm(question.shard(), question.term(), false));
        }
        local.loop.schedule(
                Limits.TICK_NANOS,
                () -> answerOnceCalm(
                        primary, question, ticks + 1, hasBacklog ? 0 : calmTicks + 1, hasHadBacklog || hasBacklog));
    }
}
