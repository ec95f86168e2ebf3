package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.outcome;
import static dev.weft.tests.undoing.Undone.undone;
import static dev.weft.tests.undoing.Undone.undoneAfter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import org.junit.jupiter.api.Test;

/** An undoing frees no private lock or permit that a thread has, though no local variable shows that it has one. */
@OnCluster(nodes = 3)
class HeldLocksTest {
    enum Kind {
        LOCK,
        WRITE_LOCK,
        STAMP,
        PERMIT,
        TRANSIENT_LOCK,
        MONITOR
    }

    enum Change {
        REMOVAL,
        REPLACEMENT,
        USE
    }

    static final class Bay {
        final Lock lock = new ReentrantLock();
        final ReadWriteLock halves = new ReentrantReadWriteLock();
        final StampedLock stamps = new StampedLock();
        final Semaphore permits = new Semaphore(2);
        final transient Lock unsaved = new ReentrantLock();
        final int[] uses = new int[1];
    }

    @Shared
    static class Yard {
        private final Map<String, Bay> bays = new ConcurrentHashMap<>(Map.of("a", new Bay()));

        @SuppressWarnings("UnusedVariable") // only a save reads it
        private Object note = "";

        String work(Kind kind, String bay, Crane crane) throws InterruptedException {
            switch (kind) {
                case LOCK -> withLock(bay, crane);
                case WRITE_LOCK -> withWriteLock(bay, crane);
                case STAMP -> withStamp(bay, crane);
                case PERMIT -> withPermit(bay, crane);
                case TRANSIENT_LOCK -> withTransientLock(bay, crane);
                case MONITOR -> withMonitor(bay, crane);
            }
            return "done";
        }

        private void withLock(String bay, Crane crane) throws InterruptedException {
            bays.get(bay).lock.lock();
            try {
                crane.lift();
            } finally {
                bays.get(bay).lock.unlock();
            }
        }

        private void withWriteLock(String bay, Crane crane) throws InterruptedException {
            bays.get(bay).halves.writeLock().lock();
            try {
                crane.lift();
            } finally {
                bays.get(bay).halves.writeLock().unlock();
            }
        }

        private void withStamp(String bay, Crane crane) throws InterruptedException {
            long stamp = bays.get(bay).stamps.writeLock();
            try {
                crane.lift();
            } finally {
                bays.get(bay).stamps.unlockWrite(stamp);
            }
        }

        private void withPermit(String bay, Crane crane) throws InterruptedException {
            bays.get(bay).permits.acquire();
            try {
                crane.lift();
            } finally {
                bays.get(bay).permits.release();
            }
        }

        private void withTransientLock(String bay, Crane crane) throws InterruptedException {
            bays.get(bay).unsaved.lock();
            try {
                crane.lift();
            } finally {
                bays.get(bay).unsaved.unlock();
            }
        }

        private void withMonitor(String bay, Crane crane) throws InterruptedException {
            synchronized (bays.get(bay).uses) {
                crane.lift();
            }
        }

        synchronized void change(Change change, boolean isRefused) {
            switch (change) {
                case REMOVAL -> bays.remove("a");
                case REPLACEMENT -> bays.put("a", new Bay());
                case USE -> bays.get("a").uses[0] += bays.get("a").permits.tryAcquire() ? 1 : 2;
            }
            note = isRefused ? new HashMap<String, String>().keySet() : "";
        }

        boolean isFree(Kind kind) {
            Bay bay = bays.get("a");
            return switch (kind) {
                case LOCK -> isFree(bay.lock);
                case WRITE_LOCK -> isFree(bay.halves.writeLock());
                case STAMP -> !bay.stamps.isWriteLocked();
                case PERMIT -> bay.permits.availablePermits() > 1;
                case TRANSIENT_LOCK -> isFree(bay.unsaved);
                case MONITOR -> !Thread.holdsLock(bay.uses);
            };
        }

        private static boolean isFree(Lock lock) {
            return !lock.toString().contains("Locked by");
        }

        synchronized String show() {
            return bays.get("a").uses[0] + " uses, " + bays.get("a").permits.availablePermits() + " permits";
        }
    }

    /** It is called under the lock. */
    @Shared
    static class Crane {
        private Change refused = Change.USE;
        private Kind kind = Kind.LOCK;
        private boolean callsBack;
        private String seen = "nothing";

        synchronized void callBack(Kind held, Change change) {
            kind = held;
            refused = change;
            callsBack = true;
        }

        void lift() throws InterruptedException {
            if (!callsBack) {
                Turnstile.beside(this).pass();
                Staying.here();
                return;
            }
            Yard yard = Weft.get(Yard.class, Weft.keyOf(this));
            try {
                yard.change(refused, true);
            } catch (RefusedError _) {
                seen = yard.isFree(kind) ? "free" : "held";
            }
        }

        synchronized String seen() {
            return seen;
        }
    }

    private static Yard freshYard() {
        Faults.awaitBalance();
        Yard yard = Weft.get(Yard.class, freshKey());
        assertThat(yard.show()).isEqualTo("0 uses, 2 permits");
        return yard;
    }

    /** A part with a transient field is replaced if it has changed, and one with data does not come back once it has left. */
    private static boolean leavesWithItsPart(Kind kind, Change change) {
        return kind == Kind.TRANSIENT_LOCK || (kind == Kind.MONITOR && change != Change.USE);
    }

    @Test
    void aHolderKeepsItsLockThroughAnotherThreadsUndoing() throws Exception {
        List<String> wrong = new ArrayList<>();
        for (Kind kind : List.of(Kind.LOCK, Kind.WRITE_LOCK, Kind.STAMP, Kind.PERMIT, Kind.TRANSIENT_LOCK)) {
            for (Change change : Change.values()) {
                Yard yard = freshYard();
                var holder = Weft.start(() -> yard.work(kind, "a", Weft.get(Crane.class, Weft.keyOf(yard))));
                Turnstile.beside(yard).awaitArrival();
                undone(() -> yard.change(change, false));
                boolean fails = leavesWithItsPart(kind, change);
                String lock = fails ? "" : yard.isFree(kind) ? "free, " : "held, ";
                Turnstile.beside(yard).open();
                String story = lock + outcome(holder) + ", " + retrying(yard::show);
                if (!story.equals((fails ? "failed" : "held, done") + ", 0 uses, 2 permits")) {
                    wrong.add(kind + " after a " + change + ": " + story);
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    @Test
    void andThroughItsOwnRefusedRelease() throws Exception {
        List<String> wrong = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            for (Change change : Change.values()) {
                Yard yard = freshYard();
                Crane crane = Weft.get(Crane.class, Weft.keyOf(yard));
                crane.callBack(kind, change);
                String story = outcome(Weft.start(() -> yard.work(kind, "a", crane))) + ", " + crane.seen();
                if (!story.matches(leavesWithItsPart(kind, change) ? "(refused|failed), nothing" : "done, held")
                        || !retrying(yard::show).equals("0 uses, 2 permits")) {
                    wrong.add(kind + " after a " + change + ": " + story + ", " + yard.show());
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    @Test
    void theHolderOfALockThatTheUndoneHoldMadeFails() throws Exception {
        Yard yard = freshYard();
        var holder = undoneAfter(() -> yard.change(Change.REPLACEMENT, false), () -> {
            var started = Weft.start(() -> yard.work(Kind.STAMP, "a", Weft.get(Crane.class, Weft.keyOf(yard))));
            Turnstile.beside(yard).awaitArrival();
            return started;
        });
        Turnstile.beside(yard).open();
        assertThat(outcome(holder) + ", " + retrying(yard::show)).isEqualTo("failed, 0 uses, 2 permits");
    }
}
