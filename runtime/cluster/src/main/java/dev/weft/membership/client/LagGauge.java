package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.loop.Proc;
import dev.weft.loop.log.LoopLog;
import dev.weft.membership.Delays;
import dev.weft.membership.Timing;
import dev.weft.placement.Lag;
import dev.weft.placement.Trips;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;

/**
 * Measures how long work would wait on this member, by how late a timer of its main loop comes and how old its queues then are. That sees
 * every cause alike: a host, a cgroup, another process, a stop signal, a collection, or too much work.
 *
 * <p>The timer runs only while the member has work or has lately stood still. An idle one wakes only to renew its lease, and looks whether that is late.
 */
final class LagGauge {
    private static final Logger LOG = LoopLog.of(LagGauge.class);

    private static final long TICK = 50 * Timing.MILLI;

    /** The kernel shares a crowded core in shorter turns than this. */
    private static final long LEAST_STALL = 35 * Timing.MILLI;

    /** One gap counts for at most these, so that no single pause makes a node slow. */
    private static final long MOST_STALLED = 350 * Timing.MILLI;

    private static final long MOST_ELAPSED = 1_000 * Timing.MILLI;

    private static final long WINDOW = 10_000 * Timing.MILLI;

    /** A stall of 200 ms makes a tick at least this late. Those are logged, as START+LENGTH in milliseconds, for bench/late-interrupts. */
    private static final long LEAST_LOGGED = 150 * Timing.MILLI;

    /** The time between two renewals. The areas are in square milliseconds. */
    private static final class Sample {
        long elapsed;
        long stalled;
        long longest;
        double unreadArea;
        double queuedArea;
        Trips commits = Trips.NONE;

        /** The quickest, if there was any. */
        Trips roundTrip = Trips.NONE;
    }

    private final Loop loop;
    private final String title;
    private final LongSupplier timeOfDayMillis;
    private final Runnable tick = this::tick;
    private final ArrayDeque<Sample> recent = new ArrayDeque<>();
    private final List<String> unlogged = new ArrayList<>();

    private LongSupplier work = () -> 0;
    private IntSupplier hotShard = () -> Lag.NO_SHARD;
    private Supplier<Trips> commits = () -> Trips.NONE;
    private Sample sample = new Sample();
    private Proc.Usage usage = new Proc.Usage(0, 0);
    private long workDone;
    private long recentNanos;
    private long lookedAt;
    private long ticksUntil;
    private long loggedAt;
    private boolean isTicking;

    // The sums of the Lag.
    private long elapsed;
    private long stalled;
    private double waitArea;
    private long ran;
    private long wanted;
    private Trips disk = Trips.NONE;
    private Trips network = Trips.NONE;

    /** @param title names the member and its machine in the log */
    LagGauge(Loop loop, String title, LongSupplier timeOfDayMillis) {
        this.title = title;
        this.loop = loop;
        this.timeOfDayMillis = timeOfDayMillis;
        lookedAt = loop.nanoTime();
        ticksUntil = lookedAt;
        loggedAt = lookedAt;
    }

    /** The member has work while that count changes. */
    void workFrom(LongSupplier count) {
        work = count;
    }

    void hotShardFrom(IntSupplier shard) {
        hotShard = shard;
    }

    void commitsFrom(Supplier<Trips> sums) {
        commits = sums;
    }

    /** A controller has answered a renewal. One that is slow or far away says nothing of this member, so only the quickest counts. */
    void answeredIn(long nanos) {
        long micros = Math.max(0, nanos) / 1_000;
        if (sample.roundTrip.count() == 0 || micros < sample.roundTrip.micros()) {
            sample.roundTrip = new Trips(1, micros);
        }
    }

    /** Called for each renewal. */
    Lag read() {
        long now = loop.nanoTime();
        long done = work.getAsLong();
        if (done != workDone || (!isTicking && now - lookedAt >= Timing.RENEW + LEAST_STALL)) {
            keepTicking(now + 2 * Timing.RENEW);
        }
        workDone = done;
        if (!isTicking) {
            passed(now);
        }
        if (!isTicking && ticksUntil - now > 0) {
            isTicking = true;
            usage = loop.usage();
            var _ = loop.takeQueuedNanos();
            loop.schedule(TICK, tick);
        }
        boolean hasWaits = sample.longest >= TICK;
        endSample();
        logStalls(now);
        return new Lag(
                elapsed / Timing.MILLI,
                stalled / Timing.MILLI,
                (long) waitArea,
                ran / Timing.MILLI,
                wanted / Timing.MILLI,
                hasWaits ? hotShard.getAsInt() : Lag.NO_SHARD,
                disk,
                network);
    }

    Delays delays() {
        double millis = Math.max(1, millis(recentNanos));
        return new Delays(
                Math.round(1e3
                        * recent.stream().mapToDouble(each -> each.unreadArea).sum()
                        / millis),
                Math.round(1e3
                        * recent.stream().mapToDouble(each -> each.queuedArea).sum()
                        / millis),
                recent.stream().mapToLong(each -> each.longest).max().orElse(0) / 1_000,
                Math.round(100
                        * millis(recent.stream().mapToLong(each -> each.stalled).sum())
                        / millis),
                meanMicros(each -> each.commits),
                meanMicros(each -> each.roundTrip));
    }

    private long meanMicros(Function<Sample, Trips> trips) {
        return recent.stream().map(trips).reduce(Trips.NONE, Trips::plus).meanMicros();
    }

    private void keepTicking(long until) {
        ticksUntil = until - ticksUntil > 0 ? until : ticksUntil;
    }

    /** Returns the time since the last look. */
    private long passed(long now) {
        long nanos = now - lookedAt;
        lookedAt = now;
        sample.elapsed += nanos;
        elapsed += Math.min(nanos, MOST_ELAPSED);
        return nanos;
    }

    private void tick() {
        long now = loop.nanoTime();
        long nanos = passed(now);
        long late = Math.max(0, nanos - TICK);
        long running = countUsage(nanos);
        if (late - running >= LEAST_STALL && running <= TICK + late / 8) {
            stoodStill(now, late, late - running + TICK / 2);
        }
        long queued = loop.takeQueuedNanos();
        // Of the calls that came while the timer was late, the first waited for all of that time and the last for none.
        double unreadArea = millis(late) * millis(nanos) / 2;
        double queuedArea = millis(queued) * millis(Math.min(nanos, MOST_ELAPSED));
        sample.unreadArea += unreadArea;
        sample.queuedArea += queuedArea;
        sample.longest = Math.max(sample.longest, Math.max(late, queued));
        waitArea += unreadArea + queuedArea;
        isTicking = ticksUntil - now > 0;
        if (isTicking) {
            loop.schedule(TICK, tick);
        }
    }

    /** Returns for how much of that time the loop has run. */
    private long countUsage(long nanos) {
        Proc.Usage before = usage;
        usage = loop.usage();
        long running = usage.runNanos() - before.runNanos();
        long waiting = usage.waitNanos() - before.waitNanos();
        if (running < 0 || waiting < 0 || running + waiting > nanos + TICK) {
            // Another carrier leads now, since the application has kept the last.
            running = nanos;
            waiting = 0;
        }
        ran += Math.min(running, MOST_ELAPSED);
        wanted += Math.min(running + waiting, MOST_ELAPSED);
        return running;
    }

    /** @param likely on average the gap began half a tick before the timer was due */
    private void stoodStill(long now, long late, long likely) {
        sample.stalled += likely;
        stalled += Math.min(likely, MOST_STALLED);
        keepTicking(now + WINDOW);
        if (late >= LEAST_LOGGED) {
            unlogged.add(timeOfDayMillis.getAsLong() - late / Timing.MILLI + "+" + late / Timing.MILLI);
        }
    }

    private void endSample() {
        sample.commits = commits.get().since(disk);
        disk = disk.plus(sample.commits);
        network = network.plus(sample.roundTrip);
        recent.add(sample);
        recentNanos += sample.elapsed;
        sample = new Sample();
        while (recentNanos - recent.getFirst().elapsed >= WINDOW) {
            recentNanos -= recent.remove().elapsed;
        }
    }

    private void logStalls(long now) {
        if (!unlogged.isEmpty() && now - loggedAt >= WINDOW / 2) {
            LOG.info("{} stood still at {}", title, String.join(" ", unlogged));
            unlogged.clear();
            loggedAt = now;
        }
    }

    private static double millis(long nanos) {
        return nanos / 1e6;
    }
}
