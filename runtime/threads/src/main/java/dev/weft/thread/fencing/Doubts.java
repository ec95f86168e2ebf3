package dev.weft.thread.fencing;

import dev.weft.membership.View;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Pointers} whose next member has been evicted. The call may have taken monitors there, which the barrier frees, while the
 * frames further out know nothing of that member. So such a pointer keeps the barrier from freeing them, as the caller of a lost node does
 * ({@link LostMonitors}). But it may have outlived its call, so it kills nobody. It asks the base, which alone can tell.
 *
 * <pre>
 * holding -> locking   the base is slow to answer, or is gone too
 * holding -> released  the base does not need it, or has stopped the frames further out, or lists their thread
 * locking -> released  the same; or the base's own barrier has ended, by which time its caller has done that
 * </pre>
 *
 * One that is <em>holding</em> keeps this member's report back. One that is <em>locking</em> keeps the locks of all lost shards instead.
 */
final class Doubts {
    private static final long LONGEST_HOLD_NANOS = 2_000 * Limits.MILLI;

    /** No epoch is that late. */
    private static final long NEVER = Long.MAX_VALUE;

    private record Hold(long reportableEpoch, long sinceNanos) {}

    private final LocalMember local;
    private final Predicate<Pointer> isKept;
    private final Consumer<Pointer> forget;
    private final Runnable report;
    private final SlicedScan<Pointer> search;

    /** Oldest first, so the first has the lowest epoch. */
    private final SequencedMap<Pointer, Hold> holding = new LinkedHashMap<>();

    /** Each with the fence of its base's eviction, or {@link #NEVER}. */
    private final SequencedMap<Pointer, Long> locking = new LinkedHashMap<>();

    /** Every pointer has been compared with this view's fence. */
    private View searched;

    private long lastFence;

    /** While a search is under way, the last epoch that this member may report. Otherwise {@link #NEVER}. */
    private long reportableInSearch = NEVER;

    private boolean isReportDue;

    Doubts(LocalMember local, Predicate<Pointer> isKept, Consumer<Pointer> forget, Runnable report) {
        this.local = local;
        this.isKept = isKept;
        this.forget = forget;
        this.report = report;
        search = SlicedScan.goingFirst(local.loop, this::examine, this::searchEnded);
        searched = local.view();
        lastFence = searched.nodeFence();
    }

    void viewChanged(View view, long searchedEpoch, Collection<Pointer> pointers) {
        for (Map.Entry<Pointer, Long> lock : List.copyOf(locking.entrySet())) {
            if (lock.getValue() <= view.stableEpoch()) {
                forget.accept(lock.getKey());
            } else if (lock.getValue() == NEVER && local.isGone(lock.getKey().base)) {
                locking.put(lock.getKey(), view.fenceEpoch());
                reportSoon();
            }
        }
        lockIf(pointer -> local.isGone(pointer.base));
        boolean mayHaveLostNode = view.nodeFence() != lastFence;
        lastFence = view.nodeFence();
        if (mayHaveLostNode && !pointers.isEmpty()) {
            reportableInSearch = Math.min(reportableInSearch, searchedEpoch);
            search.clear();
            search.run(pointers);
        } else if (!search.isUnderWay()) {
            searched = view;
        }
    }

    private void examine(Pointer pointer) {
        if (!local.isGone(pointer.next)
                || !isKept.test(pointer)
                || holding.containsKey(pointer)
                || locking.containsKey(pointer)) {
            return;
        }
        if (!local.isGone(pointer.base)) {
            holding.put(pointer, new Hold(reportableInSearch, local.loop.heldNanos()));
            local.send(pointer.base, pointer.doubt());
        } else if (mayHaveGoneLater(pointer.base)) {
            lock(pointer);
        } else {
            forget.accept(pointer);
        }
    }

    /** If so, the base may have reported the next member's eviction, and its caller knows of nothing until the base's own. */
    private boolean mayHaveGoneLater(long base) {
        return searched.member(base) != null && local.view().epoch() > searched.epoch() + 1;
    }

    private void searchEnded() {
        searched = local.view();
        reportableInSearch = NEVER;
        if (!holding.isEmpty()) {
            long now = local.loop.nanoTime();
            local.loop.schedule(
                    LONGEST_HOLD_NANOS,
                    () -> lockIf(
                            pointer -> holding.containsKey(pointer) && holding.get(pointer).sinceNanos - now <= 0));
        }
        reportSoon();
    }

    private void lockIf(Predicate<Pointer> test) {
        for (Pointer pointer : holding.keySet().stream().filter(test).toList()) {
            holding.remove(pointer);
            lock(pointer);
        }
    }

    private void lock(Pointer pointer) {
        locking.put(pointer, local.isGone(pointer.base) ? local.view().fenceEpoch() : NEVER);
        reportSoon();
    }

    /** The pointer is forgotten. */
    void end(Pointer pointer) {
        if ((!holding.isEmpty() && holding.remove(pointer) != null)
                || (!locking.isEmpty() && locking.remove(pointer) != null)) {
            reportSoon();
        }
    }

    /** Thousands may end in one batch. */
    private void reportSoon() {
        if (!isReportDue) {
            isReportDue = true;
            local.loop.execute(() -> {
                isReportDue = false;
                report.run();
            });
        }
    }

    /** The last epoch that this member may report. */
    long reportableEpoch() {
        return holding.isEmpty()
                ? reportableInSearch
                : Math.min(reportableInSearch, holding.firstEntry().getValue().reportableEpoch);
    }

    /** One thread with unknown monitors keeps all that several would. Null if none is locking. */
    View.@Nullable Stuck listing() {
        return locking.isEmpty()
                ? null
                : new View.Stuck(
                        locking.firstEntry().getKey().thread(), List.of(View.Stuck.UNKNOWN, View.Stuck.YIELDS));
    }
}
