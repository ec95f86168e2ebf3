package dev.weft.tests;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A call of a plain class is first attempted without a thread, and the application cannot tell but by its stack. */
@OnCluster(nodes = 3)
class BriefVisitsTest {
    private static final Logger LOG = LoggerFactory.getLogger(BriefVisitsTest.class);

    /** An operation that has often needed a thread is still attempted once in 64 calls. */
    private static final int TRIES = 2_000;

    @SuppressWarnings("ImmutableEnumChecker")
    enum Step {
        NOTHING,
        STATIC,
        COUNTER,
        STATIC_IN_A_CATCH_ALL,
        STATIC_AFTER_A_LOG_LINE,
        OTHER_OBJECT,
        THROW,
        INITIALISE,
        ENUM_FIELD,
        SLEEP;

        int uses;
    }

    static final class Outside {
        static final AtomicInteger COUNTER = new AtomicInteger();
        static int steps;
        static int initialised;

        private Outside() {}
    }

    static final class Late {
        static final int VALUE = ++Outside.initialised * 42;

        private Late() {}
    }

    static boolean isAttempt() {
        for (StackTraceElement element : new Throwable().getStackTrace()) {
            if (element.getClassName().endsWith(".BriefCalls")) {
                return true;
            }
        }
        return false;
    }

    @Shared
    static class Tally {
        private final List<Long> recent = new ArrayList<>();
        private final Map<String, Integer> counts = new HashMap<>();
        private final Map<String, Integer> concurrent = new ConcurrentHashMap<>();
        private long total;
        private boolean isOpen;

        synchronized boolean add(long amount) {
            total += amount;
            return isAttempt();
        }

        synchronized long total() {
            return total;
        }

        /** It writes first, so an attempt that was lost and yet counted would show. */
        synchronized boolean act(Step step) throws InterruptedException {
            total++;
            switch (step) {
                case NOTHING -> {}
                case ENUM_FIELD -> {
                    step.uses++;
                    Outside.steps += step.uses;
                }
                case SLEEP -> Thread.sleep(1);
                case STATIC -> Outside.steps++;
                case COUNTER -> Outside.COUNTER.incrementAndGet();
                case STATIC_IN_A_CATCH_ALL -> countWhateverHappens();
                case STATIC_AFTER_A_LOG_LINE -> {
                    LOG.debug("nobody reads this");
                    Outside.steps++;
                }
                case OTHER_OBJECT ->
                    total += Weft.get(Tally.class, Weft.keyOf(this) + "'").act(Step.STATIC) ? 1_000 : 0;
                case THROW -> throw new IllegalStateException("after " + total);
                case INITIALISE -> total += Late.VALUE - 42;
            }
            return isAttempt();
        }

        private void countWhateverHappens() {
            try {
                Outside.steps++;
            } catch (Throwable _) {
                total += 1_000;
            }
        }

        int stepsOnItsNode() {
            return Outside.steps + Outside.COUNTER.get();
        }

        synchronized boolean useCollections(long value) {
            LOG.debug("adds {}", value);
            recent.add(value);
            recent.removeIf(old -> old < value - 5);
            recent.sort(Comparator.reverseOrder());
            counts.merge("k" + value % 3, 1, Integer::sum);
            counts.computeIfAbsent("first", _ -> (int) value);
            concurrent.merge("all", 1, Integer::sum);
            total = recent.stream()
                    .filter(each -> each >= 0)
                    .collect(Collectors.toList())
                    .size();
            notifyAll();
            return isAttempt();
        }

        synchronized String describe() {
            return recent + " " + counts.get("k0") + " " + concurrent + " " + total;
        }

        /** Gives how many of the chain's frames were attempts. */
        int pass(String chain, int left) {
            synchronized (this) {
                total++;
            }
            int attempts = isAttempt() ? 1 : 0;
            return left == 0
                    ? attempts
                    : attempts + Weft.get(Tally.class, chain + left).pass(chain, left - 1);
        }

        synchronized void addSlowly() throws InterruptedException {
            long before = total;
            Thread.sleep(1);
            total = before + 1;
        }

        synchronized boolean open(boolean now) {
            isOpen = now;
            notifyAll();
            return isAttempt();
        }

        synchronized long awaitOpening() throws InterruptedException {
            total++;
            while (!isOpen) {
                wait();
            }
            return ++total;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    private final String key = UUID.randomUUID().toString();

    private Tally tally() {
        return Weft.get(Tally.class, key);
    }

    /** Returns how many calls that took. */
    static int untilAttempted(Callable<Boolean> call) throws Exception {
        for (int calls = 1; calls <= TRIES; calls++) {
            if (call.call()) {
                return calls;
            }
        }
        throw new AssertionError("no call was attempted");
    }

    @Test
    void whatAttemptsWriteSurvivesTheirNode() throws Exception {
        long calls = 0;
        for (int i = 0; i < 30; i++) {
            calls += untilAttempted(() -> tally().add(1));
        }
        String node = tally().node();
        Faults.kill(node);
        assertThat(retrying(tally()::total)).isEqualTo(calls);
        Faults.start(node);
        Faults.awaitBalance();
    }

    @Test
    void eachStepOutsideTheBodyIsTakenOnce() throws Exception {
        for (Step step : List.of(
                Step.STATIC, Step.COUNTER, Step.STATIC_IN_A_CATCH_ALL, Step.STATIC_AFTER_A_LOG_LINE, Step.ENUM_FIELD)) {
            Tally own = Weft.get(Tally.class, "{" + key + "}" + step);
            Tally witness = Weft.get(Tally.class, "{" + key + "}");
            int stepsBefore = witness.stepsOnItsNode();
            int calls = untilAttempted(() -> own.act(Step.NOTHING));
            assertThat(own.act(step)).as("%s", step).isFalse();
            assertThat(own.total()).as("%s", step).isEqualTo(calls + 1);
            assertThat(witness.stepsOnItsNode()).as("%s", step).isEqualTo(stepsBefore + 1);
        }
    }

    @Test
    void aSleeperHasAThread() throws Exception {
        untilAttempted(() -> tally().act(Step.NOTHING));
        assertThat(tally().act(Step.SLEEP)).isFalse();
    }

    @Test
    void aCallThatIsNotTheLastIsMadeOnce() throws Exception {
        int calls = untilAttempted(() -> tally().act(Step.NOTHING));
        var _ = tally().act(Step.OTHER_OBJECT);
        assertThat(tally().total()).isEqualTo(calls + 1);
        assertThat(Weft.get(Tally.class, key + "'").total()).isEqualTo(1);
    }

    @Test
    void anExceptionReleasesOnceAndHasItsOwnTrace() throws Exception {
        int calls = untilAttempted(() -> tally().act(Step.NOTHING));
        assertThatThrownBy(() -> tally().act(Step.THROW))
                .hasMessage("after " + (calls + 1))
                .hasStackTraceContaining("Tally.act")
                .hasStackTraceContaining("anExceptionReleasesOnceAndHasItsOwnTrace");
        assertThat(tally().total()).isEqualTo(calls + 1);
    }

    @Test
    void aClassThatAnAttemptInitialisesStaysUsable() throws Exception {
        int calls = untilAttempted(() -> tally().act(Step.NOTHING));
        tally().act(Step.INITIALISE);
        calls += untilAttempted(() -> tally().act(Step.INITIALISE));
        assertThat(tally().total()).isEqualTo(calls + 1);
    }

    @Test
    void aCallThatNeverEndsGetsAThreadAndDoesNotHoldUpTheNode() throws Exception {
        Tally neighbour = Weft.get(Tally.class, "{" + key + "}neighbour");
        Spinner spinner = Weft.get(Spinner.class, "{" + key + "}");
        untilAttempted(() -> spinner.spin(false));
        LogicalThread<Boolean> spinning = Weft.start(() -> spinner.spin(true));
        untilAttempted(() -> neighbour.add(1));
        spinner.stop();
        assertThat(spinning.join()).isFalse();
    }

    @Shared
    static class Spinner {
        private boolean isStopped;

        /** On a private body it would never see the stop. */
        boolean spin(boolean untilStopped) {
            for (long turns = 0; untilStopped && !isStopped(); turns++) {
                if (turns < 0) {
                    throw new IllegalStateException("nobody has stopped it");
                }
            }
            return isAttempt() && !untilStopped;
        }

        private synchronized boolean isStopped() {
            return isStopped;
        }

        synchronized void stop() {
            isStopped = true;
        }
    }

    @Test
    void theUsualWorkWithCollectionsNeedsNoThread() throws Exception {
        long[] next = {0};
        while (next[0] < 20) {
            untilAttempted(() -> tally().useCollections(next[0]++));
        }
        long last = next[0] - 1;
        List<Long> recent = IntStream.range(0, 6).mapToObj(back -> last - back).toList();
        assertThat(tally().describe()).isEqualTo(recent + " " + (last / 3 + 1) + " {all=" + next[0] + "} 6");
    }

    @Shared
    static class Shelf {
        private final List<String> books = new ArrayList<>(List.of("first"));
        private Map<String, Integer> labels = new HashMap<>(Map.of("kept", 1));
        private int visits;

        /** Most calls use neither collection. */
        synchronized String visit(String step) {
            visits++;
            switch (step) {
                case "read" -> {
                    try {
                        return books.getFirst();
                    } catch (NullPointerException _) {
                        return "no books";
                    }
                }
                case "clear" -> labels = null;
                default -> {}
            }
            return isAttempt() ? "attempt" : "thread";
        }

        synchronized String describe() {
            return books + " " + labels + " " + visits;
        }
    }

    /** The shelves are cold and on one node, and its code for them is made at the 200th load. */
    @Test
    void aCollectionThatAMethodSeldomUsesIsThereWhenItDoes() {
        List<Shelf> shelves = IntStream.range(0, 150)
                .mapToObj(i -> Weft.get(Shelf.class, "{" + key + "}" + i))
                .toList();
        for (int round = 0; round < 3; round++) {
            shelves.forEach(shelf -> shelf.visit("pass"));
        }
        assertThat(shelves.get(0).visit("read")).isEqualTo("first");
        assertThat(shelves.get(1).visit("clear")).isEqualTo("thread");
        assertThat(shelves.stream().limit(3).map(Shelf::describe))
                .containsExactly("[first] {kept=1} 4", "[first] null 4", "[first] {kept=1} 3");
    }

    @Test
    void framesLeaveFromAttempts() throws Exception {
        int calls = untilAttempted(() -> tally().pass(key, 5) >= 4);
        assertThat(tally().total()).isEqualTo(calls);
        for (int left = 1; left <= 5; left++) {
            assertThat(Weft.get(Tally.class, key + left).total()).isEqualTo(calls);
        }
    }

    @Test
    void attemptsAndHoldersLoseNoneOfEachOthersWrites() throws Exception {
        List<LogicalThread<Integer>> threads = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            boolean isSlow = i == 0;
            threads.add(Weft.start(() -> {
                for (int call = 0; call < 100; call++) {
                    if (isSlow) {
                        tally().addSlowly();
                    } else {
                        tally().add(1);
                    }
                }
                return 0;
            }));
        }
        for (LogicalThread<Integer> thread : threads) {
            thread.join();
        }
        assertThat(tally().total()).isEqualTo(600);
    }

    @Test
    void aWaiterHearsANotificationAndSeesWhatCameWithIt() throws Exception {
        untilAttempted(() -> tally().open(false));
        LogicalThread<Long> waiter = Weft.start(tally()::awaitOpening);
        while (tally().total() == 0) {
            Thread.sleep(1);
        }
        int calls = untilAttempted(() -> tally().add(10));
        tally().open(true);
        assertThat(waiter.join()).isEqualTo(10L * calls + 2);
        assertThat(tally().total()).isEqualTo(10L * calls + 2);
    }

    /** The ways in which a waiter's local variable can lead to its object's state. */
    enum Way {
        PART,
        ASSIGNED_PART,
        VIEW,
        LAMBDA,
        INNER_OBJECT,
        ARRAY_WITH_THIS
    }

    @Shared
    static class Desk {
        private List<String> queue = new ArrayList<>();
        private int posts;
        private boolean hasWaiter;

        private final class Clerk {
            int seen() {
                return posts;
            }
        }

        synchronized void awaitPost(Way way) throws InterruptedException {
            hasWaiter = true;
            switch (way) {
                case PART -> {
                    for (List<String> own = queue; own.isEmpty(); ) {
                        wait();
                    }
                }
                case ASSIGNED_PART -> {
                    List<String> own = new ArrayList<>();
                    queue = own;
                    while (own.isEmpty()) {
                        wait();
                    }
                }
                case VIEW -> {
                    for (List<String> own = Collections.unmodifiableList(queue); own.isEmpty(); ) {
                        wait();
                    }
                }
                case LAMBDA -> {
                    for (IntSupplier own = () -> posts; own.getAsInt() == 0; ) {
                        wait();
                    }
                }
                case INNER_OBJECT -> {
                    for (Clerk own = new Clerk(); own.seen() == 0; ) {
                        wait();
                    }
                }
                case ARRAY_WITH_THIS -> {
                    for (Desk[] own = {this}; own[0].posts == 0; ) {
                        wait();
                    }
                }
            }
        }

        synchronized boolean hasWaiter() {
            return hasWaiter;
        }

        synchronized boolean post() {
            posts++;
            queue.add("parcel");
            notify();
            return isAttempt();
        }
    }

    @Test
    void aWaiterThatHasAWayToTheStateKeepsItsBody() throws Exception {
        Desk practice = Weft.get(Desk.class, "{" + key + "}practice");
        for (Way way : Way.values()) {
            Desk desk = Weft.get(Desk.class, "{" + key + "}" + way);
            untilAttempted(practice::post);
            LogicalThread<Integer> waiter = Weft.start(() -> {
                desk.awaitPost(way);
                return 0;
            });
            while (!desk.hasWaiter()) {
                Thread.sleep(1);
            }
            assertThat(desk.post()).as("%s", way).isFalse();
            waiter.join();
        }
    }
}
