package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Callers that each charge one of many accounts, and then one hub. */
public final class HotKey {
    private static final int CALLERS = 256;
    private static final int ACCOUNTS = 10_000;

    public enum Way {
        PLAIN,
        /** The hub's monitor is kept over one call to the account, and no save. */
        ROUND_TRIP,
        ATOMIC,
        /** The body itself calls the account, and then the hub. */
        ATOMIC_IN_TWO_CALLS,
        ATOMIC_WITH_ID,
        /** The hub declines one payment in ten, after its write. */
        ATOMIC_WITH_UNDOINGS,
        ATOMIC_HUB_FIRST,
        /** Another hub comes just before. */
        ATOMIC_TWO_HUBS,
        /** The body makes another call of its own afterwards, so the transaction has no last call. */
        ATOMIC_NOT_LAST,
        BLOCK
    }

    @Shared
    static class Account {
        private long charged;

        synchronized void charge() {
            charged++;
        }

        synchronized long charged() {
            return charged;
        }

        synchronized void chargeWith(Account other) {
            charged++;
            other.charge();
        }

        synchronized void chargeWith(Account first, Account second) {
            charged++;
            first.charge();
            second.charge();
        }

        synchronized void tryWith(Account other, boolean declines) {
            charged++;
            other.tryToCharge(declines);
        }

        synchronized void tryToCharge(boolean declines) {
            charged++;
            if (declines) {
                throw new IllegalArgumentException("declined");
            }
        }
    }

    private HotKey() {}

    static String run(Way way, int seconds) throws Exception {
        Account hub = Weft.get(Account.class, "hub");
        long before = hub.charged();
        AtomicLong told = new AtomicLong();
        String figures = Callers.flatOut(CALLERS, seconds, () -> {
            try {
                pay(
                        way,
                        Weft.get(
                                Account.class,
                                "A-" + ThreadLocalRandom.current().nextInt(ACCOUNTS)),
                        hub);
                told.incrementAndGet();
            } catch (IllegalArgumentException _) {
                // The hub has declined, so its sum must not count this one.
            }
        });
        Callers.expect(hub.charged() - before == told.get(), "the hub's sum");
        return figures;
    }

    @SuppressWarnings("NullAway") // an action's result may be null
    private static void pay(Way way, Account account, Account hub) {
        switch (way) {
            case PLAIN -> account.chargeWith(hub);
            case ROUND_TRIP -> hub.chargeWith(account);
            case ATOMIC ->
                Weft.atomically(() -> {
                    account.chargeWith(hub);
                    return true;
                });
            case ATOMIC_IN_TWO_CALLS ->
                Weft.atomically(() -> {
                    account.charge();
                    hub.charge();
                    return true;
                });
            case ATOMIC_WITH_ID ->
                Weft.atomically("payment-" + ThreadLocalRandom.current().nextLong(), () -> {
                    account.chargeWith(hub);
                    return null;
                });
            case ATOMIC_WITH_UNDOINGS ->
                Weft.atomically(() -> {
                    account.tryWith(hub, ThreadLocalRandom.current().nextInt(10) == 0);
                    return true;
                });
            case ATOMIC_HUB_FIRST ->
                Weft.atomically(() -> {
                    hub.chargeWith(account);
                    return true;
                });
            case ATOMIC_TWO_HUBS ->
                Weft.atomically(() -> {
                    account.chargeWith(Weft.get(Account.class, "other hub"), hub);
                    return true;
                });
            case ATOMIC_NOT_LAST ->
                Weft.atomically(() -> {
                    account.chargeWith(hub);
                    return List.of(way);
                });
            case BLOCK -> {
                account.charge();
                synchronized (hub) {
                    hub.charge();
                }
            }
        }
    }
}
