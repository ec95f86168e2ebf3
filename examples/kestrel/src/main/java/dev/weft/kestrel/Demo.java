package dev.weft.kestrel;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the planner and checks its answers. It exits with 1 at the first that is wrong. */
public final class Demo {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final int LEGS = 6;
    private static final int CROWD = 500;

    private final Shipment shipment = Shipment.numbered(17);
    private final Quote quote = Quote.numbered(1);
    private final int[] route = routeOverManyNodes();

    private Demo() {}

    public static void main(String[] args) throws Exception {
        Demo demo = new Demo();
        demo.planCrossesNodes();
        demo.callbackReentersLock();
        demo.cancelReachesHead();
        demo.waiterIsWoken();
        demo.crowdLosesNoWrite();
        demo.timerCleansUp();
        demo.haulAwaitsACarrier();
        System.out.println("All answers are right.");
    }

    private void planCrossesNodes() throws InterruptedException {
        System.out.println("A plan crosses the cluster");
        Plan plan = new Plan(1, 17, route, true, false, Plan.NO_QUOTE);
        int price = plan.run();
        List<String> nodes = stops().stream().map(Stop::node).toList();
        System.out.println("  " + String.join(" -> ", nodes));
        check(
                Set.copyOf(nodes).size() >= 5,
                "one thread ran on " + Set.copyOf(nodes).size() + " nodes");
        check(price == LEGS, "it came back with the price " + price);
        check(stops().stream().allMatch(stop -> stop.recentlySaw(plan.id())), "every stop has its ID");
    }

    private void callbackReentersLock() throws InterruptedException {
        System.out.println("A callback re-enters a lock that its thread holds");
        long before = shipment.visits();
        new Plan(2, 17, route, true, true, Plan.NO_QUOTE).run();
        check(
                shipment.visits() == before + 2,
                "from " + stops().getLast().node() + " it wrote to the shipment on " + shipment.node() + " again");
    }

    private void cancelReachesHead() throws Exception {
        System.out.println("A cancel reaches the head of the chain");
        LogicalThread<Integer> planner = startWaitingForQuote(3);
        LogicalThread<Long> rival = Weft.start(shipment::visits);
        check(!endsSoon(rival), "while the plan waits, " + (LEGS + 2) + " calls deep, its shipment stays locked");
        long start = System.nanoTime();
        planner.interrupt();
        double millis = (System.nanoTime() - start) / 1e6;
        check(wasInterrupted(planner), "interrupt() made its wait() throw, in %.1f ms".formatted(millis));
        check(rival.join(LIMIT) > 0, "the thread that queued for the shipment got in");
    }

    private void waiterIsWoken() throws Exception {
        System.out.println("A waiter is woken");
        LogicalThread<Integer> planner = startWaitingForQuote(4);
        check(!endsSoon(planner), "the plan waits for its quote");
        quote.answer(4, 100);
        int price = planner.join(LIMIT);
        check(price == LEGS + 100, "notifyAll() woke it, and it came back with the price " + price);
    }

    private void crowdLosesNoWrite() throws Exception {
        System.out.println(CROWD + " plans compete for the same facilities");
        List<Stop> facilities = stops().subList(1, LEGS + 1);
        List<Long> expected =
                facilities.stream().map(stop -> stop.visits() + CROWD).toList();
        List<LogicalThread<Integer>> planners = new ArrayList<>();
        for (int i = 0; i < CROWD; i++) {
            planners.add(Weft.start(new Plan(100 + i, 100 + i, route, i % 2 == 0, true, Plan.NO_QUOTE)::run));
        }
        for (LogicalThread<Integer> planner : planners) {
            planner.join(LIMIT);
        }
        check(facilities.stream().map(Stop::visits).toList().equals(expected), "every counter rose by " + CROWD);
    }

    private void timerCleansUp() throws Exception {
        System.out.println("An order is booked once, and a timer cleans up after a thread");
        Depot depot = Depot.numbered(1);
        Plan plan = new Plan(1_000, 17, route, true, true, Plan.NO_QUOTE);
        Order.place(plan, 1).join(LIMIT);
        Order.place(plan, 1).join(LIMIT);
        check(depot.free() == Depot.SLOTS - 1, "placed twice, it took one slot");

        LogicalThread<Integer> forgetful = Weft.start(() -> {
            depot.reserve();
            return depot.reserved();
        });
        check(forgetful.join(LIMIT) == 1, "a thread ended with a slot reserved");
        depot.awaitNoReservations();
        check(depot.free() == Depot.SLOTS - 1, "the depot's timer gave the slot back");
    }

    private void haulAwaitsACarrier() throws Exception {
        System.out.println("A submitted plan waits for a carrier, and needs nothing of this process");
        Customer customer = Customer.named("Nordlicht");
        int credit = customer.deposit(500);
        Haul haul = new Haul(42, "Nordlicht");
        check(!endsSoon(haul.place()), "the cluster has it, and it waits");
        Tender.numbered(42).offer(new Offer("Hansa", "truck-42", 300));
        Object carrier = Weft.submitted("haul-42").orElseThrow().join(LIMIT);
        check("Hansa".equals(carrier), "found again by its ID, it gave the carrier " + carrier);
        haul.place().join(LIMIT);
        check(customer.deposit(0) == credit - 300, "placed twice, it charged once");
    }

    private LogicalThread<Integer> startWaitingForQuote(long planId) throws InterruptedException {
        LogicalThread<Integer> planner = Weft.start(new Plan(planId, 17, route, true, false, 1)::run);
        quote.awaitRequest(planId);
        return planner;
    }

    private List<Stop> stops() {
        return Stream.<Stop>concat(Stream.of(shipment), Arrays.stream(route).mapToObj(Facility::numbered))
                .toList();
    }

    /** Objects are placed by hash, so this looks for facilities that happen to be on different nodes. */
    private int[] routeOverManyNodes() {
        Set<String> nodes = new HashSet<>(Set.of(shipment.node()));
        IntStream apart = IntStream.range(0, 200)
                .filter(n -> nodes.add(Facility.numbered(n).node()));
        return IntStream.concat(apart, IntStream.range(200, 200 + LEGS))
                .limit(LEGS)
                .toArray();
    }

    private static boolean endsSoon(LogicalThread<?> thread) throws InterruptedException, ExecutionException {
        try {
            thread.join(Duration.ofMillis(300));
            return true;
        } catch (TimeoutException e) {
            return false;
        }
    }

    private static boolean wasInterrupted(LogicalThread<?> thread) throws InterruptedException, TimeoutException {
        try {
            thread.join(LIMIT);
            return false;
        } catch (ExecutionException e) {
            return e.getCause() instanceof InterruptedException;
        }
    }

    private static void check(boolean right, String claim) {
        System.out.println((right ? "  ok: " : "  WRONG: ") + claim);
        if (!right) {
            System.exit(1);
        }
    }
}
