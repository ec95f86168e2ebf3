package dev.weft.tests.transactions;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static dev.weft.tests.harness.Watch.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.Action;
import dev.weft.Atomic;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A transaction commits where its last call ends, and only if nothing can follow that call. */
@OnCluster(nodes = 3)
class LastCallsTest {
    @Shared
    static class Hub {
        private long charged;
        private boolean wasLast;

        synchronized long charge(long amount) {
            wasLast = CurrentThreads.require().mayCallLast();
            charged += amount;
            if (amount < 0) {
                throw new IllegalArgumentException("declined");
            }
            return charged;
        }

        synchronized long charged() {
            return charged;
        }

        synchronized boolean wasLast() {
            return wasLast;
        }

        /** It takes no monitor. */
        long peek() {
            return charged;
        }

        /** The thread begins on this node, so its look comes before the undoing unless that is awaited. */
        long sumOfLooksAfterUndoings() throws Exception {
            String key = Weft.keyOf(this);
            return Weft.start(() -> lookAfterUndoings(Weft.get(Hub.class, key))).join();
        }

        List<Long> chargeForAList() {
            return new ArrayList<>(List.of(charge(1)));
        }
    }

    /** It is plain. */
    @Shared
    static class Account {
        private long paid;
        private long refusals;

        synchronized void pay(Hub hub, long amount) {
            paid += amount;
            hub.charge(amount);
        }

        @Atomic
        synchronized long payAtomically(Hub hub) {
            pay(hub, 1);
            return paid;
        }

        synchronized void payThrough(Account other, Hub hub, long amount) {
            paid += amount;
            other.pay(hub, amount);
        }

        void payInABlock(Hub hub) {
            synchronized (this) {
                paid++;
                hub.charge(1);
            }
        }

        synchronized void payAfterwards(Hub hub) {
            hub.charge(1);
            paid++;
        }

        synchronized void payOrNote(Hub hub, long amount) {
            paid++;
            try {
                hub.charge(amount);
            } catch (IllegalArgumentException _) {
                refusals++;
            }
        }

        synchronized void payOrNoteAnyFailure(Hub hub) {
            paid++;
            try {
                hub.charge(1);
            } catch (Throwable _) {
                refusals++;
            }
        }

        synchronized void close(Hub hub, boolean writesLate) {
            Weft.delete(Account.class, Weft.keyOf(this));
            if (writesLate) {
                paid++;
            }
            hub.charge(1);
        }

        synchronized String payForAReceipt(Hub hub, int length) {
            paid++;
            String receipt = "x".repeat(length);
            hub.charge(1);
            return receipt;
        }

        synchronized long paid() {
            return paid;
        }

        synchronized long refusals() {
            return refusals;
        }
    }

    /** It is plain, and large enough to be saved by patches. */
    @Shared
    static class Ledger {
        private final Map<Integer, List<Long>> pages = new HashMap<>();

        Ledger() {
            for (int i = 0; i < 5_000; i++) {
                pages.put(i, new ArrayList<>(List.of(0L)));
            }
        }

        synchronized void book(Hub hub, int number, boolean writesFirst, long amount) {
            List<Long> page = pages.getOrDefault(number, List.of());
            if (writesFirst) {
                page.add(1L);
            }
            try {
                hub.charge(amount);
            } catch (IllegalArgumentException _) {
                page.add(100L);
            }
        }

        synchronized long sum() {
            return pages.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    private static <T> T fresh(Class<T> type) {
        return Weft.get(type, UUID.randomUUID().toString());
    }

    /** A node proves its classes plain in the background, and takes no account's call for the last until then. */
    private static void assertLast(Hub hub, Action<@Nullable Object, Exception> transaction) throws Exception {
        eventually(() -> {
            transaction.run();
            return hub.wasLast();
        });
    }

    private static void assertNotLast(Hub hub, Action<@Nullable Object, Exception> body) throws Exception {
        for (int i = 0; i < 3; i++) {
            Weft.atomically(body);
            assertThat(hub.wasLast()).isFalse();
        }
    }

    private static long lookAfterUndoings(Hub hub) {
        long sum = 0;
        for (int i = 0; i < 200; i++) {
            try {
                Weft.atomically(() -> hub.charge(-1));
            } catch (IllegalArgumentException _) {
                sum += hub.peek();
            }
        }
        return sum;
    }

    private static @Nullable Object nothing(Runnable work) {
        work.run();
        return null;
    }

    @Test
    void aCallThatOnlyReturnsFollowIsTheLast() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        Account other = fresh(Account.class);
        assertLast(hub, () -> Weft.atomically(() -> hub.charge(1) + 1));
        assertLast(hub, () -> account.payAtomically(hub));
        assertLast(hub, () -> Weft.atomically(() -> account.payAtomically(hub)));
        assertLast(
                hub,
                () -> Weft.atomically(() -> {
                    account.payThrough(other, hub, 1);
                    return null;
                }));
        assertLast(
                hub,
                () -> Weft.atomically(() -> {
                    account.payInABlock(hub);
                    return true;
                }));
        assertLast(
                hub,
                () -> Weft.atomically(() -> {
                    synchronized (hub) {
                        return hub.charge(1);
                    }
                }));
        assertLast(
                hub,
                () -> Weft.atomically("id-" + UUID.randomUUID(), () -> {
                    account.pay(hub, 1);
                    return null;
                }));
    }

    @Test
    void alsoInATask() throws Exception {
        Hub hub = fresh(Hub.class);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            executor.submit(() -> Weft.atomically(() -> hub.charge(1))).get();
            assertThat(hub.wasLast()).isTrue();
            executor.submit(() -> Weft.start(() -> Weft.atomically(() -> hub.charge(1)))
                            .join())
                    .get();
            assertThat(hub.wasLast()).isTrue();
        }
    }

    @Test
    void oneThatAnythingElseMayFollowIsNot() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        assertLast(hub, () -> account.payAtomically(hub));
        assertNotLast(hub, () -> hub.charge(1) + account.paid());
        assertNotLast(hub, () -> 1 / hub.charge(1));
        assertNotLast(hub, hub::chargeForAList);
        assertNotLast(hub, () -> nothing(() -> hub.charge(1)));
        assertNotLast(hub, () -> Stream.of(1L).map(hub::charge).toList());
        assertNotLast(hub, () -> Weft.atomically(() -> hub.charge(1)) + account.paid());
        assertNotLast(hub, () -> account.payAtomically(hub) + account.paid());
        assertNotLast(hub, () -> {
            account.payAfterwards(hub);
            return null;
        });
        assertNotLast(hub, () -> {
            account.payOrNoteAnyFailure(hub);
            return null;
        });
        assertNotLast(hub, () -> {
            for (int i = 0; i < 2; i++) {
                hub.charge(1);
            }
            return null;
        });
    }

    @Test
    void likeCallsInOneLineAreToldApart() throws Exception {
        Hub first = fresh(Hub.class);
        Hub second = fresh(Hub.class);
        for (long i = 1; i <= 3; i++) {
            assertThat(Weft.atomically(() -> first.charge(1) + second.charge(1)))
                    .isEqualTo(2 * i);
            assertThat(first.wasLast()).isFalse();
            assertThat(second.wasLast()).isTrue();
        }
    }

    @Test
    void aLastCallThatThrowsUndoesItsCallers() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        Account other = fresh(Account.class);
        assertLast(hub, () -> other.payAtomically(hub));
        long before = hub.charged();
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    account.payThrough(other, hub, -1);
                    return null;
                }))
                .hasMessage("declined");
        assertThat(List.of(account.paid(), other.paid(), hub.charged())).containsExactly(0L, before, before);
    }

    @Test
    void andItsThreadThenFindsNoneOfItsWrites() throws Exception {
        assertThat(fresh(Hub.class).sumOfLooksAfterUndoings()).isZero();
    }

    @Test
    void aCallerThatIsRefusedAsItReturnsUndoesAll() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        assertLast(hub, () -> account.payAtomically(hub));
        long before = hub.charged();
        Throwable late = catchThrowable(() -> Weft.atomically(() -> {
            account.close(hub, true);
            return null;
        }));
        assertThat(hub.charged()).isEqualTo(before);
        assertThat(late).isInstanceOf(RefusedError.class).hasMessageContaining("deleted by its own method");
        assertThat(account.paid()).isEqualTo(before);

        Weft.atomically(() -> {
            account.close(hub, false);
            return null;
        });
        assertThat(List.of(account.paid(), hub.charged())).containsExactly(0L, before + 1);
    }

    @Test
    void soDoesOneWhoseResultIsTooLarge() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        assertLast(hub, () -> account.payAtomically(hub));
        long before = hub.charged();
        Throwable large = catchThrowable(() -> Weft.atomically(() -> account.payForAReceipt(hub, 33 << 20)));
        assertThat(List.of(account.paid(), hub.charged())).containsExactly(before, before);
        assertThat(large).isInstanceOf(RefusedError.class);
    }

    @Test
    void aLargeCallerSavesWhatItChangesBeforeAndAfterALastCall() throws Exception {
        Hub hub = fresh(Hub.class);
        Ledger ledger = fresh(Ledger.class);
        String key = Weft.keyOf(ledger);
        assertLast(
                hub,
                () -> Weft.atomically(() -> {
                    ledger.book(hub, 0, false, 1);
                    return null;
                }));
        for (int i = 0; i < 8; i++) {
            int number = i;
            Weft.atomically(() -> {
                ledger.book(hub, number, number % 2 == 0, number % 4 < 2 ? 1 : -1);
                return null;
            });
        }
        assertThat(ledger.sum()).isEqualTo(404);
        assertThat(Weft.scan(Ledger.class, stored -> Weft.keyOf(stored).equals(key), Ledger::sum))
                .as("the stored state")
                .containsExactly(404L);
    }

    @Test
    void aLimitThatEndsTheWaitForTheLastObjectUndoesAll() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        assertLast(hub, () -> account.payAtomically(hub));
        long before = hub.charged();
        String id = UUID.randomUUID().toString();
        Action<@Nullable Object, RuntimeException> payment = () -> Weft.atomically(id, () -> {
            account.pay(hub, 1);
            return null;
        });
        synchronized (hub) {
            assertThatThrownBy(() -> Weft.start(() -> Weft.within(Duration.ofMillis(300), payment))
                            .join())
                    .hasCauseInstanceOf(TimeoutException.class);
        }
        assertThat(List.of(account.paid(), hub.charged())).containsExactly(before, before);
        payment.run();
        payment.run();
        assertThat(List.of(account.paid(), hub.charged())).containsExactly(before + 1, before + 1);
    }

    @Test
    void aHandlerThatCatchesWhatTheLastCallThrowsHasItsWritesSaved() throws Exception {
        Hub hub = fresh(Hub.class);
        Account account = fresh(Account.class);
        assertLast(hub, () -> account.payAtomically(hub));
        Weft.atomically(() -> {
            account.payOrNote(hub, -1);
            return null;
        });
        assertThat(hub.wasLast()).isTrue();
        assertThat(account.refusals()).isEqualTo(1);

        long charged = hub.charged();
        assertThat(Weft.atomically(() -> {
                    try {
                        account.pay(hub, -1);
                        return "paid";
                    } catch (IllegalArgumentException e) {
                        return e.getMessage();
                    }
                }))
                .isEqualTo("declined");
        assertThat(hub.charged()).as("what the body has let stand").isEqualTo(charged - 1);
    }

    @Test
    void anIdTakesEffectOnceAndKeepsTheResultThatWasReturned() {
        Hub hub = fresh(Hub.class);
        String id = UUID.randomUUID().toString();
        for (long amount : List.of(1L, -1L)) {
            for (int i = 0; i < 2; i++) {
                String outcome = Weft.atomically(id + amount, () -> {
                    try {
                        hub.charge(amount * (amount + 2) * 10);
                        return null;
                    } catch (IllegalArgumentException e) {
                        return e.getMessage();
                    }
                });
                assertThat(outcome).isEqualTo(amount < 0 ? "declined" : null);
                assertThat(hub.wasLast()).isTrue();
            }
        }
        assertThat(hub.charged()).isEqualTo(20);
    }

    @Test
    void readersBesideACrowdOfPaymentsSeeNoPart() throws Exception {
        Hub hub = fresh(Hub.class);
        List<Account> accounts =
                Stream.generate(() -> fresh(Account.class)).limit(8).toList();
        AtomicLong told = new AtomicLong();
        joinAll(startMany(16, () -> {
            for (int i = 0; i < 30; i++) {
                ThreadLocalRandom random = ThreadLocalRandom.current();
                Account account = accounts.get(random.nextInt(accounts.size()));
                long amount = random.nextInt(5) == 0 ? -1 : 1;
                try {
                    Weft.atomically(() -> {
                        account.pay(hub, amount);
                        return null;
                    });
                    told.incrementAndGet();
                } catch (IllegalArgumentException _) {
                    assertThat(Weft.atomically(() ->
                                    accounts.stream().mapToLong(Account::paid).sum() - hub.charged()))
                            .isZero();
                }
            }
            return null;
        }));
        assertThat(hub.charged()).isEqualTo(told.get());
    }
}
