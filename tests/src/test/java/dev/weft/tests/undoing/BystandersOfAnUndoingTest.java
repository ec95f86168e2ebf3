package dev.weft.tests.undoing;

import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.outcome;
import static dev.weft.tests.undoing.Undone.undone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A transaction is undone while another call, which uses nothing that it wrote, waits with its stack. */
@OnCluster(nodes = 1)
class BystandersOfAnUndoingTest {
    @Shared
    static class Shop {
        private final Map<String, Integer> prices = new HashMap<>(Map.of("a", 1, "b", 2));
        private final Map<String, Integer> counts = new ConcurrentHashMap<>();
        private final ReentrantLock reporting = new ReentrantLock();
        int orders;

        synchronized void order() {
            orders += prices.computeIfAbsent("a", _ -> 1);
        }

        synchronized void sell() {
            counts.merge("sold", 1, Integer::sum);
        }

        String quote(Box gate, boolean byAList) throws InterruptedException {
            List<Map<String, Integer>> quotes = List.of(new HashMap<>(), new LinkedHashMap<>(), new TreeMap<>());
            synchronized (this) {
                for (var price : prices.entrySet()) {
                    for (var quote : quotes) {
                        quote.put(price.getKey(), price.getValue());
                    }
                }
            }
            pause(gate);
            for (var quote : quotes) {
                for (var line : byAList ? new ArrayList<>(quote.entrySet()) : quote.entrySet()) {
                    line.setValue(line.getValue() * 2);
                }
            }
            return quotes.stream().map(quote -> quote.get("b")).toList().toString();
        }

        String report(Box gate) throws InterruptedException {
            reporting.lock();
            try {
                int reports = counts.getOrDefault("reports", 0);
                pause(gate);
                counts.put("reports", reports + 1);
                return "reported";
            } finally {
                reporting.unlock();
            }
        }

        /** It can be overridden, so its caller keeps its stack. */
        void pause(Box gate) throws InterruptedException {
            gate.awaitCount(gate.add(1) + 1);
            Staying.here();
        }
    }

    private interface Call {
        String run(Shop shop, Box gate) throws InterruptedException;
    }

    private static String beside(Consumer<Shop> work, Call call) throws Exception {
        Shop shop = Weft.get(Shop.class, freshKey());
        Box gate = Box.fresh();
        work.accept(shop);
        LogicalThread<String> caller = Weft.start(() -> call.run(shop, gate));
        gate.awaitCount(1);
        undone(() -> work.accept(shop));
        gate.add(1);
        return outcome(caller);
    }

    @Test
    void aLoopChangesTheEntriesOfALocalMap() throws Exception {
        assertThat(beside(Shop::order, (shop, gate) -> shop.quote(gate, false))).isEqualTo("[4, 4, 4]");
    }

    @Test
    @Tag("long")
    @KnownBug(value = "local-entry-is-refused", failsWith = "but was: \"refused\"")
    void alsoByWayOfAList() throws Exception {
        assertThat(beside(Shop::order, (shop, gate) -> shop.quote(gate, true))).isEqualTo("[4, 4, 4]");
    }

    @Test
    @Tag("long")
    @KnownBug(value = "locked-bystander-fails", failsWith = "but was: \"failed\"")
    void aCallUnderAPrivateLockChangesAnotherKey() throws Exception {
        assertThat(beside(Shop::sell, Shop::report)).isEqualTo("reported");
    }
}
