package dev.weft.tests;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.FailedCallsWritesTest.Stop;
import dev.weft.tests.ObjectFailoverTest.Library;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The workers of a failed call's parallel stream overwrite no write that followed the call's error, whatever they run. */
@OnCluster(nodes = 1)
class FailedStreamsTest {

    enum Way {
        CALLS_ANOTHER_OBJECT,
        IS_IN_ANOTHER_OBJECT,
        CALLS_FROM_A_MAPS_BULK_METHOD,
        CALLS_FROM_A_GATHERER,
        CALLS_FROM_A_NESTED_STREAM,
        EARLY_FUNCTION_ASSIGNS,
        EARLY_FUNCTION_CALLS,
        JDK_STORES
    }

    /** Where the call's own thread is while its worker makes the late store. */
    enum Caller {
        GONE,
        STUCK,
        GONE_WITH_ITS_HOLD
    }

    @Shared
    static class Tariff {
        private String rate = "none";
        private final Map<String, String> rates = new HashMap<>(Map.of("rate", "none"));
        private final String[] lanes = new String[2];

        synchronized int refreshLocked(Way way, Tariff other, Library library, Box.Code<?> own) {
            return refresh(way, other, library, own);
        }

        int refresh(Way way, Tariff other, Library library, Box.Code<?> own) {
            Split split = new Split(Thread.currentThread(), library, own);
            Callable<?> call = () -> other.set(library.fetch());
            switch (way) {
                case CALLS_ANOTHER_OBJECT -> inParallel(() -> split.run(call));
                case IS_IN_ANOTHER_OBJECT -> inParallel(() -> split.run(() -> other.fetch(library)));
                case CALLS_FROM_A_MAPS_BULK_METHOD -> inBulk(() -> split.run(call));
                case CALLS_FROM_A_GATHERER -> inParallel(() -> split.run(() -> gathered(() -> split.run(call))));
                case CALLS_FROM_A_NESTED_STREAM -> inParallel(() -> split.run(() -> inParallel(() -> split.run(call))));
                case EARLY_FUNCTION_ASSIGNS -> finish(early(split, late(library, text -> rate = text)));
                case EARLY_FUNCTION_CALLS -> finish(early(split, call));
                case JDK_STORES -> fill(lanes, split);
            }
            return 0;
        }

        /** Nothing here has the parts claimed. The JDK leaves the last element to the call's own thread. */
        int spinEarly(Tariff other, Box gate, Box begun) {
            String[] part = lanes;
            finish(IntStream.range(0, 2).map(index -> index == 1 ? other.visit(gate) : overwrite(part, begun)));
            return 0;
        }

        int read(Library library) {
            Split split = new Split(Thread.currentThread(), library, new Stop()::stayAway);
            Map<String, String> part = rates;
            return inParallel(() -> split.run(() -> part.get(library.fetch())));
        }

        int fetch(Library library) {
            rate = library.fetch();
            return 0;
        }

        int visit(Box gate) {
            gate.add(1);
            try {
                return (int) gate.awaitCount(2);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }

        synchronized int set(String text) {
            rate = text;
            rates.put("rate", text);
            Arrays.fill(lanes, text);
            return 0;
        }

        synchronized String show() {
            return rate + " " + rates.get("rate") + " " + lanes[0] + " " + lanes[1];
        }
    }

    /** Gives the call's own thread one thing to do, and its workers another. */
    private record Split(Thread caller, Library library, Box.Code<?> own) {
        String run(Callable<?> work) {
            try {
                if (Thread.currentThread().equals(caller)) {
                    return String.valueOf(own.run());
                }
                return String.valueOf(work.call());
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private static int inParallel(Runnable step) {
        IntStream.range(0, 2).parallel().forEach(_ -> step.run());
        return 0;
    }

    @SuppressWarnings("UnnecessaryAsync") // only this map has parallel bulk operations
    private static void inBulk(Runnable step) {
        ConcurrentHashMap<Integer, Integer> map = new ConcurrentHashMap<>();
        map.put(0, 0);
        map.put(15, 0); // the map splits its 16 bins in half
        map.forEachKey(1, _ -> step.run());
    }

    private static List<String> gathered(Supplier<String> step) {
        return Stream.of(0).gather(Gatherers.mapConcurrent(1, _ -> step.get())).toList();
    }

    private static Callable<?> late(Library library, Consumer<String> store) {
        return () -> {
            store.accept(library.fetch());
            return 0;
        };
    }

    /** Nothing here shows that the stream will be parallel. */
    private static IntStream early(Split split, Callable<?> work) {
        return IntStream.range(0, 2).map(_ -> split.run(work).length());
    }

    private static void finish(IntStream stream) {
        var _ = stream.parallel().sum();
    }

    /** Any other way to wait would have the parts claimed. In a body that has been discarded, the write never comes. */
    private static int overwrite(String[] part, Box begun) {
        begun.add(1);
        for (int i = 0; i < 50_000_000 && part[1] == null; i++) {
            Thread.onSpinWait();
        }
        part[1] = "stale";
        return 0;
    }

    private static void fill(String[] array, Split split) {
        Arrays.parallelSetAll(array, _ -> split.run(split.library::fetch));
    }

    private static Tariff fresh() {
        return Weft.get(Tariff.class, UUID.randomUUID().toString());
    }

    private static void letWorkersOut(Library library) throws Exception {
        library.open();
        awaitWorkers();
    }

    private static void awaitWorkers() throws Exception {
        Box node = Box.fresh();
        while (!node.call(() -> ForkJoinPool.commonPool().isQuiescent())) {
            Thread.sleep(10);
        }
    }

    @Test
    void noWorkerOverwritesAWriteThatFollowedTheError() throws Exception {
        List<String> wrong = new ArrayList<>();
        for (Caller caller : Caller.values()) {
            for (Way way : Way.values()) {
                String found = afterALateStore(caller, way);
                if (!found.equals("manual ".repeat(8).trim())) {
                    wrong.add(caller + " " + way + ": " + found);
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    private static String afterALateStore(Caller caller, Way way) throws Exception {
        Tariff tariff = fresh();
        Tariff other = fresh();
        Library library = new Library();
        Library stuck = new Library();
        Stop stop = new Stop();
        Victim victim = switch (caller) {
            case GONE -> stop.start(() -> tariff.refresh(way, other, library, stop::stayAway));
            case GONE_WITH_ITS_HOLD -> stop.start(() -> tariff.refreshLocked(way, other, library, stop::stayAway));
            case STUCK -> Victim.start(() -> tariff.refresh(way, other, library, stuck::fetch));
        };
        library.awaitCall();
        if (caller == Caller.STUCK) {
            stuck.awaitCall();
        }
        victim.kill();
        victim.awaitFailure();
        retrying(() -> tariff.set("manual"));
        retrying(() -> other.set("manual"));
        letWorkersOut(library);
        String found = retrying(tariff::show) + " " + retrying(other::show);
        if (caller == Caller.STUCK) {
            stuck.open();
        }
        return found;
    }

    @Test
    void norDoesOneThatHasAPartWhichNoBarrierGuards() throws Exception {
        Tariff tariff = fresh();
        Box begun = Box.fresh();
        Victim victim = Victim.start(() -> tariff.spinEarly(fresh(), Box.fresh(), begun));
        begun.awaitCount(1);
        victim.kill();
        victim.awaitFailure();
        retrying(() -> tariff.set("manual"));
        awaitWorkers();
        assertThat(retrying(tariff::show)).isEqualTo("manual manual manual manual");
    }

    @Test
    void aStreamThatOnlyReadsFailsNobodyElse() throws Exception {
        Tariff tariff = fresh();
        Box gate = Box.fresh();
        LogicalThread<Integer> bystander = Weft.start(() -> tariff.visit(gate));
        gate.awaitCount(1);
        Library library = new Library();
        library.failInside(() -> tariff.read(library));
        tariff.set("manual");
        letWorkersOut(library);
        gate.add(1);
        assertThat(bystander.join(Promises.EVENTUALLY)).isEqualTo(2);
    }
}
