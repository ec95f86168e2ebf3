package dev.weft.values.jdk;

import dev.weft.values.reflect.FieldSlot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How many of each semaphore's permits running calls have borrowed. They are saved as free. */
public final class BorrowedPermits {
    private static final FieldSlot SYNC = FieldSlot.of(Semaphore.class, "sync");

    /** One semaphore's borrowers, the oldest first. Only the total is read outside the map's {@code compute}. */
    private static final class Loans {
        final SequencedMap<Object, Integer> counts = new LinkedHashMap<>();
        final AtomicInteger total = new AtomicInteger();

        /** Returns how many of them the borrower had. */
        int end(Object borrower, int most) {
            int had = counts.getOrDefault(borrower, 0);
            int ended = Math.min(had, most);
            if (ended == had) {
                counts.remove(borrower);
            } else {
                counts.put(borrower, had - ended);
            }
            total.addAndGet(-ended);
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
            loans.total.addAndGet(count);
            return loans;
        });
    }

    /**
     * Permits have no owner. Those that the releaser has not borrowed itself, it gives back for those others that pass the
     * test. Returns how many that was for each.
     */
    public static Map<Object, Integer> release(
            Semaphore semaphore, @Nullable Object releaser, int count, Predicate<Object> others) {
        if (LOANS.isEmpty()) {
            return Map.of();
        }
        Map<Object, Integer> repaid = new HashMap<>();
        LOANS.computeIfPresent(SYNC.require(semaphore), (_, loans) -> {
            int left = count - (releaser == null ? 0 : loans.end(releaser, count));
            for (Object borrower : left == 0 ? List.of() : List.copyOf(loans.counts.keySet())) {
                if (left > 0 && others.test(borrower)) {
                    int ended = loans.end(borrower, left);
                    repaid.put(borrower, ended);
                    left -= ended;
                }
            }
            return loans.total.get() == 0 ? null : loans;
        });
        return repaid;
    }

    /** Returns how many the borrower still had, which are no longer counted. */
    public static int settle(Semaphore semaphore, Object borrower) {
        int[] had = {0};
        LOANS.computeIfPresent(SYNC.require(semaphore), (_, loans) -> {
            had[0] = loans.end(borrower, Integer.MAX_VALUE);
            return loans.total.get() == 0 ? null : loans;
        });
        return had[0];
    }

    static int of(Semaphore semaphore) {
        Loans loans = LOANS.get(SYNC.require(semaphore));
        return loans == null ? 0 : loans.total.get();
    }
}
