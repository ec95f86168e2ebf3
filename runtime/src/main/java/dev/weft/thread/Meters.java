package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.inspect.CallTime;
import dev.weft.inspect.Histogram;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.MethodTotals;
import dev.weft.inspect.Metric;
import dev.weft.inspect.RecentCalls;
import dev.weft.inspect.Vitals;
import dev.weft.latency.CallTimes;
import dev.weft.model.Ref;
import dev.weft.timers.TimerScheduler;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts what a member does. Every call is timed; one in about {@value #SAMPLE} counts towards the hottest objects. */
final class Meters {
    private static final int SAMPLE = 32;
    private static final int HOTTEST = 10;

    private final Site site;
    private final Strands strands;
    private final Cells cells;
    private final QueueReports queueReports;
    private final Supplier<TimerScheduler> timers;
    private final CallTimes methods = new CallTimes();
    private final Histogram callTimes = new Histogram();
    private final Histogram threadTimes = new Histogram();
    private final Histogram queueTimes = new Histogram();
    private final Tally called;
    private final Tally contended;

    private long calls;
    private long lockWaits;
    private long started;
    private long ended;
    private long failed;
    private long interrupts;
    private long savesWithHolder;
    private int untilSample = 1;

    Meters(Site site, Strands strands, Cells cells, QueueReports queueReports, Supplier<TimerScheduler> timers) {
        this.site = site;
        this.strands = strands;
        this.cells = cells;
        this.queueReports = queueReports;
        this.timers = timers;
        called = new Tally(site.loop.nanoTime());
        contended = new Tally(site.loop.nanoTime());
    }

    /** The frame has begun, or has taken its own object's monitor. For its own thread, without the lock. */
    static void entered(Frame frame) {
        frame.queued(frame.strand.monitors.takeQueuedNanos());
    }

    /** An operation that the frame asked for at that time is over. For its own thread, without the lock. */
    void returned(@Nullable Frame frame, Op op, long sinceNanos) {
        if (frame != null) {
            long nanos = site.loop.nanoTime() - sinceNanos;
            switch (op) {
                case ENTER -> frame.queued(nanos);
                case WAIT -> frame.waited(nanos);
                default -> frame.calledOnward(nanos);
            }
        }
    }

    /** An operation that arrived at that time has ended here, and has released. It has a frame if it was a call. */
    void served(Strand strand, @Nullable Frame frame, long sinceNanos) {
        strand.monitors.takeQueuedNanos();
        if (frame == null) {
            return;
        }
        calls++;
        long now = site.loop.heldNanos();
        callTimes.add(now - sinceNanos);
        MethodName method = frame.method;
        if (method != null) {
            methods.add(
                    method,
                    frame.ref(),
                    strand.id,
                    sinceNanos,
                    now,
                    frame.onwardNanos,
                    frame.lockNanos(),
                    frame.waitNanos);
        }
        if (--untilSample == 0) {
            // Uneven gaps, so that a program's own rhythm does not decide which objects are seen.
            untilSample = 1 + Math.floorMod(HashCommon.murmurHash3(calls), 2 * SAMPLE - 1);
            called.add(frame.ref(), now);
        }
    }

    /** The strand joins a monitor's queue or its waiters. */
    void awaits(Strand strand) {
        strand.monitors.startClock(site.loop.heldNanos());
    }

    /** The strand found the monitor held. */
    void contends(Strand strand, Cell cell) {
        awaits(strand);
        lockWaits++;
        contended.add(cell.ref, strand.monitors.awaitingSinceNanos);
    }

    void dequeued(Strand strand) {
        long nanos = strand.monitors.stopClock(site.loop.heldNanos());
        queueTimes.add(nanos);
        queueReports.waited(strand.id, nanos);
    }

    void started() {
        started++;
    }

    void ended(Life life) {
        if (!life.ordinary) {
            ended++;
            failed += life.thrown() instanceof ThreadFailedError ? 1 : 0;
            threadTimes.add(site.loop.heldNanos() - life.startNanos);
        }
    }

    void savedWithHolder() {
        savesWithHolder++;
    }

    void interrupted() {
        interrupts++;
    }

    /** Shares the live histograms, so it must be written out before the lock is let go. */
    Vitals read() {
        long now = site.loop.nanoTime();
        Set<Ref> hottest = new LinkedHashSet<>(contended.top(HOTTEST, now));
        hottest.addAll(called.top(HOTTEST, now));
        return new Vitals(
                Arrays.stream(Metric.values()).map(this::value).toList(),
                callTimes,
                threadTimes,
                queueTimes,
                hottest.stream()
                        .map(ref -> new Vitals.Hot(
                                ref.toString(), (int) Math.ceil(SAMPLE * called.perSecond(ref, now)), (int)
                                        Math.ceil(contended.perSecond(ref, now))))
                        .toList());
    }

    /** Shares the live histograms too. */
    List<MethodTotals> methodTotals() {
        return methods.totals();
    }

    List<RecentCalls> recentCalls(int minutes, CallTime.Rank by) {
        return methods.recent(minutes, by, site.loop.nanoTime());
    }

    private long value(Metric metric) {
        Runtime jvm = Runtime.getRuntime();
        return switch (metric) {
            case CALLS -> calls;
            case LOCK_WAITS -> lockWaits;
            case THREADS_STARTED -> started;
            case THREADS_ENDED -> ended;
            case THREADS_FAILED -> failed;
            case INTERRUPTS -> interrupts;
            case THREADS_PRESENT -> strands.size();
            case OBJECTS_IN_HEAP -> cells.all().size();
            case UNRELEASED_SAVES -> savesWithHolder;
            case TIMERS_FIRED -> timers.get().fired();
            case TIMER_FAILURES -> timers.get().failed();
            case TIMER_WAKE_UPS -> timers.get().waiting();
            case LEASED -> site.membership.leased() ? 1 : 0;
            case HEAP_USED -> jvm.totalMemory() - jvm.freeMemory();
            case HEAP_LIMIT -> jvm.maxMemory();
            case OFF_HEAP -> site.hasShards() ? site.shards().offHeapBytes() : 0;
        };
    }
}
