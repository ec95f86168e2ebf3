package dev.weft.tests.manual;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.manual.Account.Payment;
import dev.weft.tests.manual.Recipes.Counter;
import dev.weft.tests.manual.Recipes.Database;
import dev.weft.tests.manual.Recipes.Dock;
import dev.weft.tests.manual.Recipes.Lane;
import dev.weft.tests.manual.Recipes.Leg;
import dev.weft.tests.manual.Recipes.Tour;
import dev.weft.tests.manual.Recipes.Truck;
import dev.weft.tests.manual.Recipes.Voyage;
import dev.weft.tests.manual.Recipes.WatchedDepot;
import dev.weft.tests.manual.Trial.Point;
import dev.weft.tests.manual.Trial.Stop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs the manual's recipes with and without a caller's locks. Each case has objects of its own and stands at its own
 * point, so that one kill serves them all.
 */
@OnCluster
class RecipesTest {
    private static final List<List<String>> PAYMENT_LOCKS = List.of(
            List.of(), List.of("payee"), List.of("payer"), List.of("payer", "payee"), List.of("payee", "payer"));

    private final List<Trial> trials = new ArrayList<>();
    private final List<Callable<Object>> checks = new ArrayList<>();

    /** A box on each node: the caller's, the called object's, the one that this calls in turn, and the gates'. */
    private record Places(Box caller, Box first, Box second, Box gates) {
        Stop stop(Point point) {
            return new Stop(point, Box.beside(gates));
        }
    }

    private interface Check {
        void run(Trial trial) throws Exception;
    }

    @Shared
    static class WatchedAccount extends Account {
        private Stop stop;

        synchronized void stopAt(Stop where) {
            stop = where;
        }

        String node() {
            return Weft.nodeName();
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // two of the points lie outside the monitor
        public void deposit(Payment payment) {
            stop.at(Point.BEFORE_DEPOSIT);
            synchronized (this) {
                super.deposit(payment);
                stop.at(Point.IN_DEPOSIT);
            }
            stop.at(Point.AFTER_DEPOSIT);
        }
    }

    @Test
    void theCallersNodeIsKilledAtEachPoint() throws Exception {
        killAtEachPoint(Places::caller);
    }

    @Test
    void thePayersNodeIsKilledAtEachPoint() throws Exception {
        killAtEachPoint(Places::first);
    }

    @Test
    void thePayeesNodeIsKilledAtEachPoint() throws Exception {
        killAtEachPoint(Places::second);
    }

    @Test
    void withoutFaultsTheExamplesDoWhatTheirPagesSay() throws Exception {
        payments();
        docks();
        plans();
        callbacks();
        for (Box box : Box.apart(2)) {
            Box.Code<String> look = () -> Roads.GRAPH.edges().size() + " on " + Roads.POOL.process();
            assertThat(List.of(box.locked(look), box.call(look))).containsOnly("1 on " + box.node());
        }
        Counter visits = Weft.get(Counter.class, "visits");
        Counter.main(new String[0]);
        synchronized (visits) {
            Counter.main(new String[0]);
        }
        assertThat(visits.add()).startsWith("3 on node-");
    }

    private static void payments() throws Exception {
        Account payer = Weft.get(Account.class, "payer");
        Account payee = Weft.get(Account.class, "payee");
        Account busy = Weft.get(Account.class, "busy");
        synchronized (busy) {
            assertThat(payer.pay(new Payment("1", busy, 10))).isTrue();
            // A payment waits for no other payee's lock.
            assertThat(retrying(() -> payer.pay(new Payment("2", payee, 60)))).isTrue();
        }
        assertThat(payee.balance()).isEqualTo(160);
        assertThat(payer.pay(new Payment("3", payee, 60))).isFalse();
        assertThat(List.of(payer.balance(), payee.balance())).containsExactly(30L, 160L);
    }

    private static void docks() throws InterruptedException {
        Dock full = Weft.get(Dock.class, "north");
        for (int i = 0; i < 2; i++) {
            full.reserve();
            synchronized (full) {
                full.reserve();
            }
        }
        Dock dock = Weft.get(Dock.class, "north");
        LogicalThread<?> truck = Weft.start(() -> {
            dock.reserve();
            return null;
        });
        truck.interrupt();
        assertInterrupted(truck);
        dock.leave();
        dock.reserve();
    }

    private static void plans() throws InterruptedException {
        Readme.Shipment shipment = Weft.get(Readme.Shipment.class, "S-17");
        for (int i = 0; i < 2; i++) {
            Readme.Dock dock = shipment.plan().dock();
            synchronized (dock) {
                assertThat(shipment.plan().dock() == dock).isTrue();
            }
        }
        assertInterrupted(Readme.interruptedPlan());
        assertInterrupted(Readme.interruptedRetry(shipment));
        List<LogicalThread<?>> startedByAHolder;
        synchronized (shipment) {
            startedByAHolder = List.of(Readme.interruptedPlan(), Readme.interruptedRetry(shipment));
        }
        startedByAHolder.forEach(RecipesTest::assertInterrupted);
    }

    private static void callbacks() {
        Clerk clerk = Weft.get(Clerk.class, "desk");
        Clerk.Dock dock = Weft.get(Clerk.Dock.class, "north");
        assertThat(clerk.assign(dock, "rail")).containsExactly("signed for rail");
        synchronized (dock) {
            assertThat(clerk.assign(dock, "road")).containsExactly("signed for road");
        }
    }

    private static void assertInterrupted(LogicalThread<?> thread) {
        assertThatThrownBy(() -> thread.join(EVENTUALLY)).hasCauseInstanceOf(InterruptedException.class);
    }

    private void killAtEachPoint(Function<Places, Box> victim) throws Exception {
        List<Box> boxes = Box.apart(4);
        Places places = new Places(boxes.get(0), boxes.get(1), boxes.get(2), boxes.get(3));
        for (List<String> locks : PAYMENT_LOCKS) {
            for (Point point : Point.values()) {
                if (point != Point.AFTER_INNER_RELEASE || locks.size() > 1) {
                    pay(places, locks, places.stop(point));
                }
            }
        }
        for (boolean locked : List.of(false, true)) {
            for (Point point : List.of(Point.BEFORE_CALL, Point.AFTER_CALL, Point.AFTER_RELEASES)) {
                book(places, locked, point);
                setRate(places, locked, point);
                reserve(places, locked, point);
                index(places, locked, point);
            }
        }
        if (victim.apply(places) != places.second()) {
            viewDuringAHold(places);
        }
        for (Trial trial : trials) {
            trial.awaitStop();
        }

        Faults.kill(victim.apply(places).node());

        for (Trial trial : trials) {
            trial.finish();
        }
        joinAll(checks.stream().map(Weft::start).toList());
    }

    private void pay(Places places, List<String> locked, Stop stop) {
        WatchedAccount payer = beside(places.first(), WatchedAccount.class, WatchedAccount::node);
        WatchedAccount payee = beside(places.second(), WatchedAccount.class, WatchedAccount::node);
        payee.stopAt(stop);
        List<?> locks =
                locked.stream().map(Map.of("payer", payer, "payee", payee)::get).toList();
        Box.Code<Object> call = () -> payer.pay(new Payment("rent", payee, 60));
        add(Trial.start("pay under " + locked, places.caller(), locks, stop, call), trial -> {
            trial.assertBecomes(200L, () -> payer.balance() + payee.balance());
            assertThat(trial.repeat()).isEqualTo(true);
            trial.assertBecomes(List.of(40L, 160L), () -> List.of(payer.balance(), payee.balance()));
        });
    }

    private void book(Places places, boolean locked, Point point) {
        Truck truck = beside(places.first(), Truck.class, Truck::node);
        Box.Code<Object> call = () -> {
            truck.book("B-1", 3);
            return truck.free();
        };
        add(
                start(places, truck, locked, point, call),
                trial -> assertThat(trial.repeat()).as(trial.name()).isEqualTo(7));
    }

    private void setRate(Places places, boolean locked, Point point) {
        Lane lane = beside(places.first(), Lane.class, Lane::node);
        Database database = beside(places.gates(), Database.class, Database::node);
        lane.open("north", database);
        Box.Code<Object> call = () -> {
            lane.setRate(5);
            return null;
        };
        add(start(places, lane, locked, point, call), trial -> {
            long earlier = retrying(database::token);
            trial.repeat();
            trial.assertBecomes("north=5", () -> {
                database.setRate("north", 4, earlier);
                return database.row();
            });
        });
    }

    private void reserve(Places places, boolean locked, Point point) {
        WatchedDepot depot = beside(places.first(), WatchedDepot.class, WatchedDepot::node);
        Box.Code<Object> call = () -> {
            depot.reserve("timed");
            depot.reserveUntilTheEnd("brief");
            return null;
        };
        add(start(places, depot, locked, point, call), trial -> {
            trial.assertBecomes(0, () -> depot.reserved() - (depot.timers().contains("timed") ? 1 : 0));
            trial.repeat();
            trial.assertBecomes(List.of(1, Set.of("timed")), () -> List.of(depot.reserved(), depot.timers()));
        });
    }

    private void index(Places places, boolean locked, Point point) {
        Voyage voyage = beside(places.first(), Voyage.class, Voyage::node);
        voyage.add(new Leg("Oslo"));
        Box.Code<Object> call = () -> {
            voyage.add(new Leg("Kiel"));
            return voyage.sizes();
        };
        add(
                start(places, voyage, locked, point, call),
                trial -> assertThat(trial.repeat()).as(trial.name()).isEqualTo(List.of(2, 2)));
    }

    /** A view during the hold is kept, and saves nothing of the hold. */
    private void viewDuringAHold(Places places) throws Exception {
        Tour tour = beside(places.first(), Tour.class, Tour::node);
        Box.Code<Object> call = () -> {
            tour.add(new Leg("Oslo"));
            return null;
        };
        add(
                start(places, tour, true, Point.AFTER_CALL, call),
                trial -> trial.assertBecomes("0 legs, 1 views", tour::describe));
        trials.getLast().awaitStop();
        tour.view();
        assertThat(tour.quotes()).isOne();
    }

    private static Trial start(Places places, Object target, boolean locked, Point point, Box.Code<Object> call) {
        String name = target.getClass().getSimpleName() + (locked ? " under its lock" : "");
        return Trial.start(name, places.caller(), locked ? List.of(target) : List.of(), places.stop(point), call);
    }

    private void add(Trial trial, Check check) {
        trials.add(trial);
        checks.add(() -> {
            check.run(trial);
            return null;
        });
    }

    private static <T> T beside(Box box, Class<T> type, Function<T, String> nodeOf) {
        String node = box.node();
        return Stream.generate(() -> Weft.get(type, UUID.randomUUID().toString()))
                .filter(object -> nodeOf.apply(object).equals(node))
                .findFirst()
                .orElseThrow();
    }
}
