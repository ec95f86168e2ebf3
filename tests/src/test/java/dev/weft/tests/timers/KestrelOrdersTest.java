package dev.weft.tests.timers;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.kestrel.Booking;
import dev.weft.kestrel.Customer;
import dev.weft.kestrel.Depot;
import dev.weft.kestrel.Dispatcher;
import dev.weft.kestrel.Order;
import dev.weft.kestrel.Plan;
import dev.weft.kestrel.Quote;
import dev.weft.kestrel.Resource;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The example's orders, through the loss of a node and of a client. Nothing here resumes an order or frees a slot. */
@OnCluster(libraries = Order.class)
class KestrelOrdersTest {
    private static final int DEPOTS = 8;
    private static final int LEGS = 5;
    private static final int QUOTE = 100;

    /** Each client's first orders wait for quotes, so that they hold reservations when the faults come. */
    private static final int WAITING = 100;

    private static final long OTHERS_FIRST_ID = 1_000_000;

    @Test
    void everyOrderIsFinishedOnceAndNoSlotStaysReserved() throws Exception {
        String node = Box.fresh().node();
        Faults.spawn("other", KestrelOrdersTest.class, "placeUntilKilled");
        LogicalThread<Boolean> faults = Weft.start(() -> {
            for (long id : waitingIds()) {
                quoteOf(id).awaitRequest(id);
            }
            assertThat(depots().stream().mapToInt(Depot::reserved).sum()).isGreaterThanOrEqualTo(2 * WAITING);
            Faults.kill(node);
            Faults.killClient("other");
            Thread.sleep(1_000);
            return true;
        });
        List<LogicalThread<Integer>> own = place(0, faults::isAlive);
        faults.join();

        List<String> keys = retrying(() -> Weft.keys(Order.class));
        List<Long> open = new ArrayList<>(keys.stream().map(Long::valueOf).toList());
        for (long start = System.nanoTime(); !open.isEmpty(); Thread.sleep(200)) {
            assertThat(since(start)).as("time to finish %s", open).isLessThan(EVENTUALLY);
            open.retainAll(retrying(() -> answerQuotes(open)));
        }
        for (int id = 0; id < own.size(); id++) {
            assertThat(own.get(id).join(EVENTUALLY)).isEqualTo(id < WAITING ? LEGS + QUOTE : LEGS);
        }

        assertThat(waitingIds()).allMatch(id -> Order.numbered(id).isFinished());
        long finished = Weft.keys(Order.class).stream()
                .filter(key -> Weft.get(Order.class, key).isFinished())
                .count();
        for (Depot depot : depots()) {
            retrying(() -> {
                depot.awaitNoReservations();
                return true;
            });
        }
        assertThat(depots().stream()
                        .mapToInt(depot -> Depot.SLOTS - depot.free())
                        .sum())
                .as("slots taken")
                .isEqualTo(finished);
    }

    @Test
    void aBookingTakesAllOrNothingAndOnce() throws Exception {
        Booking booking = new Booking(17, "truck", "dock", "Ada", 30);
        assertThatThrownBy(booking.place()::join).hasRootCauseMessage("Ada has a credit of only 0");
        assertThat(Resource.named("truck").isFree()).isTrue();

        Customer.named("Ada").deposit(100);
        assertThat(booking.place().join()).isEqualTo(70);
        assertThat(booking.place().join()).isEqualTo(70);
        assertThat(Resource.named("dock").isFree()).isFalse();
    }

    @Test
    void aShipmentGetsAVehicleThatIsNeitherTakenNorBusy() throws Exception {
        assertThat(Dispatcher.assign(1, List.of("taken"))).contains("taken");
        synchronized (Resource.named("busy")) {
            assertThat(Dispatcher.assign(2, List.of("taken", "busy", "free"))).contains("free");
            assertThat(Dispatcher.assign(3, List.of("taken", "busy", "free"))).isEmpty();
        }
    }

    /** Plays the carriers, and returns the orders that are still open. */
    private static List<Long> answerQuotes(List<Long> ids) {
        List<Long> open = ids.stream().filter(id -> Order.numbered(id).isOpen()).toList();
        open.stream().filter(KestrelOrdersTest::waits).forEach(id -> quoteOf(id).answer(id, QUOTE));
        return open;
    }

    void placeUntilKilled() throws InterruptedException {
        place(OTHERS_FIRST_ID, () -> true);
    }

    private static List<LogicalThread<Integer>> place(long firstId, BooleanSupplier goOn) throws InterruptedException {
        List<LogicalThread<Integer>> orders = new ArrayList<>();
        for (long id = firstId; goOn.getAsBoolean(); id++) {
            int number = (int) id;
            int[] route =
                    IntStream.range(0, LEGS).map(leg -> 50 * leg + number % 50).toArray();
            Plan plan = new Plan(id, number, route, false, true, waits(id) ? number : Plan.NO_QUOTE);
            orders.add(Order.place(plan, number % DEPOTS));
            Thread.sleep(10);
        }
        return orders;
    }

    private static boolean waits(long id) {
        return id % OTHERS_FIRST_ID < WAITING;
    }

    private static List<Long> waitingIds() {
        return LongStream.range(0, WAITING)
                .flatMap(id -> LongStream.of(id, OTHERS_FIRST_ID + id))
                .boxed()
                .toList();
    }

    private static Quote quoteOf(long id) {
        return Quote.numbered((int) id);
    }

    private static List<Depot> depots() {
        return IntStream.range(0, DEPOTS).mapToObj(Depot::numbered).toList();
    }
}
