package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Objects leave a node that is drained while threads are in them, and those go on as if nothing had happened. */
@OnCluster
class MovingTest {
    static final String DRAINED = "node-1";

    static class Placed {
        String node() {
            return Weft.nodeName();
        }
    }

    static final class Order {
        String answer = "";
    }

    @Shared
    static class Gate extends Placed {
        private int waiting;
        private int permits;
        private final List<String> passed = new ArrayList<>();

        synchronized int pass(String who) throws InterruptedException {
            waiting++;
            try {
                while (permits == 0) {
                    wait();
                }
            } finally {
                waiting--;
            }
            permits--;
            passed.add(who);
            if (who.equals("bad")) {
                throw new IllegalArgumentException("a bad passer");
            }
            return 7;
        }

        /** Returns how long its one wait has taken, in milliseconds. */
        @SuppressWarnings("WaitNotInLoop")
        long pause(long millis) throws InterruptedException {
            long start = System.currentTimeMillis();
            synchronized (this) {
                synchronized (this) {
                    waiting++;
                    wait(millis);
                }
                notifyAll(); // it must have both holds again
            }
            return System.currentTimeMillis() - start;
        }

        synchronized List<String> logAndPass(String who) throws InterruptedException {
            List<String> notes = new ArrayList<>(List.of("before"));
            System.out.println(who + " waits on " + Thread.currentThread().getName());
            waiting++;
            while (permits == 0) {
                wait();
            }
            notes.add("after");
            return notes;
        }

        synchronized void open(int more) {
            permits += more;
            for (int i = 0; i < more; i++) {
                notify();
            }
        }

        synchronized int waiting() {
            return waiting;
        }

        synchronized List<String> passed() {
            return List.copyOf(passed);
        }
    }

    @Shared
    static class Desk extends Placed {
        private final Queue<Order> orders = new ArrayDeque<>();
        private List<String> served = new ArrayList<>();
        private String sign = "closed";

        synchronized String order() throws InterruptedException {
            Order order = new Order();
            List<String> list = served;
            orders.add(order);
            while (order.answer.isEmpty()) {
                wait();
            }
            list.add(order.answer);
            return order.answer;
        }

        @SuppressWarnings({"ReferenceEquality", "StringEquality"})
        synchronized String awaitOtherSign() throws InterruptedException {
            String seen = sign;
            orders.add(new Order());
            while (sign == seen) {
                wait();
            }
            return sign;
        }

        synchronized void answer(String answer) {
            orders.remove().answer = answer;
            notifyAll();
        }

        synchronized void hang(String next) {
            sign = next;
            notifyAll();
        }

        synchronized int orders() {
            return orders.size();
        }

        synchronized List<String> served() {
            return List.copyOf(served);
        }
    }

    @Shared
    static class Hub extends Placed {
        private int total;
        private final List<String> log = new ArrayList<>();

        int visitAll(List<Gate> gates, boolean asSet) throws InterruptedException {
            List<String> own = log;
            int sum = 0;
            try {
                for (Gate gate : asSet ? new LinkedHashSet<>(gates) : new ArrayList<>(gates)) {
                    sum += gate.pass("hub");
                }
            } finally {
                synchronized (this) {
                    total += sum;
                    own.add("visited");
                }
            }
            return sum;
        }

        String catchFrom(Gate gate) throws InterruptedException {
            try {
                return "passed " + gate.pass("bad");
            } catch (IllegalArgumentException e) {
                return e.getMessage() + " on " + node() + " in " + e.getStackTrace()[1].getMethodName();
            }
        }

        /** Its frame leaves with the call. */
        int oneMore(Gate gate) throws InterruptedException {
            return 1 + gate.pass("tail");
        }

        synchronized String summary() {
            return total + " " + log;
        }
    }

    static <T extends Placed> T where(Class<T> type, boolean onDrained) {
        return Stream.generate(() -> Weft.get(type, UUID.randomUUID().toString()))
                .filter(object -> object.node().equals(DRAINED) == onDrained)
                .findFirst()
                .orElseThrow();
    }

    static void until(BooleanSupplier condition) throws InterruptedException {
        for (long start = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(10)) {
            assertThat(since(start)).isLessThan(Promises.EVENTUALLY);
        }
    }

    static <T> LogicalThread<T> waitingAt(Gate gate, Callable<T> task) throws InterruptedException {
        int before = gate.waiting();
        LogicalThread<T> thread = Weft.start(task);
        until(() -> gate.waiting() > before);
        return thread;
    }

    @Test
    void waitersMoveWithTheirOrderInterruptsLimitsAndVariables() throws Exception {
        Gate line = where(Gate.class, true);
        List<LogicalThread<Integer>> inLine = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            String who = "w" + i;
            inLine.add(waitingAt(line, () -> line.pass(who)));
        }
        Gate other = where(Gate.class, true);
        LogicalThread<Integer> interrupted = waitingAt(other, () -> other.pass("interrupted"));
        Hub hub = where(Hub.class, false);
        LogicalThread<Integer> behindATail = waitingAt(other, () -> hub.oneMore(other));
        Gate logging = where(Gate.class, true);
        LogicalThread<List<String>> logged = waitingAt(logging, () -> logging.logAndPass("logger"));
        Desk desk = where(Desk.class, true);
        LogicalThread<String> first = Weft.start(desk::order);
        until(() -> desk.orders() == 1);
        LogicalThread<String> second = Weft.start(desk::order);
        until(() -> desk.orders() == 2);
        LogicalThread<String> watcher = Weft.start(desk::awaitOtherSign);
        until(() -> desk.orders() == 3);
        Gate timed = where(Gate.class, true);
        LogicalThread<Long> pause = waitingAt(timed, () -> timed.pause(8_000));
        Gate endless = where(Gate.class, true);
        LogicalThread<Long> longPause = waitingAt(endless, () -> endless.pause(600_000));

        assertThat(Faults.weft("drain --deadline 60 " + DRAINED)).doesNotContain("deadline");
        Faults.kill(DRAINED);

        for (int i = 0; i < inLine.size(); i++) {
            line.open(1);
            assertThat(inLine.get(i).join()).isEqualTo(7);
        }
        assertThat(line.passed())
                .isEqualTo(IntStream.range(0, 30).mapToObj(i -> "w" + i).toList());
        interrupted.interrupt();
        assertThatThrownBy(interrupted::join).hasCauseInstanceOf(InterruptedException.class);
        assertThat(other.waiting()).as("after its finally").isOne();
        other.open(1);
        assertThat(behindATail.join()).isEqualTo(8);
        logging.open(1);
        assertThat(logged.join()).containsExactly("before", "after");
        desk.answer("tea");
        assertThat(first.join()).isEqualTo("tea");
        desk.answer("coffee");
        assertThat(second.join()).isEqualTo("coffee");
        desk.hang("open");
        assertThat(watcher.join()).isEqualTo("open");
        assertThat(pause.join()).isGreaterThanOrEqualTo(7_990);
        assertThat(longPause.isAlive()).isTrue();
        endless.open(1);
        longPause.join();

        Faults.start(DRAINED);
        Faults.weft("drain --cancel " + DRAINED);
        Faults.kill(desk.node());
        assertThat(Promises.retrying(desk::served)).containsExactly("tea", "coffee");
    }

    @Test
    void framesInCallsGoOnWhereTheirObjectHasGone() throws Exception {
        Hub hub = where(Hub.class, true);
        List<Gate> gates = List.of(where(Gate.class, false), where(Gate.class, true), where(Gate.class, false));
        gates.getFirst().open(2);
        LogicalThread<Integer> overAList = waitingAt(gates.get(1), () -> hub.visitAll(gates, false));
        LogicalThread<Integer> overASet = waitingAt(gates.get(1), () -> hub.visitAll(gates, true));
        Gate far = where(Gate.class, false);
        LogicalThread<String> catching = waitingAt(far, () -> hub.catchFrom(far));
        Hub doomed = where(Hub.class, true);
        LogicalThread<Integer> inDeleted = waitingAt(far, () -> doomed.visitAll(List.of(far), false));

        CompletableFuture<String> drain =
                CompletableFuture.supplyAsync(() -> Faults.weft("drain --deadline 120 " + DRAINED));
        until(() -> Stream.of(hub, doomed, gates.get(1))
                .noneMatch(object -> object.node().equals(DRAINED)));
        Weft.delete(Hub.class, Weft.keyOf(doomed));
        far.open(2);
        gates.get(1).open(2);
        gates.getLast().open(2);

        assertThat(overAList.join()).isEqualTo(21);
        assertThat(overASet.join()).isEqualTo(21);
        assertThat(catching.join()).isEqualTo("a bad passer on " + hub.node() + " in catchFrom");
        assertThatThrownBy(inDeleted::join)
                .hasCauseInstanceOf(ThreadFailedError.class)
                .hasMessageContaining("deleted");
        assertThat(Weft.exists(Hub.class, Weft.keyOf(doomed))).isFalse();
        assertThat(drain.join()).doesNotContain("deadline");
        Faults.weft("drain --cancel " + DRAINED);
        Faults.kill(hub.node());
        assertThat(Promises.retrying(hub::summary)).isEqualTo("42 [visited, visited]");
    }
}
