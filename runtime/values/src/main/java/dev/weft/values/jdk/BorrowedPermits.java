package dev.weft.values.jdk;

import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/** How many of each semaphore's permits running calls have borrowed. They are saved as free. */
public final class BorrowedPermits {
    private static final FieldSlot SYNC = FieldSlot.of(Semaphore.class, "sync");

    /** One semaphore's borrowers, the oldest first. Used only inside the map's {@code compute}. */
    private static final class Loans {
        final SequencedMap<Object, Integer> counts = new LinkedHashMap<>();
        int total;

        /** Returns how many of them the borrower had. */
        int end(Object borrower, int most) {
            int had = counts.getOrDefault(borrower, 0);
            int ended = Math.min(had, most);
            if (ended == had) {
                counts.remove(borrower);
            } else {
                counts.put(borrower, had - ended);
            }
            total -= ended;
            return ended;
        }
    }

    /** By the semaphore's sync, which a subclass shares with the plain copy that is written for it. No total is 0. */
    private static final Map<Object, Loans> LOANS = new ConcurrentHashMap<>();

    private BorrowedPermits() {}

    public static void borrow(Semaphore semaphore, Object borrower, int count) {
        LOANS.compute(SYNC.require(semaphore), (_, known) -> {
            Loans loans = known == null ? new Loans() : known;
            loans.counts.merge(borrower, count, Integer::sum);
            loans.total += count;
            return loans;
        });
    }

    /** How many permits calls have returned with, by the semaphore's sync. It is saved with the count. */
    private static final WeakIdentityMap<Integer> KEPT = new WeakIdentityMap<>();

    static int kept(Semaphore semaphore) {
        Integer kept = KEPT.get(SYNC.require(semaphore));
        return kept == null ? 0 : kept;
    }

    static void setKept(Semaphore semaphore, int count) {
        KEPT.put(SYNC.require(semaphore), Math.max(count, 0));
    }

    public static void keep(Semaphore semaphore, int count) {
        withTotal(semaphore, _ -> {
            setKept(semaphore, kept(semaphore) + count);
            return 0;
        });
    }

    /** A release is for the thread's own permit; else for one that a call has returned with; else for the oldest loan. */
    public static void release(Semaphore semaphore, int count, Predicate<Object> isOwn) {
        LOANS.compute(SYNC.require(semaphore), (_, known) -> {
            Loans loans = known == null ? new Loans() : known;
            int left = count;
            List<Object> borrowers = new ArrayList<>(loans.counts.keySet());
            for (Object borrower : borrowers.reversed()) {
                left -= isOwn.test(borrower) ? loans.end(borrower, left) : 0;
            }
            int kept = kept(semaphore);
            if (left > 0 && kept > 0) {
                setKept(semaphore, kept - left);
                left = Math.max(left - kept, 0);
            }
            for (Object borrower : borrowers) {
                left -= loans.end(borrower, left);
            }
            return loans.total == 0 ? null : loans;
        });
    }

    /** Returns how many the borrower still had, which are no longer counted. */
    public static int settle(Semaphore semaphore, Object borrower) {
        int[] had = {0};
        LOANS.computeIfPresent(SYNC.require(semaphore), (_, loans) -> {
            had[0] = loans.end(borrower, Integer.MAX_VALUE);
            setKept(semaphore, kept(semaphore) + had[0]);
            return loans.total == 0 ? null : loans;
        });
        return had[0];
    }

    /** Frees what the borrower still has. That is one step to a saver, so the calling thread needs no frame. */
    public static void giveBack(Semaphore semaphore, Object borrower) {
        LOANS.computeIfPresent(SYNC.require(semaphore), (sync, loans) -> {
            ((AbstractQueuedSynchronizer) sync).releaseShared(loans.end(borrower, Integer.MAX_VALUE));
            return loans.total == 0 ? null : loans;
        });
    }

    /** Applies the function to the number of borrowed permits, which stays as it is meanwhile. */
    static int withTotal(Semaphore semaphore, IntUnaryOperator function) {
        int[] result = {0};
        LOANS.compute(SYNC.require(semaphore), (_, loans) -> {
            result[0] = function.applyAsInt(loans == null ? 0 : loans.total);
            return loans;
        });
        return result[0];
    }
}
