package dev.weft.spi;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link dev.weft.Timers} holds. It never changes, so each change of timers is one store into one field. The names
 * of these records and their components are in saved states; see {@code docs/formats.md}.
 *
 * @param timers sorted by name
 * @param wakeUps some of the object's wake-ups that have not been used up. Those by the clock come earliest first
 */
public record TimerTable(List<Timer> timers, List<WakeUp> wakeUps) {
    public static final TimerTable EMPTY = new TimerTable(List.of(), List.of());

    private static final Comparator<Timer> BY_NAME = Comparator.comparing(Timer::name);

    /**
     * One timer.
     *
     * @param dueMillis by the wall clock
     * @param thread the ID of the thread whose end it still awaits, or empty
     * @param failures how often in a row its method has failed
     */
    public record Timer(String name, long dueMillis, String thread, int failures) {}

    /**
     * A promise by the backend to come to an object, and to go on coming until its due timers have fired. It is kept
     * outside the object, so that it is found without loading that.
     *
     * @param dueMillis when it comes at the latest, by the wall clock
     * @param thread the ID of a thread at whose end it comes sooner, or empty if it goes by the clock alone
     * @param id random, so that a wake-up which is used up is never taken for a new one
     */
    public record WakeUp(long dueMillis, String thread, long id) {
        private static final long LAPSED = -1;

        /** What the object is told if the time has come before the thread's end. It is never stored. */
        public WakeUp lapsed() {
            return new WakeUp(LAPSED, thread, id);
        }

        boolean isLapsed() {
            return dueMillis == LAPSED;
        }
    }

    public List<String> names() {
        return timers.stream().map(Timer::name).toList();
    }

    @Nullable
    Timer find(String name) {
        int index = indexOf(name);
        return index < 0 ? null : timers.get(index);
    }

    /** The timer that is due first, of those that await no thread. */
    @Nullable
    Timer first() {
        return timers.stream()
                .filter(timer -> timer.thread.isEmpty())
                .min(Comparator.comparingLong(Timer::dueMillis))
                .orElse(null);
    }

    boolean awaits(String thread) {
        return timers.stream().anyMatch(timer -> timer.thread.equals(thread));
    }

    TimerTable with(Timer timer) {
        List<Timer> changed = new ArrayList<>(timers);
        int index = indexOf(timer.name);
        if (index < 0) {
            changed.add(-index - 1, timer);
        } else {
            changed.set(index, timer);
        }
        return new TimerTable(List.copyOf(changed), wakeUps);
    }

    TimerTable without(String name) {
        return new TimerTable(
                timers.stream().filter(timer -> !timer.name.equals(name)).toList(), wakeUps);
    }

    /** Makes the timers that awaited the thread due. */
    TimerTable ended(String thread, long nowMillis) {
        return new TimerTable(
                timers.stream()
                        .map(timer -> timer.thread.equals(thread) ? new Timer(timer.name, nowMillis, "", 0) : timer)
                        .toList(),
                wakeUps);
    }

    TimerTable withWakeUps(List<WakeUp> changed) {
        return new TimerTable(timers, changed);
    }

    private int indexOf(String name) {
        return Collections.binarySearch(timers, new Timer(name, 0, "", 0), BY_NAME);
    }
}
