package dev.weft.thread;

import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.Stopped;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the threads that {@link Fence} has declared dead until they are fenced, and reports to the barrier.
 *
 * <p>A member reports an epoch only when each of its listed threads has stopped here, and on every unevicted member that
 * it told. A death that no view shows waits for the next barrier. Otherwise calls that fail because a shard is not served
 * would keep starting the very barrier afresh that the shard waits for.
 */
final class DeadWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DeadWatch.class);
    private static final long CHECK_NANOS = 2 * Limits.MILLI;
    private static final long WAITING_CHECK_NANOS = 50 * Limits.MILLI;

    /** A check polls the threads that still unwind. The pause after it grows with them, or they would get no time to. */
    private static final long PAUSE_NANOS_PER_DEAD = 4_000;

    /** Cold code on a busy core is slower than that, so the pause is also this many times as long as the last check. */
    private static final int PAUSE_PER_CHECK = 12;

    /** Threads that die together unwind in turn, so each takes longer to count as stuck. */
    private static final long STUCK_NANOS_PER_DEAD = Limits.MILLI / 2;

    private static final long LONGEST_STUCK_NANOS = 3_000 * Limits.MILLI;

    /** A member that has owed a report for 2 s says twice a second whom it waits for. It names the first few. */
    private static final long AWAITED_AFTER_NANOS = 2_000 * Limits.MILLI;

    private static final long AWAITED_EVERY_NANOS = 500 * Limits.MILLI;
    private static final int MOST_AWAITED = 8;

    private static final int LOGGED_THREADS = 5;

    private final Site site;
    private final Casualties casualties;

    /** The dead that are not yet fenced are in one of these. Only a message or a view can move on those that rest. */
    private final Set<Strand> watched = new LinkedHashSet<>();

    private final Set<Strand> resting = new LinkedHashSet<>();

    /** Those that keep this member from reporting, and those that it will report as stuck, as of their last review. */
    private final Set<Strand> unaccounted = new LinkedHashSet<>();

    private final Map<Strand, View.Stuck> stuck = new LinkedHashMap<>();

    /** Reviews the watched. A thread whose state changes meanwhile joins it, so at its end no review is out of date. */
    private final Slices<Strand> pass;

    private final LongOpenHashSet stuckMonitors = new LongOpenHashSet();
    private final Set<ThreadId> stuckThreads = new HashSet<>();
    private List<View.Stuck> stuckInView = List.of();
    private long reportedEpoch = -1;
    private List<View.Stuck> reportedStuck = List.of();
    private Loop.@Nullable Timer timer;
    private boolean checkIsNear;
    private long lastCheckNanos;
    private long passStartNanos;
    private boolean owing;
    private long tellAwaitedNanos;
    private boolean anyRuns;
    private boolean anyUnwinds;
    private boolean attention;

    DeadWatch(Site site, Casualties casualties) {
        this.site = site;
        this.casualties = casualties;
        pass = new Slices<>(site, this::review, this::passEnded);
    }

    /** Makes a thread that has just died notice it. */
    void alert(Strand strand, Death death) {
        kick(strand, death);
        setAttention(true);
    }

    /** Wakes a thread that sleeps or blocks in application code. Only an interrupt can. */
    private static void kick(Strand strand, Death death) {
        if (strand.thread != null && !strand.isBlocked() && (strand.isStarted() || strand.isInside())) {
            death.kicked = true;
            strand.raise();
        }
    }

    /** Asks for a condemnation, unless a view shows the death already. */
    void request(Strand strand, Death death) {
        if (death.epoch == 0 && !death.requested && site.expelled() == null) {
            death.requested = true;
            site.membership.condemn(strand.id, death.reason);
        }
    }

    /** {@code moved} says that the fence has, or that a member has gone. */
    void viewChanged(View view, boolean moved) {
        boolean stuckChanged = !view.stuck().equals(stuckInView);
        if (stuckChanged) {
            stuckInView = view.stuck();
            stuckMonitors.clear();
            stuckThreads.clear();
            for (View.Stuck listed : stuckInView) {
                stuckMonitors.addAll(listed.monitors());
                stuckThreads.add(listed.thread());
            }
        }
        if (moved || stuckChanged) {
            watched.addAll(resting);
            if (pass.isUnderWay()) {
                pass.run(resting);
            }
            resting.clear();
            if (pauseNanos() < CHECK_NANOS) {
                check();
            } else {
                checkSoon();
            }
        }
    }

    boolean isStuckIn(Ref ref) {
        return !stuckMonitors.isEmpty() && stuckMonitors.contains(site.runtime.monitorNames.of(ref));
    }

    void checkSoon() {
        if (!checkIsNear) {
            scheduleCheck(CHECK_NANOS);
        }
    }

    private void scheduleCheck(long nanos) {
        if (timer != null) {
            timer.cancel();
        }
        checkIsNear = nanos <= CHECK_NANOS;
        timer = site.loop.schedule(Math.max(nanos, pauseNanos()), () -> {
            checkIsNear = false;
            check();
        });
    }

    private long pauseNanos() {
        long measured = watched.isEmpty() ? 0 : lastCheckNanos * PAUSE_PER_CHECK;
        return Math.min(Math.max(watched.size() * PAUSE_NANOS_PER_DEAD, measured), Limits.TICK_NANOS);
    }

    private void check() {
        if (!pass.isUnderWay()) {
            passStartNanos = site.loop.nanoTime();
            anyRuns = false;
            anyUnwinds = false;
            pass.run(watched);
        }
    }

    private void passEnded() {
        site.rollbacks.wipeStains();
        setAttention(anyRuns && !watched.isEmpty());
        lastCheckNanos = site.loop.nanoTime() - passStartNanos;
        if (unaccounted.isEmpty() && casualties.areAllFound() && site.expelled() == null) {
            report(site.view().fenceEpoch());
        }
        if (!watched.isEmpty() && !checkIsNear) {
            scheduleCheck(anyUnwinds ? CHECK_NANOS : WAITING_CHECK_NANOS);
        }
    }

    /** One that is blocked in the runtime only awaits its turn. It is listed in the end, so that the barrier can end. */
    private long stuckNanos(Strand strand) {
        long nanos = Limits.STUCK_NANOS + (watched.size() + resting.size()) * STUCK_NANOS_PER_DEAD;
        return strand.isBlocked() ? LONGEST_STUCK_NANOS : Math.min(nanos, LONGEST_STUCK_NANOS);
    }

    private void review(Strand strand) {
        if (!watched.contains(strand)) {
            return; // it joined the pass twice
        }
        Death death = Objects.requireNonNull(strand.death);
        long now = site.loop.nanoTime();
        View view = site.view();
        boolean inside = strand.isInside();
        boolean overdue = now - death.atNanos > stuckNanos(strand);
        boolean graceOver = now - death.atNanos > Limits.GRACE_NANOS;
        boolean runs = inside || (strand.life != null && strand.life.runsOn());
        if (strand.life != null && (!runs || graceOver)) {
            site.origin.failed(strand);
        }
        if (runs && graceOver) {
            kick(strand, death);
        }
        anyRuns |= runs;
        anyUnwinds |= inside && !overdue;
        if (!inside) {
            stopped(strand, death);
        } else if (overdue) {
            for (; death.toldStuck < death.askers.size(); death.toldStuck++) {
                site.send(death.askers.getLong(death.toldStuck), new Stopped(strand.id, true));
            }
        }
        if (death.prunedAt != view.epoch()) {
            death.prunedAt = view.epoch();
            death.unconfirmed.removeIf((long member) -> site.isGone(member));
            death.stuckAt.removeIf((long member) -> site.isGone(member));
        }
        if (view.stableEpoch() >= death.after) {
            request(strand, death);
        }
        boolean counts = death.epoch != 0 || death.holdsUpBarrier || site.expelled() != null;
        boolean accounted = death.epoch != 0 && death.unconfirmed.isEmpty() && (!inside || overdue);
        if (counts && !accounted) {
            unaccounted.add(strand);
        } else {
            unaccounted.remove(strand);
        }
        if (inside || !death.stuckAt.isEmpty()) {
            if (accounted) {
                stuck.put(strand, new View.Stuck(strand.id, death.monitors));
            }
            return;
        }
        stuck.remove(strand);
        if (site.expelled() != null || (accounted && isFenced(strand, death, view))) {
            site.strands.remove(strand.id, strand);
            site.rollbacks.fenced(strand);
            if (!runs) {
                watched.remove(strand);
            }
        } else if (!runs) {
            watched.remove(strand);
            resting.add(strand);
        }
    }

    void watch(Strand strand) {
        resting.remove(strand);
        watched.add(strand);
        if (pass.isUnderWay()) {
            pass.add(strand);
        }
        checkSoon();
    }

    private boolean isFenced(Strand strand, Death death, View view) {
        return view.stableEpoch() >= death.epoch && !stuckThreads.contains(strand.id);
    }

    private void report(long epoch) {
        List<View.Stuck> list = List.copyOf(stuck.values());
        if (epoch != reportedEpoch || !list.equals(reportedStuck)) {
            if (!new HashSet<>(reportedStuck).containsAll(list)) {
                LOG.warn(
                        "{} dead threads are stuck in library code, and keep their locks until they are out, such as {}",
                        list.size(),
                        list.stream()
                                .limit(LOGGED_THREADS)
                                .map(View.Stuck::thread)
                                .toList());
            }
            reportedEpoch = epoch;
            reportedStuck = list;
            repeatReport();
        }
    }

    /** Says whom the report waits for, so that the barrier blames them and not this member. */
    void tick() {
        long now = site.loop.nanoTime();
        if (!owing) {
            tellAwaitedNanos = now + AWAITED_AFTER_NANOS;
        }
        owing = reportedEpoch != site.view().fenceEpoch();
        if (owing && now - tellAwaitedNanos >= 0) {
            tellAwaitedNanos = now + AWAITED_EVERY_NANOS;
            List<Long> awaited = unaccounted.stream()
                    .flatMap(strand -> Objects.requireNonNull(strand.death).unconfirmed.stream())
                    .limit(Slices.SIZE)
                    .distinct()
                    .limit(MOST_AWAITED)
                    .toList();
            if (!awaited.isEmpty()) {
                site.membership.awaits(awaited);
            }
        }
    }

    /** Repeats the last report, with the loans that are unclaimed now. Those grow only with a new fence. */
    void repeatReport() {
        List<Long> shards = site.loans.unclaimed();
        List<View.Stuck> all = new ArrayList<>(reportedStuck);
        if (!shards.isEmpty()) {
            all.add(View.Stuck.loans(site.self, shards));
        }
        site.membership.report(reportedEpoch, all);
    }

    private void stopped(Strand strand, Death death) {
        death.askers.forEach((long asker) -> site.send(asker, new Stopped(strand.id, false)));
        death.askers.clear();
        death.toldStuck = 0;
        site.rollbacks.stopped(strand);
    }

    private void setAttention(boolean wanted) {
        if (wanted && !attention) {
            Attention.raise();
        } else if (attention && !wanted) {
            Attention.lower();
        }
        attention = wanted;
    }
}
