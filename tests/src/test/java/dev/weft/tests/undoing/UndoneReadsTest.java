package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.outcome;
import static dev.weft.tests.undoing.Undone.undoneAfter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** A call has read a transaction's write under a private lock, and still has that lock when the write is undone. */
@OnCluster(nodes = 1)
class UndoneReadsTest {
    enum Place {
        FIELD,
        ARRAY,
        MAP
    }

    /** When the call stores what it has read, plus one. */
    enum Store {
        UNDER_THE_LOCK,
        NEVER,
        /** It first reads again. */
        UNDER_THE_NEXT_LOCK
    }

    @Shared
    static class Till {
        private final ReentrantLock lock = new ReentrantLock();
        private final Object guard = new Object();
        private final long[] byDay = new long[1];
        private final Map<String, Long> byName = new HashMap<>(Map.of("all", 0L));
        private long balance;

        void add(Place place, long amount) {
            lock.lock();
            try {
                synchronized (guard) {
                    set(place, get(place) + amount);
                }
            } finally {
                lock.unlock();
            }
        }

        String addOne(Place place, Store store, boolean byMonitor, Box gate) throws InterruptedException {
            if (byMonitor) {
                synchronized (guard) {
                    readAndPause(place, store, gate);
                }
            } else {
                lock.lock();
                try {
                    readAndPause(place, store, gate);
                } finally {
                    lock.unlock();
                }
            }
            if (store == Store.UNDER_THE_NEXT_LOCK) {
                add(place, 1);
            }
            return "returned";
        }

        private void readAndPause(Place place, Store store, Box gate) throws InterruptedException {
            long read = get(place);
            gate.awaitCount(gate.add(1) + 1);
            if (store == Store.UNDER_THE_LOCK) {
                set(place, read + 1);
            }
        }

        private long get(Place place) {
            return place == Place.FIELD ? balance : place == Place.ARRAY ? byDay[0] : byName.get("all");
        }

        private void set(Place place, long value) {
            if (place == Place.FIELD) {
                balance = value;
            } else if (place == Place.ARRAY) {
                byDay[0] = value;
            } else {
                byName.put("all", value);
            }
        }

        synchronized long total() {
            return balance + byDay[0] + byName.get("all");
        }
    }

    private static void expect(Store store, String... allowed) throws Exception {
        for (Place place : Place.values()) {
            for (boolean byMonitor : new boolean[] {false, true}) {
                Till till = Weft.get(Till.class, freshKey());
                Box gate = Box.fresh();
                assertThat(till.total()).isZero();
                LogicalThread<String> adder = undoneAfter(() -> till.add(place, 1_000), () -> {
                    LogicalThread<String> started = Weft.start(() -> till.addOne(place, store, byMonitor, gate));
                    gate.awaitCount(1);
                    return started;
                });
                gate.add(1);
                assertThat(outcome(adder) + " " + retrying(till::total))
                        .as("%s, by a monitor: %s", place, byMonitor)
                        .isIn((Object[]) allowed);
            }
        }
    }

    @Test
    void itsStoreDoesNotBringTheWriteBack() throws Exception {
        expect(Store.UNDER_THE_LOCK, "returned 1", "failed 0");
    }

    @Test
    void oneThatOnlyReadsGoesOn() throws Exception {
        expect(Store.NEVER, "returned 0");
    }

    @Test
    void soDoesOneThatTakesTheLockAgain() throws Exception {
        expect(Store.UNDER_THE_NEXT_LOCK, "returned 1");
    }
}
