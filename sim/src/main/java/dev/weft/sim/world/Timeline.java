package dev.weft.sim.world;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one order in which everything happens, and the one source of chance. */
public final class Timeline {
    public static final long MICRO = 1_000;
    public static final long MILLI = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    /** Far more than any healthy stretch of a millisecond has. */
    private static final int LIVELOCK_EVENTS = 20_000_000;

    public final SplittableRandom random;
    private final @Nullable Consumer<String> tracer;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private Runnable afterEvent = () -> {};
    private long now;
    private long added;
    private long count;
    private @Nullable String violation;
    private @Nullable String knownBug;

    /** The process whose code runs now, or last ran. */
    @Nullable
    SimProcess running;

    private record Event(long at, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return at == other.at ? Long.compare(number, other.number) : Long.compare(at, other.at);
        }
    }

    /** For a choice that is to change no other of the run. */
    public final long seed;

    public Timeline(long seed, @Nullable Consumer<String> tracer) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.tracer = tracer;
    }

    public long now() {
        return now;
    }

    public long eventCount() {
        return count;
    }

    public void after(long delayNanos, Runnable action) {
        events.add(new Event(now + delayNanos, added++, action));
    }

    public void afterEveryEvent(Runnable check) {
        afterEvent = check;
    }

    /** The process that the last event ran in, if any. */
    public @Nullable SimProcess running() {
        return running;
    }

    /** Runs until the condition holds, which is tested every 100 ms. False if time ran out, or after a violation. */
    public boolean runUntil(BooleanSupplier condition, long limitNanos) {
        long deadline = now + limitNanos;
        while (violation == null && !condition.getAsBoolean()) {
            if (now >= deadline) {
                return false;
            }
            runTo(now + 100 * MILLI);
        }
        return violation == null;
    }

    private void runTo(long until) {
        long first = count;
        while (violation == null && !events.isEmpty() && events.element().at <= until) {
            Event event = events.remove();
            now = event.at;
            running = null;
            try {
                event.action.run();
                afterEvent.run();
            } catch (RuntimeException | Error e) {
                crashed(e);
            }
            if (++count - first > LIVELOCK_EVENTS) {
                fail("Progress", "events follow each other without time passing");
            }
        }
        running = null;
        now = violation == null ? until : now;
    }

    /** Ends the run. Only the first violation counts. */
    public void fail(String invariant, String detail) {
        if (violation == null) {
            violation = invariant + ": " + detail;
            trace(() -> "VIOLATION " + violation);
        }
    }

    /** A promise is broken by a known issue. The run goes on, and keeps the first. */
    public void showsKnownBug(String name, String detail) {
        trace(() -> "KNOWN BUG " + name + ": " + detail);
        if (knownBug == null) {
            knownBug = name + ": " + detail;
        }
    }

    public @Nullable String knownBug() {
        return knownBug;
    }

    public void crashed(Throwable thrown) {
        StringBuilder text = new StringBuilder(thrown.toString());
        Arrays.stream(thrown.getStackTrace())
                .limit(12)
                .forEach(frame -> text.append("\n    at ").append(frame));
        fail("NoException", text.toString());
    }

    public @Nullable String violation() {
        return violation;
    }

    public boolean traces() {
        return tracer != null;
    }

    public void trace(Supplier<String> line) {
        if (tracer != null) {
            String where = running == null ? "-" : running.host.name;
            tracer.accept(String.format(java.util.Locale.ROOT, "%10.6f %-4s %s", now / 1e9, where, line.get()));
        }
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    public long between(long low, long high) {
        return random.nextLong(low, high);
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
