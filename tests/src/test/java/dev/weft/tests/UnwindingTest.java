package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.tests.Indirections.Handled;
import dev.weft.tests.Indirections.Plain;
import dev.weft.tests.Indirections.Remote;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.SavedLocals;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A frame that waits for another node gives up its Java stack where it can, and the application cannot tell. */
@OnCluster
@SuppressWarnings("UnnecessaryStringBuilder") // the builders are values that a frame must keep
class UnwindingTest {
    private static final ThreadLocal<String> NOTE = new ThreadLocal<>();
    private static final BlockingQueue<String> HANDLED = new LinkedBlockingQueue<>();

    /** Only the runtime's own lines in a stack trace show it. */
    private static boolean wasRewound() {
        return Stream.of(new Throwable().getStackTrace())
                .takeWhile(line -> !line.toString().contains("Invoker.invoke("))
                .anyMatch(line -> line.toString().contains("Invoker.rewind("));
    }

    @Shared
    static class Hop {
        private final ReentrantLock lock = new ReentrantLock();
        private final List<String> log = new ArrayList<>();

        static Hop beside(Box box) {
            String node = box.node();
            return Stream.generate(() -> Weft.get(Hop.class, UUID.randomUUID().toString()))
                    .filter(hop -> hop.node().equals(node))
                    .findFirst()
                    .orElseThrow();
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized List<String> log() {
            return log;
        }

        /** Its name has the same hash code as its callee's. */
        synchronized long stepAa(Box box) {
            log.add("once");
            return stepBB(box);
        }

        long stepBB(Box box) {
            return box.add(5);
        }

        double half(long number) {
            return number / 2.0;
        }

        char initial(String text) {
            return text.charAt(0);
        }

        void refuse(String why) {
            throw new IllegalStateException(why);
        }

        List<Object> keepsEveryKindOfValue(Hop far, byte small, long big, float single, double wide, String text) {
            boolean flag = small < 0;
            int[] array = {1, 2};
            String nothing = null;
            CharSequence either = flag ? text : new StringBuilder(text);
            double sum = big * 2 + (single + far.half(3));
            for (int i = 0; i < 3; i++) {
                array[i % 2] += far.initial("a") * i;
            }
            return List.of(small, big, single, wide, either, flag, array[0], array[1], "" + nothing, sum, wasRewound());
        }

        void isRefusedInABlock(Hop far, Hop locked) {
            synchronized (locked) {
                far.refuse("no");
            }
        }

        void cleansUpAfterItsHelper(Hop far) {
            try {
                isRefused(far);
            } finally {
                synchronized (this) {
                    log.add("cleaned " + wasRewound());
                }
            }
        }

        private static void isRefused(Hop far) {
            far.refuse("no");
        }

        void isRefusedAfterItsHandler(Hop far) {
            try {
                far.refuse("first");
            } catch (IllegalStateException e) {
                log.add(e.getMessage());
            }
            far.refuse("second");
            log.add("went on");
        }

        synchronized String addsToItsInterruption(Box gate) {
            try {
                gate.add(1);
                while (true) {
                    wait();
                }
            } catch (InterruptedException e) {
                e.addSuppressed(new IllegalStateException("closing"));
                e.initCause(new IllegalStateException("cause"));
                return e.getSuppressed().length + " " + e.getCause().getMessage() + " " + wasRewound();
            }
        }

        String goesThroughHelpers(Hop far) {
            return "(" + own(far, 2) + ")";
        }

        private String own(Hop far, int depth) {
            log.add("down " + depth);
            String below = depth == 0 ? shared(far, 1L << 40) : own(far, depth - 1);
            log.add("up " + depth);
            return depth + below;
        }

        private static String shared(Hop far, long number) {
            return " " + (number - (long) far.half(number)) + " " + wasRewound();
        }

        synchronized List<String> handles(Hop far, Hop locked) {
            int step = 1;
            synchronized (locked) {
                try {
                    step = 2;
                    far.refuse("no");
                    step = 3;
                } catch (IllegalStateException e) {
                    log.add(e.getMessage() + " at " + step + " " + far.initial("z"));
                } finally {
                    log.add(wasRewound() + " " + Thread.holdsLock(this) + " " + Thread.holdsLock(locked));
                }
            }
            log.add("" + Thread.holdsLock(locked));
            return log;
        }

        /** Gives a letter for each frame that has been rewound, and a dot for each other. */
        synchronized String relay(List<Hop> route, int at) {
            String rest = at == route.size() ? "" : route.get(at).relay(route, at + 1);
            return (wasRewound() ? "R" : ".") + rest;
        }

        List<Boolean> keepsItsThread(Hop far) {
            Supplier<Thread> current = Thread::currentThread;
            far.half(1);
            boolean rewound = wasRewound();
            Thread before = current.get();
            far.half(1);
            return List.of(rewound, before.equals(current.get()));
        }

        String seesWhatItsCallbackLeft(Hop far, Hop near) {
            far.callBack(near);
            return wasRewound() + " " + NOTE.get();
        }

        void callBack(Hop near) {
            near.leaveNote();
            Staying.here();
        }

        void leaveNote() {
            NOTE.set("left");
        }

        boolean holdsAPrivateLock(Hop far) {
            lock.lock();
            try {
                far.half(1);
                return lock.isHeldByCurrentThread();
            } finally {
                lock.unlock();
            }
        }

        boolean holdsAPlainMonitor(Hop far) {
            synchronized (log) {
                far.half(1);
                return Thread.holdsLock(log);
            }
        }

        long constructsWithAResult(Hop far) {
            return new AtomicLong(far.initial("a")).get();
        }

        @SuppressWarnings("JdkObsolete") // the superclass that the two have in common is not public
        int hasALocalOfAHiddenClass(Hop far, boolean plain) {
            Object text = new StringBuffer("three");
            if (plain) {
                text = new StringBuilder("one");
            }
            far.half(1);
            return text.toString().length();
        }

        synchronized String waitsAtTheEnd(List<Hop> route, int at, Hop last, Box gate) throws InterruptedException {
            log.add("entered");
            try {
                if (at < route.size()) {
                    return route.get(at).waitsAtTheEnd(route, at + 1, last, gate);
                }
                return "opened at " + last.arrivesAndWaits(gate);
            } catch (InterruptedException | ThreadFailedError e) {
                HANDLED.add(at + " " + e.getClass().getSimpleName() + " " + wasRewound());
                throw e;
            }
        }

        @SuppressWarnings("InterruptedInCatchBlock") // it reports the status that the exception has left
        synchronized String waitsFor(String entry, long millis) {
            log.add("waiting");
            notifyAll();
            int waits = 0;
            try {
                do {
                    wait(millis);
                    waits++;
                } while (millis == 0 && !log.contains(entry));
                return entry + " " + (waits > 0) + " " + wasRewound() + " " + Thread.holdsLock(this);
            } catch (InterruptedException e) {
                return "interrupted " + wasRewound() + " " + Thread.interrupted();
            }
        }

        synchronized void addOnceWaiting(String entry) throws InterruptedException {
            while (!log.remove("waiting")) {
                wait();
            }
            log.add(entry);
            notifyAll();
        }

        synchronized boolean hasItsCalleeWait(Hop far) throws InterruptedException {
            return far.waitsOn(this);
        }

        @SuppressWarnings("WaitNotInLoop") // it waits for the time to pass
        boolean waitsOn(Hop held) throws InterruptedException {
            held.wait(1);
            return wasRewound() && Thread.holdsLock(held);
        }

        synchronized int sumsInParallel() {
            return IntStream.range(0, 1_000).parallel().map(i -> i + log.size()).sum();
        }

        /** What an earlier call has left on the Java thread. */
        boolean findsANote() {
            boolean found = NOTE.get() != null;
            leaveNote();
            return found;
        }

        /** One call, since a dead thread that had brought the gate's unsaved write back could not reach a static in its handlers. */
        long arrivesAndWaits(Box gate) throws InterruptedException {
            long count = gate.awaitCount(gate.add(1) + 1);
            Staying.here();
            return count;
        }

        String handled() throws InterruptedException {
            return HANDLED.poll(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
        }

        boolean getsTheStatusOfItsCallee(Hop far) {
            far.interruptItself();
            return wasRewound() && Thread.interrupted();
        }

        void hasAHelperThatCannotBeRewound(Hop far, Hop near) {
            try {
                hopsBack(far, near);
            } catch (RuntimeException e) {
                HANDLED.add(e.toString());
            }
        }

        private static void hopsBack(Hop far, Hop near) {
            far.callsToSpoil(near);
        }

        void callsToSpoil(Hop near) {
            near.dropsTheInnermostLocalsBelow();
            Staying.here();
        }

        void dropsTheInnermostLocalsBelow() {
            Frame unwound = Objects.requireNonNull(Objects.requireNonNull(CurrentThreads.frame()).outer);
            List<SavedLocals> all = new ArrayList<>();
            while (unwound.isUnwound()) {
                all.add(unwound.takeLocals());
            }
            all.removeLast();
            for (SavedLocals kept : all.reversed()) {
                unwound.saveLocals(kept.site(), kept.number0(), kept.number1(), kept.object0(), kept.object1());
            }
        }

        List<String> allHandled() {
            return List.copyOf(HANDLED);
        }

        void interruptItself() {
            Thread.currentThread().interrupt();
        }
    }

    private static List<Hop> apart(int count) {
        return Box.apart(count).stream().map(Hop::beside).toList();
    }

    @Test
    void localsAndOperandsComeBack() {
        List<Hop> hops = apart(2);
        Hop near = hops.getFirst();

        assertThat(near.keepsEveryKindOfValue(hops.getLast(), (byte) -3, 1L << 33, -0.25f, -1e300, "text"))
                .containsExactly(
                        (byte) -3, 1L << 33, -0.25f, -1e300, "text", true, 195, 99, "null", (1L << 34) + 1.25, true);
        assertThat(near.goesThroughHelpers(hops.getLast())).isEqualTo("(210 549755813888 true)");
        assertThat(near.log()).containsExactly("down 2", "down 1", "down 0", "up 0", "up 1", "up 2");
    }

    private interface Way {
        CharSequence take(Plain near, Plain far, String text) throws Exception;
    }

    /** The result, or else the traces as far as they lie in the objects; and then what each object has logged. */
    private static List<Object> outcome(Way way, Plain near, Plain far, String text) {
        List<Object> seen = new ArrayList<>();
        try {
            seen.add(way.take(near, far, text));
        } catch (Exception e) {
            Stream.concat(
                            Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause),
                            Stream.of(e.getSuppressed()))
                    .flatMap(thrown -> Stream.concat(
                            Stream.of(thrown),
                            Stream.of(thrown.getStackTrace())
                                    .takeWhile(line -> !line.getMethodName().equals("outcome"))))
                    .forEach(line -> seen.add(line.toString().replaceFirst(".*//", "")));
        }
        return List.of(seen, near.takeLog(), far.takeLog());
    }

    @Test
    void everyWayToACallGivesTheResultsAndTracesOfPlainObjects() {
        List<Box> boxes = Box.apart(2);
        Plain near = Remote.beside(boxes.getFirst());
        Plain far = Remote.beside(boxes.getLast());
        List<Way> ways = List.of(
                Plain::byAnOverridableMethod,
                Plain::covariant,
                Plain::byDefault,
                Plain::byBridges,
                Plain::byALambda,
                Plain::byTheHelpersOfBoth,
                Plain::throughFinallyBlocks);

        for (Way way : ways) {
            for (String text : List.of("text", "throw")) {
                assertThat(outcome(way, near, far, text)).isEqualTo(outcome(way, new Plain(), new Plain(), text));
            }
        }
    }

    @Test
    void anExceptionPassesUnreadThroughFramesWithoutHandlers() {
        List<Box> boxes = Box.apart(2);
        Plain near = Remote.beside(boxes.getFirst());
        Plain far = Remote.beside(boxes.getLast());

        for (int hops : List.of(1, 4, 40)) {
            Way way = (from, to, _) -> from.withoutHandlers(to, hops);
            assertThat(outcome(way, near, far, "")).isEqualTo(outcome(way, new Plain(), new Plain(), ""));
        }
        assertThatThrownBy(() -> near.withoutHandlers(far, 4))
                .isInstanceOfSatisfying(
                        Handled.class,
                        thrown -> assertThat(thrown.members)
                                .contains(boxes.getFirst().node())
                                .doesNotContain(boxes.getLast().node()));
    }

    @Test
    void anExceptionThatIsPassedOnLeavesItsBlocks() throws Exception {
        List<Hop> hops = apart(3);

        assertThatThrownBy(() -> hops.get(0).isRefusedInABlock(hops.get(1), hops.get(2)))
                .hasMessage("no");
        assertThat(Weft.start(() -> hops.get(2).log()).join()).isEmpty();
    }

    @Test
    void anExceptionRunsTheHandlersThatCoverItsCallAndNoOthers() {
        List<Hop> hops = apart(2);
        Hop near = hops.getFirst();

        assertThatThrownBy(() -> near.cleansUpAfterItsHelper(hops.getLast())).hasMessage("no");
        assertThatThrownBy(() -> near.isRefusedAfterItsHandler(hops.getLast()))
                .hasMessage("second")
                .hasStackTraceContaining("isRefusedAfterItsHandler");
        assertThat(near.log()).containsExactly("cleaned true", "first");
    }

    @Test
    void anUnwoundWaitersExceptionTakesACauseAndSuppressedOnes() throws Exception {
        List<Box> boxes = Box.apart(2);
        Hop hop = Hop.beside(boxes.getFirst());
        LogicalThread<String> waiter = Weft.start(() -> hop.addsToItsInterruption(boxes.getLast()));
        boxes.getLast().awaitCount(1);
        assertThat(hop.log()).isEmpty(); // it has released the monitor, so it waits

        waiter.interrupt();

        assertThat(waiter.join()).isEqualTo("1 cause true");
    }

    @Test
    void anInterruptedWaiterGetsTheLinesOfItsOwnStack() throws Exception {
        List<Box> boxes = Box.apart(2);
        Remote near = Remote.beside(boxes.getFirst());
        Box gate = boxes.getLast();

        for (int round = 1; round <= 2; round++) {
            LogicalThread<List<String>> waiter = Weft.start(() -> {
                try {
                    near.waitForEver(gate);
                    return List.of();
                } catch (InterruptedException e) {
                    return Stream.of(e.getStackTrace())
                            .map(StackTraceElement::getMethodName)
                            .limit(2)
                            .toList();
                }
            });
            gate.awaitCount(round);
            near.takeLog(); // it has let the monitor go
            waiter.interrupt();
            assertThat(waiter.join())
                    .satisfiesExactly(
                            first -> assertThat(first).isEqualTo("waitForEver"),
                            second -> assertThat(second).startsWith("lambda$"));
        }
    }

    @Test
    void anUnwoundFrameKeepsItsObjectFromBeingDeleted() throws Exception {
        List<Box> boxes = Box.apart(2);
        Remote near = Remote.beside(boxes.getFirst());
        Box gate = boxes.getLast();
        LogicalThread<String> thread = Weft.start(() -> near.await(gate, "at "));
        gate.awaitCount(1);

        assertThatThrownBy(() -> Weft.delete(Remote.class, Weft.keyOf(near)))
                .hasMessageContaining("cannot be deleted while another thread");
        gate.add(1);
        assertThat(thread.join()).startsWith("at 2");
        assertThat(Weft.delete(Remote.class, Weft.keyOf(near))).isTrue();
    }

    @Test
    void anUnwoundFrameShowsInItsStackAndHoldsUpADrain() throws Exception {
        List<Box> boxes = Box.apart(2);
        Remote near = Remote.beside(boxes.getFirst());
        Box gate = boxes.getLast();
        String node = near.node();
        LogicalThread<String> thread = Weft.start(() -> near.awaitHolding(gate, "at "));
        gate.awaitCount(1);

        assertThat(Faults.weft("stack " + thread.id()))
                .contains(
                        "Remote.awaitHolding(Indirections.java:",
                        "Remote.await(Indirections.java:",
                        "Box.awaitCount(Box.java:")
                .doesNotContain("Dispatch");
        LogicalThread<String> drain = Weft.start(() -> Faults.weft("drain " + node));
        while (boxes.getFirst().node().equals(node)) {
            Thread.sleep(20);
        }
        assertThat(drain.isAlive()).isTrue();
        gate.add(1);
        assertThat(thread.join()).isEqualTo("at 2" + node);
        drain.join();
        assertThat(near.node()).isNotEqualTo(node);
        Faults.weft("drain --cancel " + node);
        assertThat(near.takeLog()).containsExactly("before", "after");
    }

    @Test
    void handlersAndMonitorsAreAsTheyWere() {
        List<Hop> hops = apart(3);

        assertThat(hops.get(0).handles(hops.get(1), hops.get(2)))
                .containsExactly("no at 2 z", "true true true", "false");
    }

    @Test
    void callsWithinANodeAndCallbacksUnwindToo() {
        List<Box> boxes = Box.apart(3);
        List<Hop> route = Stream.of(0, 0, 1, 0, 0, 1, 1, 2)
                .map(node -> Hop.beside(boxes.get(node)))
                .toList();

        assertThat(route.getFirst().relay(route, 1)).isEqualTo("RRRRRRR.");
    }

    @Test
    void aThreadThatTheApplicationKnowsIsKept() {
        List<Box> boxes = Box.apart(2);
        Hop near = Hop.beside(boxes.getFirst());
        Hop far = Hop.beside(boxes.getLast());

        assertThat(near.keepsItsThread(far)).containsExactly(true, true);
        assertThat(near.seesWhatItsCallbackLeft(far, Hop.beside(boxes.getFirst())))
                .isEqualTo("true left");
        assertThat(near.holdsAPrivateLock(far)).isTrue();
    }

    @Test
    void noThreadLocalPassesFromOneLogicalThreadToAnother() throws Exception {
        Hop hop = apart(1).getFirst();

        assertThat(joinAll(startMany(500, hop::findsANote))).containsOnly(false);
    }

    @Test
    void framesStillUnwindOnANodeThatHasRunTasks() {
        List<Hop> hops = apart(2);
        hops.getFirst().sumsInParallel();

        assertThat(hops.getFirst().relay(hops, 1)).isEqualTo("R.");
    }

    @Test
    void aMethodThatCannotUnwindKeepsItsStack() {
        List<Hop> hops = apart(2);

        assertThat(hops.getFirst().holdsAPlainMonitor(hops.getLast())).isTrue();
        assertThat(hops.getFirst().constructsWithAResult(hops.getLast())).isEqualTo('a');
        assertThat(hops.getFirst().hasALocalOfAHiddenClass(hops.getLast(), false))
                .isEqualTo(5);
    }

    @Test
    void aWaiterUnwindsUntilItIsNotifiedOrInterruptedOrItsTimeIsUp() throws Exception {
        List<Hop> hops = apart(2);
        Hop hop = hops.getFirst();

        LogicalThread<String> notified = Weft.start(() -> hop.waitsFor("go", 0));
        hop.addOnceWaiting("go");
        assertThat(notified.join()).isEqualTo("go true true true");

        LogicalThread<String> interrupted = Weft.start(() -> hop.waitsFor("never", 0));
        hop.addOnceWaiting("something else");
        interrupted.interrupt();
        assertThat(interrupted.join()).isEqualTo("interrupted true false");

        assertThat(hop.waitsFor("time", 50)).isEqualTo("time true true true");
        assertThat(hop.hasItsCalleeWait(hops.getLast())).isTrue();
    }

    @Test
    void noMethodTakesThePathOfOneWithTheSameHashCode() {
        List<Box> boxes = Box.apart(2);
        Hop hop = Hop.beside(boxes.getFirst());
        assertThat(hop.stepAa(boxes.getLast())).isEqualTo(5);
        assertThat(hop.log()).containsExactly("once");
    }

    @Test
    void anInterruptReachesEveryUnwoundFrame() throws Exception {
        List<Box> boxes = Box.apart(2);
        List<Hop> route = List.of(Hop.beside(boxes.getFirst()), Hop.beside(boxes.getFirst()));
        Hop last = Hop.beside(boxes.getLast());
        LogicalThread<String> thread =
                Weft.start(() -> route.getFirst().waitsAtTheEnd(route, 1, last, boxes.getLast()));
        boxes.getLast().awaitCount(1);
        thread.interrupt();

        assertThat(route.getFirst().handled()).isEqualTo("2 InterruptedException true");
        assertThat(route.getFirst().handled()).isEqualTo("1 InterruptedException true");
        assertThat(route.getFirst().getsTheStatusOfItsCallee(Hop.beside(boxes.getLast())))
                .isTrue();
    }

    @Test
    void aFailureRunsEveryUnwoundFramesHandlerAndUndoesItsHold() throws Exception {
        List<Box> boxes = Box.apart(3);
        List<Hop> route =
                Stream.of(0, 0, 1, 0).map(node -> Hop.beside(boxes.get(node))).toList();
        Hop last = Hop.beside(boxes.getLast());
        LogicalThread<String> thread =
                Weft.start(() -> route.getFirst().waitsAtTheEnd(route, 1, last, boxes.getLast()));
        boxes.getLast().awaitCount(1);
        Faults.kill(boxes.getLast().node());

        assertThatThrownBy(thread::join).hasCauseInstanceOf(ThreadFailedError.class);
        for (int at : List.of(4, 2, 1)) {
            assertThat(retrying(route.getFirst()::handled)).isEqualTo(at + " ThreadFailedError true");
        }
        assertThat(retrying(route.get(2)::handled)).isEqualTo("3 ThreadFailedError true");
        for (Hop hop : route) {
            assertThat(retrying(hop::log)).isEmpty();
        }
    }

    @Test
    void anErrorOfTheRewindingFailsTheThreadAndReachesNoHandler() {
        List<Box> boxes = Box.apart(2);
        Hop hop = Hop.beside(boxes.getFirst());
        Hop near = Hop.beside(boxes.getFirst());
        Hop far = Hop.beside(boxes.getLast());
        assertThatThrownBy(() -> hop.hasAHelperThatCannotBeRewound(far, near))
                .isInstanceOf(ThreadFailedError.class)
                .hasMessageContaining("could not be resumed");
        assertThat(hop.allHandled()).noneMatch(line -> line.contains("NullPointerException"));
    }
}
