package dev.weft.timers;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.Backoff;
import dev.weft.spi.TimerTable.WakeUp;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Goes to each object when one of its wake-ups is due, for the shards that this node serves. All that it knows is also in
 * the shards, so the next primary starts again from their keys. Everything runs under the loop lock.
 *
 * <pre>
 * watching -> queued   its thread has ended, or it has lapsed: its time has come first
 * queued   -> firing   it is due, {@link FiringRoom} lets it in, and a {@link Firing} runs on a thread of its own
 * queued   -> behind   it is due, and its object is firing
 * behind   -> firing   the firing ahead of it has ended
 * firing   -> behind   more of the object's timers are due
 * firing   -> queued   the thread failed, so it is tried again after a delay
 * firing   -> gone     the wake-up is used up, and its key is deleted
 * any      -> gone     the shard's service here has ended
 * </pre>
 */
public final class TimerScheduler {
    private static final Logger LOG = LoopLog.of(TimerScheduler.class);

    /** A shard's keys are listed in parts, so that the interrupts and errors of a failover do not wait for that. */
    private static final int LISTING_PARTS = 128;

    private static final long LISTING_GAP_NANOS = 2_000_000;

    /** A backlog, as after a restart, is let in at this many firings a round, so that calls keep their share. */
    private static final int STARTS_PER_ROUND = 64;

    private static final long ROUND_MILLIS = 10;

    /**
     * Past this many firings, an overloaded node starts one in a round. Only the heap limits them, since all that have begun may
     * be waiting for a timer that has not.
     */
    private static final int MANY_FIRINGS = 4_096;

    private static final long COLLECTION_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int LAPSES_PER_ROUND = 1_024;

    private static final int MOST_IN_A_FIRING = 1_024;

    /** The wall clock may jump, so no sleep is longer. */
    private static final long LONGEST_SLEEP_MILLIS = 1_000;

    private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(200), Duration.ofMinutes(1));

    /** One stretch of this node's service of a shard. */
    private static final class Service {
        final int shard;

        Service(int shard) {
            this.shard = shard;
        }
    }

    /** One wake-up. It keeps only the stored form, since a node may have very many. */
    private static final class Pending {
        final Service service;
        final Ref key;
        final long number;
        long dueMillis;

        /** How many firings in a row have come to nothing. */
        int failures;

        boolean lapsed;

        /** While it is watching: what ends that. */
        @Nullable
        Runnable unwatch;

        Pending(Service service, Ref key, long number, long dueMillis) {
            this.number = number;
            this.service = service;
            this.key = key;
            this.dueMillis = dueMillis;
        }

        /** As its object is told of it. */
        WakeUp wakeUp() {
            WakeUp stored = WakeUpKey.of(key).wakeUp();
            return lapsed ? stored.lapsed() : stored;
        }
    }

    private final Loop loop;
    private final LongSupplier clockMillis;
    private final TimerHost host;
    private final FiringRoom room;
    private final Map<Integer, Service> services = new HashMap<>();
    private final NavigableSet<Pending> watching =
            new TreeSet<>(Comparator.<Pending>comparingLong(it -> it.dueMillis).thenComparingLong(it -> it.number));
    private final Queue<Pending> queued = new PriorityQueue<>(Comparator.comparingLong(it -> it.dueMillis));

    /** The objects that are firing, each with the wake-ups that are behind. */
    private final Map<Ref, Queue<Pending>> firing = new HashMap<>();

    private Loop.@Nullable Timer nextRound;
    private long nextRoundNanos;
    private int startsLeft = STARTS_PER_ROUND;

    /** When a firing last began, or a collection was last asked for. */
    private long movedNanos;

    private long added;
    private long fired;
    private long failed;

    public TimerScheduler(Loop loop, LongSupplier clockMillis, TimerHost host) {
        this.loop = loop;
        this.clockMillis = clockMillis;
        this.host = host;
        this.room = new FiringRoom(host);
    }

    /** Service of the shard starts here. One that has never had a wake-up costs nothing more. */
    public void serving(int shard, boolean mayHaveWakeUps) {
        if (services.remove(shard) != null) {
            forgetUnserved();
        }
        if (mayHaveWakeUps) {
            Service service = new Service(shard);
            services.put(shard, service);
            listSoon(service, 0);
        }
    }

    /** A wake-up that is added meanwhile may be found twice. Its second firing finds nothing due. */
    private void listSoon(Service service, int part) {
        loop.schedule(LISTING_GAP_NANOS, () -> {
            if (!isServed(service) || !host.serves(service.shard)) {
                return;
            }
            host.keys(service.shard, part, LISTING_PARTS).stream()
                    .filter(key -> !key.equals(WakeUpKey.FLAG))
                    .forEach(key -> add(service.shard, key));
            if (part + 1 < LISTING_PARTS) {
                listSoon(service, part + 1);
            } else {
                LOG.debug("found the wake-ups of shard {}; this node has {}", service.shard, waiting());
            }
        });
    }

    /** A shard that is served here has a new wake-up. */
    public void add(int shard, Ref key) {
        WakeUpKey parsed = WakeUpKey.of(key);
        Service service = services.computeIfAbsent(shard, Service::new);
        Pending pending = new Pending(service, key, ++added, parsed.wakeUp().dueMillis());
        String awaited = parsed.wakeUp().thread();
        if (awaited.isEmpty()) {
            queue(pending);
        } else {
            watching.add(pending);
            pending.unwatch = ThreadId.isId(awaited)
                    ? host.onEnd(ThreadId.parse(awaited), () -> ended(pending))
                    : host.onSubmissionEnd(awaited, () -> ended(pending));
            roundWithin(LONGEST_SLEEP_MILLIS);
        }
    }

    private void ended(Pending pending) {
        if (watching.remove(pending)) {
            pending.dueMillis = clockMillis.getAsLong();
            queue(pending);
        }
    }

    private void queue(Pending pending) {
        queued.add(pending);
        long untilDue = pending.dueMillis - clockMillis.getAsLong();
        roundWithin(Math.clamp(untilDue, 0, LONGEST_SLEEP_MILLIS));
    }

    /** A round that has used its starts is over only after {@link #ROUND_MILLIS}. */
    private void roundWithin(long millis) {
        long nanos = TimeUnit.MILLISECONDS.toNanos(startsLeft == 0 ? Math.max(millis, ROUND_MILLIS) : millis);
        long atNanos = loop.nanoTime() + nanos;
        if (nextRound == null || atNanos - nextRoundNanos < 0) {
            if (nextRound != null) {
                nextRound.cancel();
            }
            nextRoundNanos = atNanos;
            nextRound = loop.schedule(nanos, this::round);
        }
    }

    private void round() {
        nextRound = null;
        boolean isBehind = firing.size() >= MANY_FIRINGS && loop.isOverloaded();
        startsLeft = host.isRestoring() ? 0 : isBehind ? 1 : STARTS_PER_ROUND;
        if (services.values().removeIf(service -> !host.serves(service.shard))) {
            forgetUnserved();
        }
        long now = clockMillis.getAsLong();
        for (int i = 0; i < LAPSES_PER_ROUND && nextLapseMillis() <= now; i++) {
            lapse(watching.removeFirst());
        }
        while (startsLeft > 0 && nextDueMillis() <= now) {
            if (!begin(queued.element())) {
                awaitRoom();
                break;
            }
        }
        if (!queued.isEmpty() || !watching.isEmpty()) {
            roundWithin(Math.clamp(Math.min(nextDueMillis(), nextLapseMillis()) - now, 1, LONGEST_SLEEP_MILLIS));
        }
    }

    /** Its object keeps another if it still awaits the thread. */
    private void lapse(Pending pending) {
        Objects.requireNonNull(pending.unwatch).run();
        pending.lapsed = true;
        queued.add(pending);
    }

    private long nextLapseMillis() {
        return watching.isEmpty() ? Long.MAX_VALUE : watching.first().dueMillis;
    }

    private boolean isServed(Pending pending) {
        return isServed(pending.service);
    }

    private boolean isServed(Service service) {
        return service.equals(services.get(service.shard));
    }

    private void forgetUnserved() {
        queued.removeIf(pending -> !isServed(pending));
        for (Pending pending : List.copyOf(watching)) {
            if (!isServed(pending)) {
                watching.remove(pending);
                Objects.requireNonNull(pending.unwatch).run();
            }
        }
    }

    /** Takes the first of the queue, unless it must wait for room. */
    private boolean begin(Pending pending) {
        Ref object = WakeUpKey.of(pending.key).object();
        Queue<Pending> behind = firing.get(object);
        if (behind != null) {
            behind.add(queued.remove());
        } else if (room.enter(pending.service.shard, object)) {
            startsLeft--;
            movedNanos = loop.nanoTime();
            firing.put(object, new ArrayDeque<>(0));
            fire(object, List.of(queued.remove()));
        } else {
            return false;
        }
        return true;
    }

    /** Firings that only wait make no garbage, so nothing else may bring on the collection that would show room. */
    private void awaitRoom() {
        startsLeft = 0;
        if (loop.nanoTime() - movedNanos > COLLECTION_GAP_NANOS) {
            movedNanos = loop.nanoTime();
            host.collectGarbage();
        }
    }

    private void fire(Ref object, List<Pending> batch) {
        List<WakeUpKey> keys = batch.stream().map(it -> WakeUpKey.of(it.key)).toList();
        Firing run = new Firing(
                object,
                keys,
                batch.stream().map(Pending::wakeUp).toList(),
                batch.stream().anyMatch(it -> it.failures > 0));
        var _ = host.onEnd(host.start("timers of " + object, run::run), () -> finish(object, batch, run));
    }

    private void finish(Ref object, List<Pending> batch, Firing run) {
        fired += run.hasFiredATimer() ? 1 : 0;
        failed += run.hasFailed() ? 1 : 0;
        Queue<Pending> behind = Objects.requireNonNull(firing.get(object));
        if (run.outcome() == Firing.Outcome.MORE_DUE) {
            batch.getFirst().failures = 0;
            behind.add(batch.getFirst());
        } else if (run.outcome() == Firing.Outcome.UNDONE) {
            batch.stream().filter(this::isServed).forEach(this::queueAfterFailure);
        }
        // One firing takes all that have gathered, or a busy object could get wake-ups faster than it used them up.
        List<Pending> next = new ArrayList<>();
        while (!behind.isEmpty() && next.size() < MOST_IN_A_FIRING) {
            Pending pending = behind.remove();
            if (isServed(pending) && host.serves(pending.service.shard)) {
                next.add(pending);
            }
        }
        if (next.isEmpty()) {
            firing.remove(object);
            room.leave(object);
        } else {
            fire(object, next);
        }
    }

    private void queueAfterFailure(Pending pending) {
        pending.failures++;
        pending.dueMillis =
                clockMillis.getAsLong() + BACKOFF.after(pending.failures).toMillis();
        queue(pending);
    }

    private long nextDueMillis() {
        return queued.isEmpty() ? Long.MAX_VALUE : queued.element().dueMillis;
    }

    /** For a unit test, which may have moved the clock: when a wake-up is next due, or 0 while any is firing. */
    public long nextDueIfIdle() {
        roundWithin(0);
        return firing.isEmpty() ? nextDueMillis() : 0;
    }

    /** The IDs of the threads and submissions whose end is awaited. */
    public List<String> watchedThreads() {
        return watching.stream()
                .map(pending -> WakeUpKey.of(pending.key).wakeUp().thread())
                .toList();
    }

    /** How many wake-ups wait for their time or their thread. */
    public long waiting() {
        return (long) queued.size() + watching.size();
    }

    /** How many timers' methods have returned, and been saved. */
    public long fired() {
        return fired;
    }

    /** How many firings have failed. */
    public long failed() {
        return failed;
    }
}
