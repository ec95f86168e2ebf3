package dev.weft.thread.metrics;

import dev.weft.ThreadFailedError;
import dev.weft.inspect.CallTime;
import dev.weft.inspect.Histogram;
import dev.weft.inspect.HotObject;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.MethodTotals;
import dev.weft.inspect.Metric;
import dev.weft.inspect.RecentCalls;
import dev.weft.inspect.Vitals;
import dev.weft.latency.CallTimes;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.placement.Lag;
import dev.weft.store.Store;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Tail;
import dev.weft.thread.records.RecordCounts;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.timers.TimerScheduler;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts what a member does. Every call is timed; one in about {@value #SAMPLE} counts towards the hottest objects. */
public final class Meters {
    private static final int SAMPLE = 32;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final RecordCounts records;
    private final Supplier<TimerScheduler> timers;
    private final ToLongFunction<Metric> submissions;
    private final CallTimes methods = new CallTimes();
    private final Histogram callTimes = new Histogram();
    private final Histogram threadTimes = new Histogram();
    private final Histogram queueTimes = new Histogram();
    private final HeavyHitters called;
    private final HeavyHitters contended;

    private long calls;
    private long lockWaits;
    private long started;
    private long ended;
    private long failed;
    private long interrupts;
    private long savesWithHolder;
    private long committed;
    private long undone;
    private long repeats;
    private int untilSample = 1;

    public Meters(
            LocalMember local,
            ThreadSegments segments,
            ResidentObjects residents,
            RecordCounts records,
            Supplier<TimerScheduler> timers,
            ToLongFunction<Metric> submissions) {
        this.local = local;
        this.segments = segments;
        this.residents = residents;
        this.records = records;
        this.timers = timers;
        this.submissions = submissions;
        called = new HeavyHitters(local.loop.nanoTime());
        contended = new HeavyHitters(local.loop.nanoTime());
        if (local.hasShards()) {
            local.membership.hotShardFrom(this::hotShard);
        }
    }

    /** The frame has begun, or has taken its own object's monitor. For its own thread, without the lock. */
    public static void entered(Frame frame) {
        frame.queued(frame.segment.takeQueuedNanos());
    }

    /** An operation that the frame asked for at that time is over. For its own thread, without the lock. */
    public void returned(@Nullable Frame frame, Op op, long sinceNanos) {
        if (frame != null) {
            took(frame, op, local.loop.nanoTime() - sinceNanos);
        }
    }

    /** The same for one that has taken that long. */
    public static void took(Frame frame, Op op, long nanos) {
        if (op == Op.ENTER) {
            frame.queued(nanos);
        } else if (op == Op.WAIT) {
            frame.waited(nanos);
        } else {
            frame.calledOnward(nanos);
        }
    }

    /** An operation that arrived at that time has ended here, and has released. It has a frame if it was a call. */
    public void served(ThreadSegment segment, @Nullable Frame frame, long sinceNanos) {
        segment.takeQueuedNanos();
        if (frame == null) {
            return;
        }
        long now = local.loop.heldNanos();
        count(frame.ref(), sinceNanos, now);
        MethodName method = frame.method();
        if (method != null && !frame.hasLeft()) {
            methods.add(
                    method,
                    frame.ref(),
                    segment.id,
                    sinceNanos,
                    now,
                    frame.onwardNanos(),
                    frame.lockNanos(),
                    frame.waitNanos());
        }
    }

    /** The same for a call that has waited for nothing. It has no method if its frame has left, and is timed when that is {@link #finished}. */
    public void served(ThreadId thread, Ref object, @Nullable MethodName method, long sinceNanos) {
        long now = local.loop.heldNanos();
        count(object, sinceNanos, now);
        if (method != null) {
            methods.add(method, object, thread, sinceNanos, now, 0, 0, 0);
        }
    }

    private void count(Ref object, long sinceNanos, long now) {
        calls++;
        callTimes.add(now - sinceNanos);
        if (--untilSample == 0) {
            // Uneven gaps, so that a program's own rhythm does not decide which objects are seen.
            untilSample = 1 + Math.floorMod(HashCommon.murmurHash3(calls), 2 * SAMPLE - 1);
            called.add(object, now);
        }
    }

    /** A frame that had left its object has ended here. Its call was away for that long. */
    public void finished(
            ThreadId thread, MethodName method, Tail tail, long sinceNanos, long endNanos, long awayNanos) {
        methods.add(
                method,
                tail.object(),
                thread,
                sinceNanos,
                endNanos,
                tail.onwardNanos() + awayNanos,
                tail.lockNanos(),
                tail.waitNanos());
    }

    /** The segment joins a monitor's queue or its waiters. */
    public void awaits(ThreadSegment segment) {
        segment.startWaitClock(local.loop.heldNanos());
    }

    /** The segment found the monitor held. */
    public void contends(ThreadSegment segment, ResidentObject resident) {
        awaits(segment);
        lockWaits++;
        contended.add(resident.ref, segment.awaitingSinceNanos());
    }

    public void dequeued(ThreadSegment segment) {
        long nanos = segment.stopWaitClock(local.loop.heldNanos());
        queueTimes.add(nanos);
    }

    public void started() {
        started++;
    }

    public void ended(Lifetime lifetime) {
        if (!lifetime.ordinary) {
            ended++;
            failed += lifetime.thrown() instanceof ThreadFailedError ? 1 : 0;
            threadTimes.add(local.loop.heldNanos() - lifetime.startNanos);
        }
    }

    public void savedWithHolder() {
        savesWithHolder++;
    }

    public void transactionEnded(boolean commits, boolean runsAgain) {
        if (commits) {
            committed++;
        } else if (runsAgain) {
            repeats++;
        } else {
            undone++;
        }
    }

    public void interrupted() {
        interrupts++;
    }

    /** Shares the live histograms, so it must be written out before the lock is let go. */
    public Vitals read() {
        return new Vitals(Arrays.stream(Metric.values()).map(this::value).toList(), callTimes, threadTimes, queueTimes);
    }

    /** Every object whose rates can be estimated, in no order. They are at most about two thousand. */
    public Stream<HotObject> hotObjects() {
        long now = local.loop.nanoTime();
        Set<Ref> objects = new LinkedHashSet<>(contended.frequent(now));
        objects.addAll(called.frequent(now));
        return objects.stream().map(ref -> {
            int callRate = (int) Math.ceil(SAMPLE * called.perSecond(ref, now));
            return new HotObject(ref.toString(), callRate, (int) Math.ceil(contended.perSecond(ref, now)));
        });
    }

    private int hotShard() {
        long now = local.loop.nanoTime();
        return called.frequent(now).stream()
                .max(Comparator.comparingDouble(ref -> called.perSecond(ref, now)))
                .map(ref -> ref.shard(local.view().shards().count()))
                .orElse(Lag.NO_SHARD);
    }

    public List<MethodTotals> methodTotals() {
        return methods.totals();
    }

    public List<RecentCalls> recentCalls(int minutes, CallTime.Rank by) {
        return methods.recent(minutes, by, local.loop.nanoTime());
    }

    private long value(Metric metric) {
        Runtime jvm = Runtime.getRuntime();
        return switch (metric) {
            case CALLS -> calls;
            case TRANSACTIONS_COMMITTED -> committed;
            case TRANSACTIONS_UNDONE -> undone;
            case TRANSACTION_REPEATS -> repeats;
            case LOCK_WAITS -> lockWaits;
            case THREADS_STARTED -> started;
            case THREADS_ENDED -> ended;
            case THREADS_FAILED -> failed;
            case INTERRUPTS -> interrupts;
            case THREADS_PRESENT -> segments.size();
            case OBJECTS_IN_HEAP -> residents.count();
            case UNRELEASED_SAVES -> savesWithHolder;
            case SUBMISSIONS, SUBMISSIONS_UNREADABLE, SUBMISSIONS_ENDED, SUBMISSION_FAILURES ->
                submissions.applyAsLong(metric);
            case TIMERS_FIRED -> timers.get().fired();
            case TIMER_FAILURES -> timers.get().failed();
            case TIMER_WAKE_UPS -> timers.get().waiting();
            case MESSAGES_SENT -> local.links.messagesSent();
            case SAVE_WAITS -> records.saveWaits();
            case RECORD_BYTES -> records.ownBytes();
            case GUEST_BYTES -> records.guestBytes();
            case CARRIED_BYTES -> records.carriedBytes();
            case KEEP_REQUESTS -> records.keepRequests();
            case UNREAD -> local.membership.delays().unreadMicros();
            case QUEUED -> local.membership.delays().queuedMicros();
            case LONGEST_DELAY -> local.membership.delays().longestMicros();
            case STALLED -> local.membership.delays().stalledPercent();
            case COMMIT -> local.membership.delays().commitMicros();
            case ROUND_TRIP -> local.membership.delays().roundTripMicros();
            case LEASED -> local.membership.leased() ? 1 : 0;
            case HEAP_USED -> jvm.totalMemory() - jvm.freeMemory();
            case HEAP_LIMIT -> jvm.maxMemory();
            case MEMORY_USED ->
                local.hasShards() ? local.shards().room().budget().percentUsed() : 0;
            case COLD_STATES -> cold().values();
            case COLD_BYTES -> cold().fileBytes();
            case COLD_READS -> cold().reads();
            case COLD_BLOCKING_READS -> cold().blockingReads();
            case COLD_DAMAGED_FILES -> cold().damagedFiles();
            case OFF_HEAP -> local.hasShards() ? local.shards().offHeapBytes() : 0;
        };
    }

    private Store.ColdUse cold() {
        return local.hasShards() ? local.shards().coldUse() : Store.ColdUse.NONE;
    }
}
