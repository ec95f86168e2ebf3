package dev.weft.values.jdk;

import dev.weft.values.reflect.FieldSlot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

    /**
     * Permits have no owner. Those that the releaser has not borrowed itself, it gives back for its givers, and then for those
     * others that pass the test. Returns how many that was for each.
     */
    public static Map<Object, Integer> release(
            Semaphore semaphore, @Nullable Object releaser, int count, List<?> givers, Predicate<Object> others) {
        if (LOANS.isEmpty()) {
            return Map.of();
        }
        Map<Object, Integer> repaid = new HashMap<>();
        LOANS.computeIfPresent(SYNC.require(semaphore), (_, loans) -> {
            int left = count - (releaser == null ? 0 : loans.end(releaser, count));
            List<Object> borrowers = new ArrayList<>(givers);
            borrowers.addAll(left == 0 ? List.of() : loans.counts.keySet());
            for (Object borrower : borrowers) {
                if (left > 0
                        && loans.counts.containsKey(borrower)
                        && (givers.contains(borrower) || others.test(borrower))) {
                    int ended = loans.end(borrower, left);
                    repaid.put(borrower, ended);
                    left -= ended;
                }
            }
            return loans.total == 0 ? null : loans;
        });
        return repaid;
    }

    /** Returns how many the borrower still had, which are no longer counted. */
    public static int settle(Semaphore semaphore, Object borrower) {
        int[] had = {0};
        LOANS.computeIfPresent(SYNC.require(semaphore), (_, loans) -> {
            had[0] = loans.end(borrower, Integer.MAX_VALUE);
            return loans.total == 0 ? null : loans;
        });
        return had[0];
    }

    public static boolean has(Semaphore semaphore, Object borrower) {
        boolean[] has = {false};
        LOANS.computeIfPresent(SYNC.require(semaphore), (_, loans) -> {
            has[0] = loans.counts.containsKey(borrower);
            return loans;
        });
        return has[0];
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
