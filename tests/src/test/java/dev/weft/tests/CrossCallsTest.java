package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two objects on one node call each other without their monitors, so each is saved by a thread that is inside the other. */
@OnCluster
class CrossCallsTest {
    private static final int PAYERS = 4;
    private static final int PAYMENTS = 100;

    /** Its saves are long, so they run on several carriers. */
    @Shared
    static class Purse {
        private final Set<String> receipts = new HashSet<>();
        private int deposits;

        synchronized void fill() {
            for (int i = 0; i < 50_000; i++) {
                receipts.add("old " + i);
            }
        }

        void pay(Purse other) {
            for (int i = 0; i < PAYMENTS; i++) {
                other.deposit();
            }
        }

        synchronized void deposit() {
            receipts.add("new " + deposits++);
        }

        synchronized int deposits() {
            return deposits;
        }
    }

    @Test
    void theirSavesDoNotWaitForEachOther() throws Exception {
        List<Purse> purses = List.of(Weft.get(Purse.class, "{purses}/a"), Weft.get(Purse.class, "{purses}/b"));
        purses.forEach(Purse::fill);
        List<LogicalThread<?>> payers = new ArrayList<>();
        for (int i = 0; i < PAYERS; i++) {
            Purse from = purses.get(i % 2);
            Purse to = purses.get(1 - i % 2);
            payers.add(Weft.start(() -> {
                from.pay(to);
                return null;
            }));
        }
        for (LogicalThread<?> payer : payers) {
            payer.join(EVENTUALLY);
        }
        assertThat(purses).extracting(Purse::deposits).containsOnly(PAYERS / 2 * PAYMENTS);
    }
}
