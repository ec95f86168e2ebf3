package dev.weft.spi;

import dev.weft.RefusedError;
import dev.weft.Timers;
import dev.weft.spi.TimerTable.Timer;
import dev.weft.spi.TimerTable.WakeUp;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets and fires one object's timers, for a thread that holds its monitor or constructs it. Every backend uses these rules.
 *
 * <p>No timer is forgotten, because each state that can be saved has a {@link WakeUp} that comes no later than the timer:
 *
 * <ul>
 *   <li>A wake-up is kept before the table that needs it is stored. If the hold is undone, the wake-up finds nothing due.
 *   <li>The backend drops a wake-up only once {@link #fire} has said that it is used up, and that release is saved. By
 *       then the table no longer lists it, and has another for its first timer.
 *   <li>While more is due, the first wake-up of a call is enough, and the others are used up.
 * </ul>
 */
public abstract class TimerOwner {
    /** The most timers that one object may have. */
    public static final int MAX_TIMERS = 10_000;

    /** The most characters in a timer's name. */
    public static final int MAX_NAME_LENGTH = 256;

    /** Between the calls of a timer whose method fails. */
    private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(1));

    /** Cancelling removes no wake-up, so this is how long a needless one can stay. */
    private static final long LATEST_WAKE_UP_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** Most timers for a thread's end are soon cancelled, though the thread may live for ever. So its first wake-up lapses early. */
    private static final long FIRST_WATCH_MILLIS = TimeUnit.SECONDS.toMillis(10);

    /** A wake-up that the table forgets still comes. It only cannot spare a later one. */
    private static final int LISTED_WAKE_UPS = 4;

    private static final VarHandle TABLE = findTable();

    private final Class<?> type;
    private final Timers timers;

    /**
     * What one call of {@link #fire} did.
     *
     * @param timer the name of the timer that it fired or put off, if any
     * @param failures how often in a row that timer has now failed; 0 if it has succeeded
     * @param thrown what its method threw
     * @param usedUp whether nothing more is due, so that the wake-ups may be dropped
     */
    public record Fired(
            @Nullable String timer, int failures, @Nullable Throwable thrown, boolean usedUp) {
        public static final Fired NOTHING = new Fired(null, 0, null, true);
    }

    protected TimerOwner(Class<?> type, Timers timers) {
        this.type = type;
        this.timers = timers;
    }

    protected abstract long nowMillis();

    /** Keeps the wake-up, so that no later release by this thread can survive without it. */
    protected abstract void keep(WakeUp wakeUp);

    /** Runs the store into the object's {@link Timers}. */
    protected abstract void change(Runnable store);

    /** Comes before the timer's method. */
    protected void calling(String timer) {}

    /** Whether the firing that was undone may have come as far as this timer's method. */
    protected boolean mayHaveBeenCalled(String timer) {
        return true;
    }

    /** See {@link Timers#set}. */
    public final void set(String name, Duration delay) {
        long now = nowMillis();
        long millis = Math.clamp(TimeUnit.MILLISECONDS.convert(delay), 0, Long.MAX_VALUE - now - 1);
        // The clock's present millisecond is partly over, and a timer is never early.
        Timer timer = new Timer(name, now + millis + (delay.isPositive() ? 1 : 0), "", 0);
        requireRoom(name);
        ensureWakeUp(timer.dueMillis());
        store(table().with(timer));
    }

    /** See {@link Timers#setOnEnd}. */
    public final void setOnEnd(String name, String thread) {
        requireRoom(name);
        if (!table().awaits(thread)) {
            ensureWatch(thread, FIRST_WATCH_MILLIS);
        }
        store(table().with(new Timer(name, 0, thread, 0)));
    }

    /** See {@link Timers#cancel}. */
    public final boolean cancel(String name) {
        boolean wasSet = table().find(Objects.requireNonNull(name, "name")) != null;
        if (wasSet) {
            store(table().without(name));
        }
        return wasSet;
    }

    /**
     * Fires the timer that is due first, if any is. One hold fires one timer, so that each is saved on its own.
     *
     * @param wakeUps each is due, or its thread has ended, or it has {@linkplain WakeUp#lapsed lapsed}
     * @param failedBefore whether the last call for them was undone. The first timer is then put off instead, so that
     *     one whose thread always fails does not keep the others from firing
     */
    public final Fired fire(Object object, List<WakeUp> wakeUps, boolean failedBefore) {
        wakeUps.stream().filter(it -> !it.thread().isEmpty()).forEach(this::endWatch);
        Timer timer = firstDue();
        if (timer == null) {
            useUp(wakeUps);
            return Fired.NOTHING;
        }
        unlist(it -> wakeUps.indexOf(it) > 0);
        if (failedBefore && !mayHaveBeenCalled(timer.name())) {
            return new Fired(null, 0, null, false); // to put it off would let later ones go ahead
        }
        Throwable thrown = failedBefore ? null : call(object, timer);
        int failures = failedBefore || thrown != null ? timer.failures() + 1 : 0;
        settle(timer, failures);
        boolean usedUp = firstDue() == null;
        if (usedUp) {
            useUp(wakeUps);
        }
        return new Fired(timer.name(), failures, thrown, usedUp);
    }

    /** The wake-up leaves the table at once, since a timer's method may await its thread again before it is dropped. */
    private void endWatch(WakeUp watch) {
        unlist(it -> it.id() == watch.id());
        if (!table().awaits(watch.thread())) {
            return;
        }
        if (watch.isLapsed()) {
            ensureWatch(watch.thread(), LATEST_WAKE_UP_MILLIS);
        } else {
            store(table().ended(watch.thread(), nowMillis()));
        }
    }

    /** Lists one wake-up for each thread, so that all the jobs of a pool's thread share it. */
    private void ensureWatch(String thread, long millis) {
        long now = nowMillis();
        unlist(it -> it.thread().equals(thread) && it.dueMillis() <= now);
        if (table().wakeUps().stream().noneMatch(it -> it.thread().equals(thread))) {
            WakeUp watch = newWakeUp(now + millis, thread);
            keep(watch);
            store(table().withWakeUps(Stream.concat(table().wakeUps().stream(), Stream.of(watch))
                    .toList()));
        }
    }

    private void unlist(Predicate<WakeUp> gone) {
        if (table().wakeUps().stream().anyMatch(gone)) {
            store(table().withWakeUps(
                            table().wakeUps().stream().filter(gone.negate()).toList()));
        }
    }

    private @Nullable Timer firstDue() {
        Timer first = table().first();
        return first != null && first.dueMillis() <= nowMillis() ? first : null;
    }

    /** The timer stays set meanwhile, since the method may release the monitor by waiting. */
    private @Nullable Throwable call(Object object, Timer timer) {
        calling(timer.name());
        try {
            Callbacks.of(type).onTimer(object, timer.name());
            return null;
        } catch (Throwable thrown) {
            // If the thread has failed, its hold is undone, and so is all that is made of this.
            return thrown;
        }
    }

    /** Removes the timer or puts it off, unless its method has replaced or cancelled it. */
    @SuppressWarnings("ReferenceEquality") // a replacement may be equal
    private void settle(Timer timer, int failures) {
        if (table().find(timer.name()) != timer) {
            return;
        }
        if (failures == 0) {
            store(table().without(timer.name()));
        } else {
            long dueMillis = nowMillis() + BACKOFF.after(failures).toMillis();
            store(table().with(new Timer(timer.name(), dueMillis, "", failures)));
        }
    }

    private void useUp(List<WakeUp> wakeUps) {
        unlist(wakeUps::contains);
        Timer first = table().first();
        if (first != null) {
            ensureWakeUp(first.dueMillis());
        }
    }

    /** A listed wake-up whose time has passed is not trusted: a version of the class without timers may have used it up. */
    private void ensureWakeUp(long dueMillis) {
        long now = nowMillis();
        List<WakeUp> ahead = table().wakeUps().stream()
                .filter(it -> it.thread().isEmpty() && it.dueMillis() > now)
                .toList();
        if (ahead.isEmpty() || ahead.getFirst().dueMillis() > dueMillis) {
            WakeUp wakeUp = newWakeUp(Math.min(dueMillis, now + LATEST_WAKE_UP_MILLIS), "");
            keep(wakeUp);
            Stream<WakeUp> byClock =
                    Stream.concat(Stream.of(wakeUp), ahead.stream()).limit(LISTED_WAKE_UPS);
            Stream<WakeUp> watches =
                    table().wakeUps().stream().filter(it -> !it.thread().isEmpty());
            store(table().withWakeUps(Stream.concat(byClock, watches).toList()));
        }
    }

    private static WakeUp newWakeUp(long dueMillis, String thread) {
        return new WakeUp(dueMillis, thread, ThreadLocalRandom.current().nextLong());
    }

    private void requireRoom(String name) {
        Callbacks.of(type).requireOnTimer();
        if (Objects.requireNonNull(name, "name").length() > MAX_NAME_LENGTH) {
            throw new IllegalArgumentException(
                    "a timer's name takes at most " + MAX_NAME_LENGTH + " characters, not " + name.length());
        }
        if (table().timers().size() >= MAX_TIMERS && table().find(name) == null) {
            throw new RefusedError("This " + type.getName() + " has " + MAX_TIMERS + " timers, which is"
                    + " the limit. Spread them over more objects, or keep one timer for the earliest deadline.");
        }
    }

    private TimerTable table() {
        return (TimerTable) TABLE.get(timers);
    }

    private void store(TimerTable table) {
        change(() -> TABLE.set(timers, table));
    }

    private static VarHandle findTable() {
        try {
            return MethodHandles.privateLookupIn(Timers.class, MethodHandles.lookup())
                    .findVarHandle(Timers.class, "table", TimerTable.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Timers has no table", e);
        }
    }

    /** The error for timers that the calling code's object does not have in its field. */
    public static RefusedError notOwned() {
        return new RefusedError(
                "Timers can be changed only by the shared object that has them in a field, in its own"
                        + " methods. Give the class a field `private final Timers timers = new Timers()`, and a method that uses it.");
    }

    /** The error for a thread that changes the object's timers without its monitor. */
    public static IllegalMonitorStateException notHeld(Object object) {
        return new IllegalMonitorStateException("changing the timers of a "
                + object.getClass().getName() + " needs its monitor; make the method synchronized");
    }
}
