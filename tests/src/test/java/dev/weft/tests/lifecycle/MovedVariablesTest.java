package dev.weft.tests.lifecycle;

import static dev.weft.tests.lifecycle.MovingTest.DRAINED;
import static dev.weft.tests.lifecycle.MovingTest.until;
import static dev.weft.tests.lifecycle.MovingTest.waitingAt;
import static dev.weft.tests.lifecycle.MovingTest.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.lifecycle.MovingTest.Gate;
import dev.weft.tests.lifecycle.MovingTest.Placed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
        List<LogicalThread<String>> threads = List.of(
                waitingAt(gate, () -> offices.get(0).enlist(gate, new Turn("me"))),
                waitingAt(gate, () -> offices.get(1).sumArray(gate)),
                waitingAt(gate, () -> offices.get(2).enlist(gate, new Ticket("me"))),
                waitingAt(gate, () -> offices.get(3).enlist(gate, new Turn(new Ticket("me")))),
                waitingAt(gate, () -> offices.get(4).sumValues(gate)),
                waitingAt(gate, () -> offices.get(5).takeSteps(gate)),
                waitingAt(gate, () -> rota.take(gate)),
                waitingAt(gate, () -> shelf.takeFirst(gate)));

        CompletableFuture<String> drain =
                CompletableFuture.supplyAsync(() -> Faults.weft("drain --deadline 120 " + DRAINED));
        until(() -> offices.stream().limit(2).noneMatch(office -> office.node().equals(DRAINED)));
        Thread.sleep(2_000); // any other that would move has time for it
        gate.open(threads.size());

        List<String> answers = new ArrayList<>();
        for (LogicalThread<String> thread : threads) {
            answers.add(thread.join());
        }
        drain.join();
        assertThat(answers)
                .containsExactly(
                        "0 pending", "array 8", "0 pending", "0 pending", "values 8", "ABC", "my turn", "left [b]");
    }
}
