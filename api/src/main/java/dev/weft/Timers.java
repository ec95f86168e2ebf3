package dev.weft;

import dev.weft.spi.Backends;
import dev.weft.spi.TimerTable;
import java.time.Duration;
import java.util.List;

/**
 * A shared object's durable timers. Keep one in a final field, and give the class an {@link OnTimer} method.
 *
 * <pre>{@code
 * private final Timers timers = new Timers();
 *
 * public synchronized void hold(String seat) {
 *     held.add(seat);
 *     timers.set(seat, Duration.ofMinutes(10));
 * }
 *
 * @OnTimer
 * void expire(String seat) {
 *     held.remove(seat);
 * }
 * }</pre>
 *
 * <p>Timers are part of the object's state: a release saves them with the other fields, and a failure undoes them with
 * those. Each fires at least once, whatever happens to the nodes. Only the object's own code may change them, while it
 * holds the monitor or in the constructor.
 */
public final class Timers {
    private TimerTable table = TimerTable.EMPTY;

    /** Creates a set with no timers. */
    public Timers() {}

    /** Has the timer fire once after the delay, in place of any timer of that name. A negative delay counts as none. */
    public void set(String name, Duration delay) {
        Backends.current().ownerOf(this).set(name, delay);
    }

    /**
     * Has the timer fire once the thread has ended or failed, in place of any timer of that name. A thread whose
     * process is gone has failed.
     */
    public void setOnEnd(String name, LogicalThread<?> thread) {
        Backends.current().ownerOf(this).setOnEnd(name, thread.id());
    }

    /** Removes the timer, and returns whether it was set. */
    public boolean cancel(String name) {
        return Backends.current().ownerOf(this).cancel(name);
    }

    /** The sorted names of the timers that are set. A timer stays set until its {@link OnTimer} call has returned. */
    public List<String> names() {
        return table.names();
    }

    @Override
    public String toString() {
        return "Timers" + names();
    }
}
