package dev.weft.timers;

import dev.weft.model.Ref;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One visit to an object for its due wake-ups. It runs on a logical thread of its own, and tells the log what fails. */
final class Firing {
    private static final Logger LOG = LoggerFactory.getLogger(Firing.class);

    enum Outcome {
        /** Nothing is known to have been saved. */
        UNDONE,
        /** The first wake-up stays, and the others are dropped. */
        MORE_DUE,
        USED_UP
    }

    private final Ref object;
    private final List<WakeUpKey> keys;
    private final List<WakeUp> wakeUps;
    private final boolean failedBefore;
    private volatile Outcome outcome = Outcome.UNDONE;
    private volatile boolean hasFiredATimer;
    private volatile boolean hasFailed;

    Firing(Ref object, List<WakeUpKey> keys, List<WakeUp> wakeUps, boolean failedBefore) {
        this.wakeUps = wakeUps;
        this.object = object;
        this.keys = keys;
        this.failedBefore = failedBefore;
    }

    void run(TimerHost.Visit visit) {
        try {
            fire(visit);
        } catch (Throwable e) {
            hasFailed = true;
            LOG.warn("The timers of {} could not fire, and will be tried again: {}", text(object), text(e));
        }
    }

    private void fire(TimerHost.Visit visit) {
        Fired fired = visit.fire(object, wakeUps, failedBefore);
        if (fired.failures() > 0) {
            report(fired);
        } else {
            hasFiredATimer = fired.timer() != null;
        }
        // A timer that is always due sets a wake-up with each firing, so all but one must go.
        List<WakeUpKey> usedUp = fired.usedUp() ? keys : keys.subList(1, keys.size());
        if (!usedUp.isEmpty()) {
            visit.drop(usedUp);
        }
        outcome = fired.usedUp() ? Outcome.USED_UP : Outcome.MORE_DUE;
    }

    /** A timer that was only put off has been counted with the firing that failed. */
    private void report(Fired fired) {
        Throwable thrown = fired.thrown();
        hasFailed = thrown != null;
        LOG.warn(
                "The timer \"{}\" of {} failed (attempt {}), and will fire again: {}",
                text(fired.timer()),
                text(object),
                fired.failures(),
                thrown == null ? "its hold was undone" : text(thrown),
                fired.failures() == 1 ? thrown : null);
    }

    /** Keys and names are users' text, which must not pass for lines of the log. */
    private static String text(@Nullable Object value) {
        return String.valueOf(value).replaceAll("\\p{Cntrl}", "?");
    }

    Outcome outcome() {
        return outcome;
    }

    boolean hasFiredATimer() {
        return hasFiredATimer;
    }

    boolean hasFailed() {
        return hasFailed;
    }
}
