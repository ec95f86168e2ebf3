package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.outcome;
import static dev.weft.tests.undoing.Undone.undone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A call that has a replaced part in a local variable neither loses a write to it, nor saves what was undone in it. */
@OnCluster(nodes = 3)
class UnseenPartsTest {
    static final class Booking {
        int pallets = 5;
    }

    @Shared
    static class Dock {
        private final List<Booking> bookings = new ArrayList<>();
        private int free = 100;

        /** Only the handler uses the booking after the call. */
        String book(Bank bank) throws InterruptedException {
            Booking booking = new Booking();
            synchronized (this) {
                bookings.add(booking);
                free -= booking.pallets;
            }
            try {
                bank.decline();
            } catch (IllegalStateException _) {
                synchronized (this) {
                    bookings.remove(booking);
                    free += booking.pallets;
                }
            }
            return "declined";
        }

        synchronized void enlargeAll() {
            for (Booking each : bookings) {
                each.pallets += 20;
                free -= 20;
            }
        }

        synchronized String show() {
            return free + " free, " + bookings.size() + " booked";
        }
    }

    @Shared
    static class Bank {
        void decline() throws InterruptedException {
            Turnstile.beside(this).pass();
            Staying.here();
            throw new IllegalStateException("declined");
        }
    }

    @Test
    void aPartThatOnlyAHandlerUsesCounts() throws Exception {
        Dock dock = Weft.get(Dock.class, freshKey());
        var booker = Weft.start(() -> dock.book(Weft.get(Bank.class, Weft.keyOf(dock))));
        Turnstile.beside(dock).awaitArrival();
        undone(dock::enlargeAll);
        Turnstile.beside(dock).open();
        assertThat(outcome(booker) + ", " + dock.show())
                .isIn("declined, 100 free, 0 booked", "failed, 95 free, 1 booked");
    }

    @Shared
    static class Depot {
        private final Deque<Booking> bookings = new ArrayDeque<>(List.of(new Booking()));

        String dispatch(Driver driver) {
            Booking first;
            synchronized (this) {
                first = bookings.getFirst();
            }
            driver.offer(this);
            synchronized (this) {
                first.pallets++;
            }
            return "returned";
        }

        /** A view cannot be copied, so the result is refused. */
        synchronized Collection<String> take() {
            bookings.removeFirst();
            return new HashMap<String, String>().keySet();
        }

        synchronized int pallets() {
            return bookings.getFirst().pallets;
        }
    }

    @Shared
    static class Driver {
        boolean offer(Depot depot) {
            try {
                return depot.take().isEmpty();
            } catch (RefusedError _) {
                return false;
            }
        }
    }

    /** The caller unwinds if the driver is on another node, as most are. */
    @Test
    void theCallerOfARefusedHoldLosesNoWrite() throws Exception {
        for (int i = 0; i < 20; i++) {
            Depot depot = Weft.get(Depot.class, freshKey());
            var caller = Weft.start(() -> depot.dispatch(Weft.get(Driver.class, freshKey())));
            assertThat(outcome(caller) + " " + depot.pallets()).isIn("returned 6", "refused 5");
        }
    }

    /** Its method has the name of one that gives an element in the JDK's collections. */
    static final class Rates {
        final Map<String, Integer> byLane = new HashMap<>(Map.of("a", 1));

        Map.Entry<String, Integer> first() {
            return byLane.entrySet().iterator().next();
        }
    }

    @Shared
    static class Tariff {
        private final Rates rates = new Rates();

        @SuppressWarnings("UnusedVariable") // only a save reads it
        private Object note = "";

        String raiseAfter(Turnstile turnstile) throws InterruptedException {
            Map.Entry<String, Integer> rate = rates.first();
            turnstile.pass();
            rate.setValue(9);
            return "raised";
        }

        String raiseAfterARefusal() {
            Map.Entry<String, Integer> rate = rates.byLane.entrySet().iterator().next();
            try {
                var _ = Weft.get(Clerk.class, Weft.keyOf(this)).reset(this);
            } catch (RefusedError _) {
                rate.setValue(9);
            }
            return "raised";
        }

        /** The entries that the map has after the undoing can be changed, and so can a new one. */
        void raiseAllAfterARefusal() {
            try {
                synchronized (this) {
                    rates.byLane.put("b", 2);
                    note = rates.byLane.keySet();
                }
            } catch (RefusedError _) {
                rates.byLane.put("c", 3);
                rates.byLane.entrySet().forEach(rate -> rate.setValue(9));
            }
        }

        synchronized Collection<String> reset(boolean isRefused) {
            rates.byLane.remove("a");
            rates.byLane.put("a", 2);
            return isRefused ? rates.byLane.keySet() : List.of();
        }

        synchronized int rate() {
            return rates.byLane.get("a");
        }
    }

    @Shared
    static class Clerk {
        int reset(Tariff tariff) {
            return tariff.reset(true).size();
        }
    }

    @Test
    void anEntryThatAHelperHasGivenOutLosesNoWrite() throws Exception {
        Tariff tariff = Weft.get(Tariff.class, freshKey());
        var raiser = Weft.start(() -> tariff.raiseAfter(Turnstile.beside(tariff)));
        Turnstile.beside(tariff).awaitArrival();
        undone(() -> tariff.reset(false));
        Turnstile.beside(tariff).open();
        assertThat(outcome(raiser) + " " + tariff.rate()).isIn("raised 9", "failed 1", "refused 1");
    }

    @Test
    void aCallGoesOnWithTheEntriesThatItsRefusedHoldHasLeft() {
        Tariff tariff = Weft.get(Tariff.class, freshKey());
        tariff.raiseAllAfterARefusal();
        assertThat(tariff.rate()).isEqualTo(9);
    }

    @Test
    void anEntryThatTheCallersOwnRefusedHoldHasRemovedLosesNoWrite() throws Exception {
        Tariff tariff = Weft.get(Tariff.class, freshKey());
        assertThat(outcome(Weft.start(tariff::raiseAfterARefusal)) + " " + retrying(tariff::rate))
                .isIn("raised 9", "failed 1", "refused 1");
    }
}
