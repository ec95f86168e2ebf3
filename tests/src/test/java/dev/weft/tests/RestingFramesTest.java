package dev.weft.tests;

import static dev.weft.tests.BriefVisitsTest.isAttempt;
import static dev.weft.tests.BriefVisitsTest.untilAttempted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** A frame that calls on or waits needs no thread either, and the application cannot tell but by its stack. */
@OnCluster(nodes = 3)
class RestingFramesTest {
    /** Enough for a method's sites to be known on its node, and for its later calls to be attempts. */
    private static final int ROUNDS = 40;

    static final class Outside {
        static int steps;

        private Outside() {}
    }

    static final class Tab {
        int kept;
        transient int dropped;
    }

    record Token(String name) {}

    static final class Tokens {
        static final Token NONE = new Token("none");

        private Tokens() {}
    }

    @Shared
    static class Desk {
        private long total;
        private String label = "";
        private int[] shelf = new int[1];
        private int waiters;
        private int rings;

        /** Whether each of its stretches, and those of the callee and the callback, was an attempt. */
        synchronized boolean holdAndBeCalledBack(Desk other) {
            total += 1;
            boolean first = isAttempt();
            boolean inner = other.callBack(this);
            total *= 2;
            return first && inner && isAttempt();
        }

        boolean callBack(Desk caller) {
            boolean first = isAttempt();
            boolean inner = caller.add(3);
            synchronized (this) {
                total++;
            }
            return first && inner && isAttempt();
        }

        synchronized boolean add(int amount) {
            total += amount;
            return isAttempt();
        }

        synchronized long total() {
            return total;
        }

        /** The second stretch changes its variable and its object before it turns out to need a thread. */
        synchronized int countThenReachOutside(Desk other, int[] counts, boolean reachesOutside) {
            counts[0]++;
            other.add(1);
            counts[0]++;
            total++;
            if (reachesOutside) {
                Outside.steps++;
            }
            return counts[0];
        }

        synchronized int changeWhatWasStored(Desk other, int[] given) {
            shelf = given;
            other.add(1);
            given[0]++;
            return shelf[0];
        }

        /** The array is an operand during the call. */
        synchronized void storeTotalOf(Desk other) {
            shelf[0] = (int) other.total();
        }

        synchronized int shelved() {
            return shelf[0];
        }

        int keepATransient(Desk other) {
            Tab tab = new Tab();
            tab.kept = 1;
            tab.dropped = 2;
            other.add(1);
            return tab.kept + tab.dropped;
        }

        /** Gives whether it went on as an attempt. It throws if its variables have lost their identities. */
        boolean keepIdentities(Desk other, String text) {
            Token token = Tokens.NONE;
            int[] numbers = {1};
            List<Object> all = new ArrayList<>();
            all.add(numbers);
            all.add(text);
            all.add(token);
            int hash = System.identityHashCode(numbers);
            other.add(1);
            if (hash != System.identityHashCode(numbers)) {
                throw new IllegalStateException("a variable has another hash");
            }
            if (token != Tokens.NONE || all.get(0) != numbers || all.get(1) != text || all.get(2) != token) {
                throw new IllegalStateException("a variable is no longer itself");
            }
            return isAttempt();
        }

        synchronized void relabel(String text) {
            label = text;
        }

        synchronized boolean keepsItsLabel() throws InterruptedException {
            String seen = label;
            var _ = awaitRing(0);
            return label == seen;
        }

        /** Gives whether both its stretches were attempts. */
        synchronized boolean await(long millis) throws InterruptedException {
            return awaitRing(millis);
        }

        private boolean awaitRing(long millis) throws InterruptedException {
            boolean first = isAttempt();
            int before = rings;
            waiters++;
            try {
                do {
                    wait(millis);
                } while (millis == 0 && rings == before);
                return first && isAttempt();
            } finally {
                waiters--;
                total += isAttempt() ? 1 : 0;
            }
        }

        synchronized int waiters() {
            return waiters;
        }

        synchronized void ring() {
            rings++;
            notifyAll();
        }

        /** Its frame holds and stays. */
        synchronized int holdAndAwait(Desk middle, Desk last) throws InterruptedException {
            total++;
            return 1 + middle.passOn(last);
        }

        /** Its frame leaves. */
        int passOn(Desk last) throws InterruptedException {
            return last.await(0) ? 1 : 0;
        }

        void callBackAndAwait(Rack caller) throws InterruptedException {
            caller.calledBack();
            var _ = await(0);
        }

        String node() {
            return Weft.nodeName();
        }
    }

    /** Its hold changes a list of objects, and is then called back. */
    @Shared
    static class Rack {
        private List<int[]> crates = new ArrayList<>(List.of(new int[1]));
        private int waiters;
        private boolean isOpen;
        private boolean wasAttempted;

        synchronized int stackAndAwait(Desk far) throws InterruptedException {
            crates.add(new int[1]);
            far.callBackAndAwait(this);
            crates = new ArrayList<>(crates.subList(0, 1));
            return crates.size();
        }

        synchronized void calledBack() {
            wasAttempted = isAttempt();
        }

        boolean wasAttempted() {
            return wasAttempted;
        }

        synchronized int awaitOpening() throws InterruptedException {
            waiters++;
            while (!isOpen) {
                wait();
            }
            return crates.size();
        }

        synchronized int waiters() {
            return waiters;
        }

        synchronized void open() {
            isOpen = true;
            notifyAll();
        }
    }

    private final String key = UUID.randomUUID().toString();

    private Desk desk() {
        return Weft.get(Desk.class, "{" + key + "}");
    }

    private Desk neighbour() {
        return Weft.get(Desk.class, "{" + key + "}neighbour");
    }

    private Desk elsewhere() {
        String node = desk().node();
        for (int i = 0; ; i++) {
            Desk other = Weft.get(Desk.class, key + i);
            if (!other.node().equals(node)) {
                return other;
            }
        }
    }

    private static <T> LogicalThread<T> waitingAt(Desk where, Callable<T> call) throws InterruptedException {
        LogicalThread<T> waiter = Weft.start(call);
        while (where.waiters() == 0) {
            Thread.sleep(1);
        }
        return waiter;
    }

    @Test
    void aHoldCallsOnAndIsCalledBack() throws Exception {
        long[] expected = {0};
        for (Desk other : List.of(elsewhere(), neighbour())) {
            int calls = untilAttempted(() -> {
                expected[0] = (expected[0] + 1 + 3) * 2;
                return desk().holdAndBeCalledBack(other);
            });

            assertThat(desk().total()).isEqualTo(expected[0]);
            assertThat(other.total()).isEqualTo(calls);
        }
    }

    @Test
    void aLostStretchLeavesItsVariablesAndItsObjectAsTheyWere() {
        Desk other = elsewhere();
        for (int round = 0; round < ROUNDS; round++) {
            assertThat(desk().countThenReachOutside(other, new int[1], round % 4 == 3))
                    .isEqualTo(2);
        }

        assertThat(desk().total()).isEqualTo(ROUNDS);
        assertThat(other.total()).isEqualTo(ROUNDS);
    }

    @Test
    void aVariableThatWasStoredStaysAPartOfTheState() {
        Desk other = elsewhere();
        for (int round = 0; round < ROUNDS; round++) {
            assertThat(desk().changeWhatWasStored(other, new int[] {round})).isEqualTo(round + 1);
        }
    }

    @Test
    void aResultIsStoredInTheFieldsOwnArray() {
        Desk other = elsewhere();
        for (int round = 1; round <= ROUNDS; round++) {
            other.add(1);
            desk().storeTotalOf(other);
            assertThat(desk().shelved()).isEqualTo(round);
        }
    }

    @Test
    void variablesKeepTheirIdentities() throws Exception {
        Desk other = elsewhere();

        untilAttempted(() -> desk().keepIdentities(other, "x".repeat(100)));
    }

    @Test
    void aVariableKeepsItsTransientFields() {
        Desk other = elsewhere();
        for (int round = 0; round < ROUNDS; round++) {
            assertThat(desk().keepATransient(other)).isEqualTo(3);
        }
    }

    /** A string of this length is not interned when it is loaded. */
    @Test
    void aWaitersStringStaysThatOfItsField() throws Exception {
        desk().relabel("x".repeat(100));
        for (int round = 0; round < ROUNDS; round++) {
            LogicalThread<Boolean> waiter = waitingAt(desk(), desk()::keepsItsLabel);
            desk().ring();
            assertThat(waiter.join()).isTrue();
        }
    }

    @Test
    void aWaiterIsNotified() throws Exception {
        untilAttempted(() -> {
            LogicalThread<Boolean> waiter = waitingAt(desk(), () -> desk().await(0));
            desk().ring();
            return waiter.join();
        });

        assertThat(desk().waiters()).isZero();
    }

    @Test
    void aWaitEndsAtItsLimit() throws Exception {
        untilAttempted(() -> desk().await(1));

        assertThat(desk().waiters()).isZero();
    }

    @Test
    void anInterruptRunsTheFinallyAndComesBackWithItsWholeTrace() throws Exception {
        Desk middle = elsewhere();
        Desk last = Weft.get(Desk.class, key + "last");
        int calls = untilAttempted(() -> {
            long before = last.total();
            LogicalThread<Integer> plan = waitingAt(last, () -> desk().holdAndAwait(middle, last));
            plan.interrupt();
            assertThatThrownBy(plan::join)
                    .cause()
                    .isInstanceOf(InterruptedException.class)
                    .satisfies(thrown -> assertThat(thrown.getStackTrace())
                            .extracting(StackTraceElement::getMethodName)
                            .startsWith("awaitRing", "await", "passOn", "holdAndAwait"));
            assertThat(last.waiters()).isZero();
            return last.total() > before;
        });

        assertThat(desk().total()).isEqualTo(calls);
    }

    @Test
    void aWaiterOutlivesAnUndoneHoldThatWasCalledBack() throws Exception {
        Rack rack = Weft.get(Rack.class, key);
        LogicalThread<Integer> waiter = Weft.start(rack::awaitOpening);
        while (rack.waiters() == 0) {
            Thread.sleep(1);
        }
        Desk far = desk();
        untilAttempted(() -> {
            LogicalThread<Integer> holder = waitingAt(far, () -> rack.stackAndAwait(far));
            if (!rack.wasAttempted()) {
                far.ring();
                holder.join();
                return false;
            }
            Faults.weft("kill " + holder.id());
            return true;
        });

        rack.open();
        assertThat(waiter.join()).isEqualTo(1);
    }

    @Test
    void aHoldThatAnAttemptHasBegunIsUndoneIfItsThreadDies() throws Exception {
        Desk far = elsewhere();
        String node = far.node();
        for (int round = 0; round < ROUNDS; round++) {
            LogicalThread<Integer> plan = waitingAt(far, () -> desk().holdAndAwait(neighbour(), far));
            far.ring();
            plan.join();
        }
        LogicalThread<Integer> doomed = waitingAt(far, () -> desk().holdAndAwait(neighbour(), far));

        Faults.kill(node);
        try {
            assertThatThrownBy(doomed::join).cause().isInstanceOf(ThreadFailedError.class);
            assertThat(desk().total()).isEqualTo(ROUNDS);
        } finally {
            Faults.start(node);
            Faults.awaitBalance();
        }
    }
}
