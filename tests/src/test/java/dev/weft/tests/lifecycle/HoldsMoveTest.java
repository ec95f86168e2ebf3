package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Objects leave a node that is drained while threads hold their monitors, and the node can then be stopped. */
@OnCluster
class HoldsMoveTest {
    private static final String FIRST = "node-1";

    static class Placed {
        String node() {
            return Weft.nodeName();
        }
    }

    record Leg(String from, String to) {}

    @Shared
    static class Quote extends Placed {
        private int waiting;
        private int price;

        final synchronized int ask() throws InterruptedException {
            waiting++;
            while (price == 0) {
                wait();
            }
            if (price < 0) {
                throw new IllegalArgumentException("no carrier");
            }
            return price;
        }

        byte[] document(int bytes) throws InterruptedException {
            return new byte[ask() * bytes];
        }

        synchronized void answer(int given) {
            price = given;
            notifyAll();
        }

        synchronized int waiting() {
            return waiting;
        }
    }

    @Shared
    static class Facility extends Placed {
        private int visits;

        int pass(Quote quote) throws InterruptedException {
            return 1 + quote.ask();
        }

        int passAndCount(Quote quote) throws InterruptedException {
            int price = quote.ask();
            synchronized (this) {
                return price + ++visits;
            }
        }
    }

    @Shared
    static class Shipment extends Placed {
        private List<String> notes = new ArrayList<>();
        private final Map<Leg, Integer> prices = new HashMap<>();
        private boolean isReleased;

        synchronized int plan(Facility first, Facility second, Quote quote) throws InterruptedException {
            List<String> mine = notes;
            mine.add("begun");
            prices.put(new Leg("a", "b"), 0);
            try {
                int price = first.pass(quote) + second.passAndCount(quote);
                prices.merge(new Leg("a", "b"), price, Integer::sum);
                return price;
            } catch (IllegalArgumentException e) {
                mine.add(e.getMessage());
                throw e;
            } finally {
                mine.add("ended");
            }
        }

        /** It goes on without the monitor. */
        int planInABlock(Quote first, Quote second) throws InterruptedException {
            synchronized (this) {
                notes.add("in the block");
                System.out.println("it has logged");
                notes.add("" + first.ask());
            }
            return second.ask();
        }

        synchronized int print(Quote quote) throws InterruptedException {
            notes.add("printing");
            return quote.document(100_000).length;
        }

        synchronized void note(String note) {
            notes.add(note);
        }

        synchronized void linger() throws InterruptedException {
            Thread.sleep(600);
        }

        synchronized void awaitRelease() throws InterruptedException {
            notes.add("waits");
            while (!isReleased) {
                wait();
            }
        }

        synchronized int releaseAfter(Quote quote) throws InterruptedException {
            int price = quote.ask();
            isReleased = true;
            notifyAll();
            return price;
        }

        synchronized String summary() {
            return notes + " " + prices.values();
        }
    }

    private static <T extends Placed> T where(Class<T> type, boolean onFirst) {
        return Stream.generate(() -> Weft.get(type, UUID.randomUUID().toString()))
                .filter(object -> object.node().equals(FIRST) == onFirst)
                .findFirst()
                .orElseThrow();
    }

    private static void until(BooleanSupplier condition) throws InterruptedException {
        for (long start = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(10)) {
            assertThat(since(start)).isLessThan(Promises.EVENTUALLY);
        }
    }

    private static <T> LogicalThread<T> waitingAt(Quote quote, Callable<T> task) throws InterruptedException {
        int before = quote.waiting();
        LogicalThread<T> thread = Weft.start(task);
        until(() -> quote.waiting() > before);
        return thread;
    }

    private static void restart(String node) {
        assertThat(Faults.weft("drain --deadline 60 " + node)).doesNotContain("deadline");
        Faults.kill(node);
        Faults.start(node);
        Faults.weft("drain --cancel " + node);
    }

    @Test
    void holdersKeepTheirLocksAndTheirWritesWhileTheirNodesAreRestarted() throws Exception {
        List<Shipment> shipments = new ArrayList<>();
        List<Quote> quotes = new ArrayList<>();
        List<LogicalThread<Integer>> plans = new ArrayList<>();
        for (int i = 0; i < 16; i++) { // each object on the first node or not
            Shipment shipment = where(Shipment.class, (i & 1) == 0);
            Facility first = where(Facility.class, (i & 2) == 0);
            Facility second = where(Facility.class, (i & 4) == 0);
            Quote quote = where(Quote.class, (i & 8) == 0);
            shipments.add(shipment);
            quotes.add(quote);
            plans.add(waitingAt(quote, () -> shipment.plan(first, second, quote)));
        }
        LogicalThread<String> queued = Weft.start(shipments.getFirst()::summary);
        Quote late = where(Quote.class, false);
        Quote later = where(Quote.class, true);
        Shipment inBlock = where(Shipment.class, true);
        LogicalThread<Integer> logged = waitingAt(late, () -> inBlock.planInABlock(late, later));
        Shipment printed = where(Shipment.class, true);
        LogicalThread<Integer> large = waitingAt(late, () -> printed.print(late));
        Shipment awaited = where(Shipment.class, true);
        LogicalThread<String> waiter = Weft.start(() -> {
            awaited.awaitRelease();
            return "woken";
        });
        until(() -> awaited.summary().contains("waits"));
        LogicalThread<Integer> notifier = waitingAt(late, () -> awaited.releaseAfter(late));
        Shipment leased = where(Shipment.class, true);
        CountDownLatch hasLease = new CountDownLatch(1);
        CountDownLatch mayEnd = new CountDownLatch(1);
        LogicalThread<Boolean> lessee = Weft.start(() -> {
            synchronized (leased) {
                leased.note("leased");
                long token = Weft.fencingToken(leased);
                hasLease.countDown();
                mayEnd.await();
                return Weft.fencingToken(leased) == token;
            }
        });
        hasLease.await();

        restart(FIRST);
        restart(shipments.getFirst().node());

        assertThat(queued.isAlive()).isTrue();
        plans.get(1).interrupt();
        quotes.get(2).answer(-1);
        assertThatThrownBy(plans.get(1)::join).hasCauseInstanceOf(InterruptedException.class);
        assertThatThrownBy(plans.get(2)::join).hasRootCauseMessage("no carrier");
        Stream.concat(quotes.stream(), Stream.of(late)).forEach(quote -> quote.answer(5));
        mayEnd.countDown();
        for (int i = 3; i < plans.size(); i++) {
            assertThat(plans.get(i).join()).isEqualTo(12);
        }
        assertThat(queued.join()).isEqualTo("[begun, ended] [12]");
        assertThat(inBlock.summary()).isEqualTo("[in the block, 5] []");
        later.answer(9);
        assertThat(logged.join()).isEqualTo(9);
        assertThat(large.join()).isEqualTo(500_000);
        assertThat(notifier.join()).isEqualTo(5);
        assertThat(waiter.join()).isEqualTo("woken");
        assertThat(lessee.join()).isTrue();

        Faults.kill(shipments.get(2).node());
        assertThat(Promises.retrying(shipments.get(1)::summary)).isEqualTo("[begun, ended] [0]");
        assertThat(Promises.retrying(shipments.get(2)::summary)).isEqualTo("[begun, no carrier, ended] [0]");
        assertThat(Promises.retrying(shipments.getLast()::summary)).isEqualTo("[begun, ended] [12]");
        assertThat(Promises.retrying(leased::summary)).isEqualTo("[leased] []");
    }

    @Test
    void anObjectLeavesBetweenTwoHoldsThatCannotMoveThoughItsQueueNeverEnds() throws Exception {
        Shipment busy = where(Shipment.class, true);
        CountDownLatch drained = new CountDownLatch(1);
        Callable<Boolean> inTurns = () -> {
            while (drained.getCount() > 0) {
                busy.linger();
            }
            return true;
        };
        var threads = Stream.generate(() -> Weft.start(inTurns)).limit(8).toList();
        assertThat(Faults.weft("drain --deadline 60 " + FIRST)).doesNotContain("deadline");
        drained.countDown();
        for (LogicalThread<Boolean> thread : threads) {
            assertThat(thread.join()).isTrue();
        }
        Faults.weft("drain --cancel " + FIRST);
    }

    static void planForEver() throws InterruptedException {
        Facility facility = where(Facility.class, false);
        Weft.get(Shipment.class, "doomed").plan(facility, facility, Weft.get(Quote.class, "unanswered"));
    }

    @Test
    void aHoldThatHasMovedIsUndoneIfItsThreadDies() throws Exception {
        Shipment shipment = Weft.get(Shipment.class, "doomed");
        shipment.note("saved");
        Faults.spawn("planner", HoldsMoveTest.class, "planForEver");
        until(() -> Weft.get(Quote.class, "unanswered").waiting() == 1);
        restart(shipment.node());
        Faults.killClient("planner");
        assertThat(Promises.retrying(shipment::summary)).isEqualTo("[saved] []");
    }
}
