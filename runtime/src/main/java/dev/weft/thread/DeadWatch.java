package dev.weft.thread;

import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the threads that {@link Fence} has declared dead until they are fenced, and reports to the barrier.
 *
 * <p>The member reports an epoch once each thread that died here before it or of it has stopped here, or is listed as
 * stuck. The caller of an evicted member also waits for the frames further out. None of that waits for a later death, or for
 * longer than {@link #LONGEST_STUCK_NANOS}. So a member whose loop runs well enough to keep its lease also reports.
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

    private static final long LONGEST_STUCK_NANOS = 2_000 * Limits.MILLI;

    private static final int LOGGED_THREADS = 5;

    private final Site site;
    private final Strands strands;
    private final Rollbacks rollbacks;
    private final Origin origin;
    private final Loans loans;
    private final Casualties casualties;

    /** The dead that are not yet fenced are in one of these. Only a message or a view can move on those that rest. */
    private final Set<Strand> watched = new LinkedHashSet<>();

    private final Set<Strand> resting = new LinkedHashSet<>();

    /** The dead that hold the report back, and those that it lists, as of their last review. */
    private final Set<Strand> unwinding = new HashSet<>();

    private final Map<Strand, View.Stuck> stuck = new LinkedHashMap<>();

    /** Shards that are reported like those with unclaimed loans, so that nobody opens them, until the thread is fenced. */
    private final Map<Strand, List<Long>> closedShards = new HashMap<>();

    private final Slices<Strand> pass;

    private final LongOpenHashSet stuckMonitors = new LongOpenHashSet();
    private final Set<ThreadId> stuckThreads = new HashSet<>();
    private List<View.Stuck> stuckInView = List.of();
    private long stableEpoch;
    private Loop.@Nullable Timer timer;
    private boolean checkIsNear;
    private long lastCheckNanos;
    private long passStartNanos;
    private boolean anyRuns;
    private boolean anyUnwinds;
    private boolean anyNewlyStuck;
    private boolean attention;

    DeadWatch(Site site, Strands strands, Rollbacks rollbacks, Origin origin, Loans loans, Casualties casualties) {
        this.site = site;
        this.strands = strands;
        this.rollbacks = rollbacks;
        this.origin = origin;
        this.loans = loans;
        this.casualties = casualties;
        pass = new Slices<>(site.loop, this::review, this::passEnded);
    }

    /** Makes a thread that has just died notice it. */
    void add(Strand strand, Death death) {
        kick(strand, death);
        setAttention(true);
        if (mayRunInside(strand) || death.echo.awaitsOuterFrames()) {
            unwinding.add(strand);
        }
        reviewSoon(strand);
    }

    /** Wakes a thread that sleeps or blocks in application code. Only an interrupt can. */
    private static void kick(Strand strand, Death death) {
        if (strand.thread != null
                && !strand.isBlocked()
                && (strand.isStarted() || strand.isInside())
                && !ClassInits.isRunning(strand.thread)) {
            death.kicked = true;
            strand.raise();
        }
    }

    /** A caller that is outside all objects and monitors has only the runtime's frames to leave. A client has mostly such. */
    private static boolean mayRunInside(Strand strand) {
        return strand.isInside()
                && (strand.life == null
                        || strand.frame != null
                        || strand.filling != null
                        || strand.anchors.length > 0
                        || (strand.outcall != null && strand.outcall.enters)
                        || strand.footprint.size() > 1
                        || !strand.footprint.monitors().isEmpty());
    }

    void keepClosed(Strand strand, int shard) {
        closedShards.computeIfAbsent(strand, _ -> new ArrayList<>()).add((long) shard);
    }

    void reviewSoon(Strand strand) {
        resting.remove(strand);
        watched.add(strand);
        if (pass.isUnderWay()) {
            pass.add(strand);
        }
        checkSoon();
    }

    void viewChanged(View view, boolean anyGone) {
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
        if (anyGone || stuckChanged || view.stableEpoch() != stableEpoch) {
            List.copyOf(resting).forEach(this::reviewSoon);
        }
        stableEpoch = view.stableEpoch();
    }

    boolean isStuckIn(Ref ref) {
        return !stuckMonitors.isEmpty() && stuckMonitors.contains(site.monitorNames.of(ref));
    }

    boolean isListedAsStuck(ThreadId thread) {
        return stuckThreads.contains(thread);
    }

    private void checkSoon() {
        if (!checkIsNear) {
            scheduleCheck(CHECK_NANOS);
        }
    }

    private void scheduleCheck(long nanos) {
        if (timer != null) {
            timer.cancel();
        }
        checkIsNear = nanos <= CHECK_NANOS;
        timer = site.loop.schedule(Math.max(nanos, pauseNanos()), this::check);
    }

    private long pauseNanos() {
        return Math.min(
                Math.max(watched.size() * PAUSE_NANOS_PER_DEAD, lastCheckNanos * PAUSE_PER_CHECK), Limits.TICK_NANOS);
    }

    private void check() {
        checkIsNear = false;
        if (!pass.isUnderWay()) {
            passStartNanos = site.loop.nanoTime();
            anyRuns = false;
            anyUnwinds = false;
            pass.run(watched);
        }
    }

    private void passEnded() {
        rollbacks.wipeStains();
        setAttention(anyRuns && !watched.isEmpty());
        lastCheckNanos = watched.isEmpty() ? 0 : site.loop.nanoTime() - passStartNanos;
        if (anyNewlyStuck) {
            anyNewlyStuck = false;
            LOG.warn(
                    "{} dead threads have not stopped, and keep their locks until they have, such as {}",
                    stuck.size(),
                    stuck.keySet().stream()
                            .limit(LOGGED_THREADS)
                            .map(of -> of.id)
                            .toList());
        }
        report();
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
        long age = site.loop.nanoTime() - death.atNanos;
        boolean inside = strand.isInside();
        boolean runs = inside || (strand.life != null && strand.life.runsOn());
        if (strand.life != null && (!runs || age > Limits.GRACE_NANOS)) {
            origin.failed(strand);
        }
        if (runs && age > Limits.GRACE_NANOS) {
            kick(strand, death);
        }
        anyRuns |= runs;
        if (!mayRunInside(strand)) {
            death.echo.stoppedHere();
            stuck.remove(strand);
            if (!death.echo.awaitsOuterFrames() || age > LONGEST_STUCK_NANOS || site.expelled() != null) {
                unwinding.remove(strand);
            }
        } else if (age > stuckNanos(strand) && unwinding.remove(strand)) {
            stuck.put(strand, new View.Stuck(strand.id, death.monitors));
            anyNewlyStuck = true;
        }
        if (stuck.containsKey(strand)) {
            death.echo.stoppedHere();
        } else if (inside) {
            anyUnwinds = true;
        } else {
            stopped(strand, death, runs);
        }
    }

    /** A started thread that {@code runs} on outside all shared calls stays watched, so that its polls can end it. */
    private void stopped(Strand strand, Death death, boolean runs) {
        rollbacks.stopped(strand);
        boolean holdsAnything = rollbacks.awaitsFence(strand) || closedShards.containsKey(strand);
        boolean fenced = site.expelled() != null || death.echo.advance(holdsAnything);
        if (fenced) {
            strands.remove(strand);
            closedShards.remove(strand);
            rollbacks.fenced(strand);
        }
        if (!runs && !unwinding.contains(strand)) {
            watched.remove(strand);
            if (!fenced) {
                resting.add(strand);
            }
        }
    }

    /** The membership sends a report only if it says something new. */
    void report() {
        if (site.expelled() != null) {
            return;
        }
        long epoch = casualties.searchedEpoch();
        for (Strand strand : unwinding) {
            epoch = Math.min(epoch, Objects.requireNonNull(strand.death).afterEpoch);
        }
        Set<Long> shards = new TreeSet<>(loans.unclaimed());
        closedShards.values().forEach(shards::addAll);
        List<View.Stuck> listed = new ArrayList<>(stuck.values());
        if (!shards.isEmpty()) {
            listed.add(View.Stuck.loans(site.self, List.copyOf(shards)));
        }
        site.membership.report(epoch, listed);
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
