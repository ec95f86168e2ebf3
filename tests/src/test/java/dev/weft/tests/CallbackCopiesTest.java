package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A change to a callback's copy must reach the original or be refused, and a refusal must cost no other write. */
@OnCluster(nodes = 1)
class CallbackCopiesTest {
    private final String key = UUID.randomUUID().toString();

    static final class Booking {
        String carrier = "nobody";
    }

    @Shared
    static class Dock {
        private final Booking booking = new Booking();
        private final AtomicInteger visits = new AtomicInteger();
        private final List<Runnable> listeners = new ArrayList<>();

        synchronized void withBooking(Consumer<Booking> action) {
            action.accept(booking);
        }

        synchronized void withVisits(Consumer<AtomicInteger> action) {
            action.accept(visits);
        }

        synchronized String carrier() {
            return booking.carrier;
        }

        synchronized void listen(Runnable listener) {
            listeners.add(listener);
        }

        synchronized void fire() {
            listeners.forEach(Runnable::run);
        }
    }

    @Shared
    static class Carrier {
        private int calls;

        private final class Signer implements Runnable {
            private final Booking booking;

            Signer(Booking booking) {
                this.booking = booking;
            }

            @Override
            public void run() {
                booking.carrier = name();
            }
        }

        String name() {
            return "Kestrel";
        }

        String signWhatACallbackHasCollected(Dock dock) {
            List<Booking> collected = new ArrayList<>();
            synchronized (dock) {
                dock.withBooking(booking -> collected.add(booking));
                try {
                    collected.getFirst().carrier = name();
                } catch (RefusedError e) {
                    return "refused";
                }
            }
            return dock.carrier();
        }

        String signByAKeptListener(Dock dock) {
            Booking booking = new Booking();
            try {
                dock.listen(new Signer(booking));
                dock.fire();
            } catch (RefusedError e) {
                return "refused";
            }
            return booking.carrier;
        }

        void visit(Dock dock) {
            dock.withVisits(this::count);
        }

        synchronized void count(AtomicInteger visits) {
            calls++;
            visits.incrementAndGet();
        }

        synchronized int calls() {
            return calls;
        }
    }

    private Dock dock() {
        return Weft.get(Dock.class, key);
    }

    private Carrier carrier() {
        return Weft.get(Carrier.class, key);
    }

    @Test
    @KnownBug(value = "kept-argument", failsWith = "\\[the dock's booking].*\"nobody\"")
    void aChangeToAKeptArgumentThatNoStateHasTakenInIsNotLost() {
        assertThat(carrier().signWhatACallbackHasCollected(dock()))
                .as("the dock's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    @KnownBug(value = "kept-listener", failsWith = "\\[the sender's booking].*\"nobody\"")
    void norIsAKeptListenersChangeToWhatItsOwnFieldHolds() {
        assertThat(carrier().signByAKeptListener(dock()))
                .as("the sender's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    @KnownBug(value = "refused-callback-is-undone", failsWith = "\\[the callback's other write].*but was: 0")
    void aRefusedChangeLeavesTheOtherWritesOfASynchronizedCallback() {
        assertThatThrownBy(() -> carrier().visit(dock())).isInstanceOf(RefusedError.class);
        assertThat(carrier().calls()).as("the callback's other write").isOne();
    }
}
