package dev.weft.loop;

import dev.weft.loop.Carrier.Role;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The carriers and their roles: exactly one leader, about one helper and one computer for each core at most, and any that are stuck or idle.
 *
 * <p>Only platform threads take this object's lock. A virtual thread that queued for it would need a carrier to take its
 * turn, while the carriers queued behind it.
 */
final class CarrierPool {
    /** With this many stuck, the leader serves only sockets and timers, until the watchdog allows more. */
    private static final int USUAL_STUCK_LIMIT = 40;

    private static final int HIGHEST_STUCK_LIMIT = 2_000;
    private static final int MAX_HELPERS = 32;
    private static final long KEEP_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    final int cores = Runtime.getRuntime().availableProcessors();
    final List<Carrier> carriers = new CopyOnWriteArrayList<>();
    final ComputerLimit computerLimit = new ComputerLimit(Math.min(cores, MAX_HELPERS));

    private final Consumer<Carrier> work;
    private final Consumer<Throwable> onBug;
    private final ArrayDeque<Carrier> idle = new ArrayDeque<>();
    private final ArrayDeque<Carrier> idleAndLow = new ArrayDeque<>();
    private volatile int helpers;
    private volatile int computers;
    private volatile int stuck;
    private volatile int stuckLimit = USUAL_STUCK_LIMIT;
    private volatile boolean stopped;
    private int made;

    /** {@code work} plays the carrier's role, and returns when that is over. */
    CarrierPool(Consumer<Carrier> work, Consumer<Throwable> onBug) {
        this.work = work;
        this.onBug = onBug;
    }

    synchronized void start() {
        appoint(Role.LEADER);
    }

    void stop() {
        stopped = true;
        carriers.forEach(carrier -> LockSupport.unpark(carrier.thread));
    }

    boolean isStopped() {
        return stopped;
    }

    /** Whether one more carrier may get stuck. */
    boolean hasRoom() {
        return stuck < stuckLimit;
    }

    int helpers() {
        return helpers;
    }

    boolean mayHaveLow() {
        return stuck + computers > 0;
    }

    boolean hasTooManyComputers() {
        return computers > computerLimit.get();
    }

    boolean isCrowded() {
        return stuck >= USUAL_STUCK_LIMIT;
    }

    synchronized void allowOneMoreStuck() {
        stuckLimit = Math.min(HIGHEST_STUCK_LIMIT, stuck + 1);
    }

    void recruitHelper() {
        if (wantsHelper()) {
            synchronized (this) {
                if (wantsHelper()) {
                    addHelper();
                }
            }
        }
    }

    void recruitComputer() {
        if (wantsComputer()) {
            synchronized (this) {
                if (wantsComputer()) {
                    computers++;
                    appoint(Role.COMPUTER);
                }
            }
        }
    }

    /** Ranks a computer or a stuck carrier low, if it still is in that stretch. A lone one is left alone, unless cores are short. */
    void lower(Carrier carrier, long stretch) {
        if (!carrier.isLow && (stuck + computers > 1 || computerLimit.isLowered())) {
            synchronized (this) {
                carrier.isLow = true; // first, so that it starts no thread if its stretch ends just now
                carrier.isLow = carrier.stretch() == stretch
                        && (carrier.role == Role.STUCK || carrier.role == Role.COMPUTER)
                        && Objects.requireNonNull(carrier.os).lower();
            }
        }
    }

    /** However many there are. */
    synchronized void addHelper() {
        helpers++;
        appoint(Role.HELPER);
    }

    /** Takes the role from a carrier that is still in that stretch. A leader is replaced at once. */
    synchronized void relieve(Carrier carrier, long stretch) {
        if (!carrier.toggle(stretch, Carrier.OVERDUE | Carrier.STUCK)) {
            return;
        }
        Role role = carrier.role;
        carrier.role = Role.STUCK;
        stuck++;
        if (role == Role.LEADER) {
            appoint(Role.LEADER);
        } else if (role == Role.HELPER) {
            helpers--;
        } else {
            computers--;
        }
    }

    /** Called by a helper or a computer that has no work, or by a carrier that is no longer stuck. */
    synchronized void retire(Carrier carrier) {
        if (carrier.role == Role.HELPER) {
            helpers--;
        } else if (carrier.role == Role.COMPUTER) {
            computers--;
        } else {
            stuck--;
            if (stuck < USUAL_STUCK_LIMIT) {
                stuckLimit = USUAL_STUCK_LIMIT;
            }
        }
        carrier.role = Role.IDLE;
        (carrier.isLow ? idleAndLow : idle).push(carrier);
    }

    private boolean wantsHelper() {
        return helpers < Math.min(cores, MAX_HELPERS) && hasRoom();
    }

    private boolean wantsComputer() {
        return computers < computerLimit.get() && hasRoom();
    }

    /** A carrier that is ranked low must not call this, since a new thread would inherit that. */
    private void appoint(Role role) {
        Carrier carrier = role == Role.COMPUTER && !idleAndLow.isEmpty() ? idleAndLow.poll() : idle.poll();
        boolean fresh = carrier == null;
        if (carrier == null) {
            carrier = new Carrier("weft-carrier-" + made++, this::live);
            carriers.add(carrier);
        }
        carrier.role = role;
        if (fresh) {
            carrier.thread.start();
        } else {
            LockSupport.unpark(carrier.thread);
        }
    }

    private void live(Carrier carrier) {
        try {
            carrier.os = OsThread.current();
            while (awaitRole(carrier)) {
                work.accept(carrier);
            }
        } catch (Throwable e) {
            onBug.accept(e);
        }
    }

    private boolean awaitRole(Carrier carrier) {
        long deadline = System.nanoTime() + KEEP_IDLE_NANOS;
        while (carrier.role == Role.IDLE && !stopped) {
            LockSupport.parkNanos(deadline - System.nanoTime());
            if (System.nanoTime() - deadline >= 0 && dismiss(carrier)) {
                return false;
            }
        }
        return !stopped;
    }

    private synchronized boolean dismiss(Carrier carrier) {
        return (carrier.isLow ? idleAndLow : idle).remove(carrier) && carriers.remove(carrier);
    }
}
