package dev.weft.tests.lifecycle;

import static dev.weft.tests.lifecycle.MovingTest.DRAINED;
import static dev.weft.tests.lifecycle.MovingTest.until;
import static dev.weft.tests.lifecycle.MovingTest.waitingAt;
import static dev.weft.tests.lifecycle.MovingTest.where;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.lifecycle.MovingTest.Gate;
import dev.weft.tests.lifecycle.MovingTest.Order;
import dev.weft.tests.lifecycle.MovingTest.Placed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A frame moves only if its code cannot tell the copies in its variables from the originals. */
@OnCluster
class MovedVariablesTest {
    /** It cannot change, but it equals only itself. */
    static final class Ticket {
        final String who;

        Ticket(String who) {
            this.who = who;
        }
    }

    record Turn(Object who) {}

    enum Step {
        A,
        B,
        C
    }

    @Shared
    @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // neither map throws for these changes
    static class Office extends Placed {
        private final List<Object> pending = new ArrayList<>();
        private final Map<String, Integer> prices = new TreeMap<>(Map.of("a", 1, "b", 1));
        private final Map<Step, Integer> steps = new EnumMap<>(Map.of(Step.A, 1, Step.C, 1));
        private final Integer[] counts = {1, 1};

        String enlist(Gate gate, Object mine) throws InterruptedException {
            synchronized (this) {
                pending.add(mine);
            }
            gate.pass("enlisted");
            synchronized (this) {
                pending.remove(mine);
                return pending.size() + " pending";
            }
        }

        synchronized String sumValues(Gate gate) throws InterruptedException {
            int sum = 0;
            for (int price : prices.values()) {
                sum += price;
                if (sum == 1) {
                    prices.put("b", gate.pass("values"));
                }
            }
            return "values " + sum;
        }

        synchronized String sumArray(Gate gate) throws InterruptedException {
            int sum = 0;
            for (int count : Arrays.asList(counts)) {
                sum += count;
                if (sum == 1) {
                    int next = gate.pass("array");
                    counts[1] = next;
                }
            }
            return "array " + sum;
        }

        synchronized String takeSteps(Gate gate) throws InterruptedException {
            String taken = "";
            for (Step step : steps.keySet()) {
                taken += step;
                if (step == Step.A) {
                    steps.put(Step.B, gate.pass("steps"));
                }
            }
            return taken;
        }
    }

    @Shared
    static class Rota extends Placed {
        private final List<Turn> turns = new ArrayList<>();

        @SuppressWarnings("ReferenceEquality")
        String take(Gate gate) throws InterruptedException {
            Turn mine = new Turn("me");
            synchronized (this) {
                turns.add(mine);
            }
            gate.pass("turn");
            synchronized (this) {
                return turns.getFirst() == mine ? "my turn" : "another's turn";
            }
        }
    }

    @Shared
    static class Shelf extends Placed {
        private final Set<String> books = new TreeSet<>(Set.of("a", "b"));

        synchronized String takeFirst(Gate gate) throws InterruptedException {
            Iterator<String> each = books.iterator();
            each.next();
            gate.pass("shelf");
            drop(each);
            return "left " + books;
        }
    }

    @Shared
    static class Queue extends Placed {
        private final List<Turn> turns = new ArrayList<>();

        String take(Gate gate) throws InterruptedException {
            Turn mine = new Turn("me");
            synchronized (this) {
                turns.add(mine);
            }
            gate.pass("queue");
            synchronized (this) {
                return isSame(turns.getFirst(), mine) ? "first" : "not first";
            }
        }
    }

    interface Matcher {
        boolean matches(Object one, Object other);
    }

    static final class ByIdentity implements Matcher {
        @Override
        public boolean matches(Object one, Object other) {
            return isSame(one, other);
        }
    }

    @Shared
    static class Line extends Placed {
        private final List<Turn> turns = new ArrayList<>();

        String take(Gate gate) throws InterruptedException {
            Turn mine = new Turn("me");
            synchronized (this) {
                turns.add(mine);
            }
            gate.pass("line");
            Matcher matcher = new ByIdentity();
            synchronized (this) {
                return matcher.matches(turns.getFirst(), mine) ? "matched" : "not matched";
            }
        }
    }

    @Shared
    static class Relay extends Placed {
        int callBack(Counter counter, Gate gate) throws InterruptedException {
            return counter.inner(gate);
        }

        int holdAndPass(Counter counter, Gate gate) throws InterruptedException {
            synchronized (counter) {
                return gate.pass("block");
            }
        }
    }

    @Shared
    static class Counter extends Placed {
        private final List<Order> orders = new ArrayList<>();
        private final Map<Integer, String> notes = new HashMap<>();
        private final Map<String, Integer> prices = new HashMap<>(Map.of("a", 1, "b", 1, "c", 1));

        synchronized void fill(int from, int to) {
            for (int i = from; i < to; i++) {
                notes.put(i, "note " + i);
            }
        }

        synchronized String order() throws InterruptedException {
            Order order = new Order();
            orders.add(order);
            while (order.answer.isEmpty()) {
                wait();
            }
            return order.answer;
        }

        /** With a result that cannot be copied, the hold is undone. */
        synchronized @Nullable Object addOrder(Gate gate, boolean spoils) throws InterruptedException {
            orders.add(new Order());
            notes.put(-1, "added");
            gate.pass("holder");
            return spoils ? Thread.currentThread() : null;
        }

        synchronized void answer(String answer) {
            orders.getFirst().answer = answer;
            notifyAll();
        }

        synchronized String sizes() {
            return orders.size() + " " + notes.size();
        }

        String outer(Relay relay, Gate gate, boolean isHeldThere) throws InterruptedException {
            Order mine = new Order();
            synchronized (this) {
                orders.add(mine);
            }
            if (isHeldThere) {
                relay.holdAndPass(this, gate);
            } else {
                relay.callBack(this, gate);
            }
            synchronized (this) {
                orders.remove(mine);
                return orders.size() + " left";
            }
        }

        synchronized int inner(Gate gate) throws InterruptedException {
            return gate.pass("inner");
        }

        synchronized String reprice(Gate gate) throws InterruptedException {
            for (Iterator<Map.Entry<String, Integer>> each = prices.entrySet().iterator(); each.hasNext(); ) {
                Map.Entry<String, Integer> price = each.next();
                if (price.getKey().equals("b")) {
                    price.setValue(gate.pass("entries"));
                } else if (price.getKey().equals("c")) {
                    each.remove();
                }
            }
            return prices.toString();
        }

        String sumUnlocked(Gate gate) throws InterruptedException {
            int sum = 0;
            try {
                for (int price : prices.values()) {
                    sum += sum == 0 ? gate.pass("unlocked") : price;
                }
            } catch (ConcurrentModificationException _) {
                return "changed";
            }
            return "sum " + sum;
        }

        /** The list is the caller's own, since the call stays in the object. */
        String twice(Gate gate, int more, List<String> stops) throws InterruptedException {
            stops.add("in " + more);
            try {
                if (more == 0) {
                    return gate.pass("twice") + " " + gate.pass(stops.getFirst());
                }
                return Weft.get(Counter.class, Weft.keyOf(this)).twice(gate, more - 1, stops) + " " + stops;
            } finally {
                stops.add("out " + more);
            }
        }

        int onward(Gate gate, boolean again) throws InterruptedException {
            return again ? 1 + Weft.get(Counter.class, Weft.keyOf(this)).onward(gate, false) : gate.pass("bad");
        }

        synchronized void price(String key, int price) {
            prices.put(key, price);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(Object one, Object other) {
        return one == other;
    }

    private static void drop(Iterator<?> at) {
        at.remove();
    }

    @Test
    void identitiesAndLoopsKeepTheirMeaningThroughADrain() throws Exception {
        Gate gate = where(Gate.class, false);
        List<Office> offices =
                Stream.generate(() -> where(Office.class, true)).limit(6).toList();
        Rota rota = where(Rota.class, true);
        Shelf shelf = where(Shelf.class, true);
        Queue queue = where(Queue.class, true);
        Counter counter = where(Counter.class, true);
        Relay relay = where(Relay.class, false);
        Counter held = where(Counter.class, true);
        Line line = where(Line.class, true);
        List<LogicalThread<String>> threads = List.of(
                waitingAt(gate, () -> offices.get(0).enlist(gate, new Turn("me"))),
                waitingAt(gate, () -> offices.get(1).sumArray(gate)),
                waitingAt(gate, () -> offices.get(2).enlist(gate, new Ticket("me"))),
                waitingAt(gate, () -> offices.get(3).enlist(gate, new Turn(new Ticket("me")))),
                waitingAt(gate, () -> offices.get(4).sumValues(gate)),
                waitingAt(gate, () -> offices.get(5).takeSteps(gate)),
                waitingAt(gate, () -> rota.take(gate)),
                waitingAt(gate, () -> shelf.takeFirst(gate)),
                waitingAt(gate, () -> queue.take(gate)),
                waitingAt(gate, () -> counter.outer(relay, gate, false)),
                waitingAt(gate, () -> held.outer(relay, gate, true)),
                waitingAt(gate, () -> line.take(gate)));

        CompletableFuture<String> drain =
                CompletableFuture.supplyAsync(() -> Faults.weft("drain --deadline 120 " + DRAINED));
        until(() -> offices.stream().limit(2).noneMatch(office -> office.node().equals(DRAINED)));
        Thread.sleep(2_000); // any other that would move has time for it
        gate.open(threads.size());

        List<String> answers = new ArrayList<>();
        for (LogicalThread<String> thread : threads) {
            try {
                answers.add(thread.join());
            } catch (ExecutionException e) {
                answers.add(String.valueOf(e.getCause()));
            }
        }
        drain.join();
        Faults.weft("drain --cancel " + DRAINED);
        assertThat(answers)
                .containsExactly(
                        "0 pending",
                        "array 8",
                        "0 pending",
                        "0 pending",
                        "values 8",
                        "ABC",
                        "my turn",
                        "left [b]",
                        "first",
                        "0 left",
                        "0 left",
                        "matched");
    }

    @Test
    void aFrameMovesThatHasCalledItsOwnObjectThroughAHandle() throws Exception {
        Gate gate = where(Gate.class, false);
        Counter counter = where(Counter.class, true);
        LogicalThread<String> twice = waitingAt(gate, () -> counter.twice(gate, 2, new ArrayList<>()));
        LogicalThread<Integer> thrower = waitingAt(gate, () -> counter.onward(gate, true));

        assertThat(Faults.weft("drain --deadline 30 " + DRAINED)).doesNotContain("deadline");
        Faults.weft("drain --cancel " + DRAINED);
        gate.open(3);

        assertThat(twice.join()).isEqualTo("7 7 [in 2, in 1, in 0, out 0] [in 2, in 1, in 0, out 0, out 1]");
        Throwable thrown = Objects.requireNonNull(catchThrowable(thrower::join).getCause());
        assertThat(thrown).hasMessage("a bad passer");
        assertThat(thrown.getStackTrace())
                .extracting(StackTraceElement::getMethodName)
                .startsWith("pass", "onward", "onward");
    }

    @Test
    void loopsOverMapsMoveAndAnUndoneHoldSparesItsWaiters() throws Exception {
        Gate gate = where(Gate.class, false);
        List<Counter> counters =
                Stream.generate(() -> where(Counter.class, true)).limit(7).toList();
        LogicalThread<String> entries = waitingAt(gate, () -> counters.get(4).reprice(gate));
        LogicalThread<String> repriced = waitingAt(gate, () -> counters.get(5).sumUnlocked(gate));
        LogicalThread<String> grown = waitingAt(gate, () -> counters.get(6).sumUnlocked(gate));
        List<LogicalThread<String>> waiters = new ArrayList<>();
        List<LogicalThread<?>> holders = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            Counter counter = counters.get(i);
            boolean spoils = i < 2;
            waiters.add(Weft.start(counter::order));
            until(() -> counter.sizes().equals("1 0"));
            if (i % 2 == 1) { // large enough to be saved by patches
                counter.fill(0, 20_000);
                counter.fill(20_000, 20_010);
                counter.fill(20_010, 20_020);
            }
            holders.add(waitingAt(gate, () -> counter.addOrder(gate, spoils)));
        }

        assertThat(Faults.weft("drain --deadline 60 " + DRAINED)).doesNotContain("deadline");
        Faults.weft("drain --cancel " + DRAINED);
        counters.get(5).price("c", 5);
        counters.get(6).price("d", 5);
        gate.open(7);

        assertThat(entries.join()).isEqualTo("{a=1, b=7}");
        assertThat(repriced.join()).isEqualTo("sum 13");
        assertThat(grown.join()).isEqualTo("changed");
        for (int i = 0; i < 4; i++) {
            assertThat(catchThrowable(holders.get(i)::join) != null).isEqualTo(i < 2);
            counters.get(i).answer("tea");
            assertThat(waiters.get(i).join()).isEqualTo("tea");
        }
        Faults.kill(counters.get(3).node());
        List<String> sizes = new ArrayList<>();
        for (Counter counter : counters.subList(0, 4)) {
            sizes.add(Promises.retrying(counter::sizes));
        }
        assertThat(sizes).containsExactly("1 0", "1 20020", "2 1", "2 20021");
    }
}
