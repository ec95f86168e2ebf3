package dev.weft.spi;

import dev.weft.spi.TimerTable.WakeUp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Wake-ups in one plain JVM. A daemon looks at them every few milliseconds, and fires each on a logical thread. */
final class PlainTimers implements TimerClock.Schedule {
    private static final long LOOK_MILLIS = 5;

    /** An object that has timers. */
    interface Target {
        /** Fires its timers until the wake-up is used up. */
        void fire(WakeUp wakeUp);
    }

    private record Pending(Target target, WakeUp wakeUp) {}

    private final TimerClock clock;
    private final PlainThreads threads;
    private final Predicate<String> isAlive;
    private final PriorityQueue<Pending> byTime =
            new PriorityQueue<>(Comparator.comparingLong(it -> it.wakeUp.dueMillis()));

    /** Those that await a thread's end, or that are due but await another firing of their object. */
    private final List<Pending> blocked = new ArrayList<>();

    private final Set<Target> firing = new HashSet<>();
    private @Nullable Thread daemon;
    private boolean closed;

    /** @param isAlive is given the ID of a thread or a submission */
    PlainTimers(TimerClock clock, PlainThreads threads, Predicate<String> isAlive) {
        this.isAlive = isAlive;
        this.clock = clock;
        this.threads = threads;
    }

    synchronized void keep(Target target, WakeUp wakeUp) {
        (wakeUp.thread().isEmpty() ? byTime : blocked).add(new Pending(target, wakeUp));
        if (daemon == null) {
            daemon = Thread.ofPlatform().daemon().name("weft-timers").start(this::look);
        }
    }

    synchronized void close() {
        closed = true;
    }

    private synchronized void look() {
        try {
            while (!closed) {
                startDue();
                wait(LOOK_MILLIS);
            }
        } catch (InterruptedException _) {
            // Whoever interrupts a daemon wants it to end.
        }
    }

    private void startDue() {
        while (!byTime.isEmpty() && byTime.element().wakeUp.dueMillis() <= clock.nowMillis()) {
            blocked.add(byTime.remove());
        }
        blocked.removeIf(this::tryToStart);
    }

    private boolean tryToStart(Pending pending) {
        boolean lives = isAlive.test(pending.wakeUp.thread());
        if ((lives && pending.wakeUp.dueMillis() > clock.nowMillis()) || !firing.add(pending.target)) {
            return false;
        }
        var _ = threads.start("weft-timer", () -> {
            try {
                pending.target.fire(lives ? pending.wakeUp.lapsed() : pending.wakeUp);
                return null;
            } finally {
                fired(pending.target);
            }
        });
        return true;
    }

    private synchronized void fired(Target target) {
        firing.remove(target);
        notifyAll();
    }

    @Override
    public synchronized long settle() throws InterruptedException {
        for (startDue(); !firing.isEmpty(); startDue()) {
            wait();
        }
        return byTime.isEmpty() ? Long.MAX_VALUE : byTime.element().wakeUp.dueMillis();
    }
}
