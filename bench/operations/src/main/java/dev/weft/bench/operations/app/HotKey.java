package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Callers that each charge one of many accounts, and then one hub. */
public final class HotKey {
    private static final int CALLERS = 256;
    private static final int ACCOUNTS = 10_000;

    public enum Way {
        PLAIN,
        /** The hub's monitor is kept over one call to the account, and no save. No protocol that decides elsewhere can keep it for less. */
        ROUND_TRIP,
        ATOMIC,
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
    }

    private HotKey() {}

    static String run(Way way, int seconds) throws Exception {
        Account hub = Weft.get(Account.class, "hub");
        long before = hub.charged();
        AtomicLong told = new AtomicLong();
        String figures = Callers.flatOut(CALLERS, seconds, () -> {
            pay(way, Weft.get(Account.class, "A-" + ThreadLocalRandom.current().nextInt(ACCOUNTS)), hub);
            told.incrementAndGet();
        });
        Callers.expect(hub.charged() - before == told.get(), "the hub's sum");
        return figures;
    }

    private static void pay(Way way, Account account, Account hub) {
        switch (way) {
            case PLAIN -> account.chargeWith(hub);
            case ROUND_TRIP -> hub.chargeWith(account);
            case ATOMIC ->
                Weft.atomically(() -> {
                    account.chargeWith(hub);
                    return true;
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
