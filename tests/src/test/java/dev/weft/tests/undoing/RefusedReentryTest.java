package dev.weft.tests.undoing;

import static dev.weft.tests.undoing.Undone.freshKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A synchronized method whose result is refused has its writes undone, also if its thread held the monitor already. */
@OnCluster(nodes = 3)
class RefusedReentryTest {
    @Shared
    static class Depot {
        private final Deque<Map<String, Integer>> loads = new ArrayDeque<>(List.of(new HashMap<>(Map.of("steel", 3))));
        private int dispatches;

        /** A view cannot be copied, so the result is refused. */
        synchronized Set<String> goods(boolean takes) {
            return (takes ? loads.removeFirst() : loads.getFirst()).keySet();
        }

        synchronized void dispatch(Driver driver, boolean takes, boolean catches) {
            dispatches++;
            driver.fetch(this, takes, catches);
        }

        synchronized void load() {
            loads.add(new HashMap<>());
        }

        synchronized String show() {
            return loads.size() + " loads, " + dispatches + " dispatches";
        }
    }

    @Shared
    static class Driver {
        void fetch(Depot depot, boolean takes, boolean catches) {
            try {
                var _ = depot.goods(takes);
            } catch (RefusedError refusal) {
                if (!catches) {
                    throw refusal;
                }
            }
        }
    }

    @Test
    void theWholeHoldIsUndoneAndRefusedThoughTheErrorWasCaught() {
        Depot depot = Weft.get(Depot.class, freshKey());
        Driver driver = Weft.get(Driver.class, freshKey());
        for (boolean catches : new boolean[] {false, true}) {
            assertThatThrownBy(() -> depot.dispatch(driver, true, catches)).isInstanceOf(RefusedError.class);
            assertThat(depot.show()).isEqualTo("1 loads, 0 dispatches");
        }
    }

    @Test
    void soIsACallersBlockAtItsWaitAndWhatItThenWritesIsSaved() {
        Depot depot = Weft.get(Depot.class, freshKey());
        Driver driver = Weft.get(Driver.class, freshKey());
        synchronized (depot) {
            driver.fetch(depot, true, true);
            assertThatThrownBy(() -> depot.wait(1)).isInstanceOf(RefusedError.class);
            depot.dispatch(driver, false, true);
        }
        assertThat(depot.show()).isEqualTo("1 loads, 1 dispatches");
    }

    @Test
    void aMethodThatHasChangedNothingLeavesTheHoldAlone() {
        Depot depot = Weft.get(Depot.class, freshKey());
        Driver driver = Weft.get(Driver.class, freshKey());
        depot.dispatch(driver, false, true);
        assertThat(depot.show()).isEqualTo("1 loads, 1 dispatches");
    }

    @Test
    void alsoIfTheHolderThenChangesWhatItHasRead() {
        Depot depot = Weft.get(Depot.class, freshKey());
        Driver driver = Weft.get(Driver.class, freshKey());
        synchronized (depot) {
            driver.fetch(depot, false, true);
            depot.load();
        }
        assertThat(depot.show()).isEqualTo("2 loads, 0 dispatches");
    }

    @Test
    @KnownBug(
            value = "refused-read-undoes-a-hold",
            failsWith = "re-entered a synchronized method whose result was refused")
    void orHasChangedItBefore() {
        Depot depot = Weft.get(Depot.class, freshKey());
        Driver driver = Weft.get(Driver.class, freshKey());
        synchronized (depot) {
            depot.load();
            driver.fetch(depot, false, true);
        }
        assertThat(depot.show()).isEqualTo("2 loads, 0 dispatches");
    }
}
