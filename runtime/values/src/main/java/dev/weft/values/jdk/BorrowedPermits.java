package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.loop.SpinLock;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.function.IntConsumer;

/**
 * Who has one semaphore's permits. Those that running calls have <em>borrowed</em> are saved as free. Those that calls
 * have <em>kept</em> beyond their return are saved as taken, and their number with them.
 */
public final class BorrowedPermits {
    /** What a semaphore's state has. */
    record Saved(int free, int kept) {}

    private static final FieldSlot SYNC = FieldSlot.of(JdkField.SEMAPHORE_SYNC);

    /** By the semaphore's sync, which a subclass shares with the plain copy that is written for it. */
    private static final WeakIdentityMap<BorrowedPermits> ALL = new WeakIdentityMap<>();

    private final SpinLock lock = new SpinLock();

    /** Each borrower's count, which is above 0. The oldest comes first. */
    private final SequencedMap<Object, Integer> loans = new LinkedHashMap<>();

    /** The running borrowers that a holder's release has repaid. Such a release may yet be undone. */
    private final Set<Object> repaidInHold = new HashSet<>();

    private int borrowed;
    private int kept;

    private BorrowedPermits() {}

    public static BorrowedPermits of(Semaphore semaphore) {
        Object sync = SYNC.require(semaphore);
        BorrowedPermits known = ALL.get(sync);
        return known != null ? known : ALL.putIfAbsent(sync, new BorrowedPermits());
    }

    public void borrow(Object borrower, int count) {
        try (var _ = lock.lock()) {
            loans.merge(borrower, count, Integer::sum);
            borrowed += count;
        }
    }

    public boolean anyAreBorrowed() {
        try (var _ = lock.lock()) {
            return borrowed > 0;
        }
    }

    public void keep(int count) {
        try (var _ = lock.lock()) {
            addKept(count);
        }
    }

    /**
     * A release is for the thread's own permit, else for one that is kept, else for the oldest loan.
     *
     * @param own the borrowers that are the releasing thread
     * @param inHold whether the release is part of a hold
     * @return how many it has taken off each other borrower
     */
    public Map<Object, Integer> release(int count, List<?> own, boolean inHold) {
        try (var _ = lock.lock()) {
            int left = count;
            for (Object borrower : own) {
                left -= end(borrower, left);
            }
            int ofKept = Math.min(kept, left);
            kept -= ofKept;
            left -= ofKept;
            Map<Object, Integer> repaid = new HashMap<>();
            while (left > 0 && !loans.isEmpty()) {
                Object oldest = loans.sequencedKeySet().getFirst();
                int ended = end(oldest, left);
                repaid.put(oldest, ended);
                left -= ended;
            }
            if (inHold) {
                repaidInHold.addAll(repaid.keySet());
            }
            return repaid;
        }
    }

    /** The borrower keeps what it still has. Returns whether it has any, or would have but for a holder's release. */
    public boolean settle(Object borrower) {
        try (var _ = lock.lock()) {
            int had = end(borrower, Integer.MAX_VALUE);
            addKept(had);
            return repaidInHold.remove(borrower) || had > 0;
        }
    }

    /** Frees what the borrower still has, and runs no override for that. */
    public static void giveBack(Semaphore semaphore, Object borrower) {
        BorrowedPermits permits = of(semaphore);
        int had;
        try (var _ = permits.lock.lock()) {
            had = permits.end(borrower, Integer.MAX_VALUE);
            permits.repaidInHold.remove(borrower);
        }
        syncOf(semaphore).releaseShared(had);
    }

    /** What the JDK's own methods work on. */
    public static AbstractQueuedSynchronizer syncOf(Semaphore semaphore) {
        return (AbstractQueuedSynchronizer) SYNC.require(semaphore);
    }

    /** The semaphore must be of the JDK's own class. */
    static Saved save(Semaphore semaphore) {
        BorrowedPermits permits = of(semaphore);
        try (var _ = permits.lock.lock()) {
            return new Saved(semaphore.availablePermits() + permits.borrowed, permits.kept);
        }
    }

    /** Has the semaphore's count set to what was saved, less what running calls still have. */
    void restore(Saved saved, IntConsumer setCount) {
        try (var _ = lock.lock()) {
            kept = saved.kept;
            setCount.accept(saved.free - borrowed);
        }
    }

    private void addKept(int count) {
        kept = Math.clamp((long) kept + count, 0, Integer.MAX_VALUE);
    }

    /** Takes at most that many off the borrower, and returns how many. */
    private int end(Object borrower, int most) {
        int had = loans.getOrDefault(borrower, 0);
        int ended = Math.min(had, most);
        if (ended == had) {
            loans.remove(borrower);
        } else {
            loans.put(borrower, had - ended);
        }
        borrowed -= ended;
        return ended;
    }
}
