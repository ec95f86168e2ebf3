package dev.weft.tests;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.beans.PropertyChangeSupport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A thread outside any call changes a part of an object's state, and says so. The node halts the moment that anyone can
 * know, which leaves a sweep no time.
 */
@OnCluster
class EscapeTest {
    /** The worker takes it at once, but changes the list only when the call that gave it has returned. */
    record Job(List<String> lines, CountDownLatch taken) {}

    /** One of each on a node, which halts in each test. */
    static final class Node {
        static final CountDownLatch GO = new CountDownLatch(1);
        static final CompletableFuture<Boolean> DONE = new CompletableFuture<>();
        static final CompletableFuture<String> LATER = new CompletableFuture<>();
        static final BlockingQueue<Job> QUEUE = new LinkedBlockingQueue<>();
        static final Mailbox MAILBOX = new Mailbox();
        static final Registry REGISTRY = new Registry(0);
        static final PropertyChangeSupport BEANS = new PropertyChangeSupport("node");
        static volatile boolean finished;

        private Node() {}
    }

    static final class Crowd {
        /** Too large to walk in a call. */
        static final Registry ALL = new Registry(300_000);

        private Crowd() {}
    }

    static final class Mailbox {
        private final Queue<Job> jobs = new ArrayDeque<>();

        synchronized void put(Job job) {
            jobs.add(job);
            notifyAll();
        }

        synchronized Job take() throws InterruptedException {
            while (jobs.isEmpty()) {
                wait();
            }
            return jobs.remove();
        }
    }

    static final class Registry {
        private final Map<String, List<String>> lists = new HashMap<>();

        Registry(int size) {
            IntStream.range(0, size).forEach(i -> lists.put("" + i, new ArrayList<>()));
        }

        synchronized void keep(List<String> list) {
            lists.put("kept", list);
        }

        List<String> find(String key) {
            return lists.get(key);
        }

        synchronized List<String> remove() {
            return lists.remove("kept");
        }
    }

    record Adder(List<String> to) implements Consumer<String> {
        @Override
        public void accept(String text) {
            to.add(text);
        }
    }

    @Shared
    static class Log {
        private final List<String> lines = new ArrayList<>();
        private List<String> adopted = List.of();
        private int count;

        void toAQueue() throws InterruptedException {
            Job job = new Job(lines, new CountDownLatch(1));
            Node.QUEUE.put(job);
            job.taken().await();
        }

        void toAMailbox() throws InterruptedException {
            Job job = new Job(lines, new CountDownLatch(1));
            Node.MAILBOX.put(job);
            job.taken().await();
        }

        void toARegistry() {
            Node.REGISTRY.keep(lines);
        }

        void toACrowd() {
            Crowd.ALL.keep(lines);
        }

        void toABeanListener() {
            List<String> alias = lines;
            Node.BEANS.addPropertyChangeListener(_ -> alias.add("line"));
        }

        void fire() {
            Node.BEANS.firePropertyChange("level", 1, 2);
        }

        void fromACrowd() {
            adopted = Crowd.ALL.find("7");
        }

        /** The calls before the one that takes a list look no different. */
        void maybeFromACrowd(boolean takes) {
            List<String> found = Crowd.ALL.find("7");
            adopted = takes ? found : new ArrayList<>(found);
        }

        synchronized void addAndStay(Box pause) throws InterruptedException {
            lines.add("held");
            pause.awaitCount(pause.add(1) + 1);
        }

        void toACallback() {
            var _ = Node.LATER.thenAccept(new Adder(lines));
        }

        void toATaskThatNeverEnds() {
            List<String> alias = lines;
            work(() -> serve(new Job(alias, new CountDownLatch(1))));
        }

        void startALambdaThatNeverEnds() {
            Thread.ofPlatform().daemon().start(() -> {
                while (Node.GO.getCount() > 0) {
                    Thread.onSpinWait();
                }
                count++;
                Node.DONE.complete(true);
                new CompletableFuture<>().join();
            });
        }

        String read() {
            return (adopted.isEmpty() ? lines : adopted) + " " + count;
        }
    }

    private final String key = "{" + UUID.randomUUID() + "}";

    private Log log() {
        return Weft.get(Log.class, key);
    }

    /** Runs the code on a thread that then stays for ever. */
    private static boolean work(Box.Code<?> code) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                code.run();
                new CountDownLatch(1).await();
            } catch (Exception e) {
                throw new AssertionError(e);
            }
        });
        return true;
    }

    private static boolean serve(Job job) throws InterruptedException {
        job.taken().countDown();
        Node.GO.await();
        job.lines().add("line");
        return Node.DONE.complete(true);
    }

    private void beside(Box.Code<?> code) throws Exception {
        Weft.get(Box.class, key).call(code);
    }

    /** Halts the node as soon as the code has returned there. */
    private void assertOutlivesAHaltAfter(Box.Code<?> code, String expected) throws Exception {
        Box box = Weft.get(Box.class, key);
        String node = box.node();
        try {
            box.call(() -> {
                code.run();
                Runtime.getRuntime().halt(1);
                return null;
            });
        } catch (ThreadFailedError _) {
            Faults.kill(node);
        }
        assertThat(retrying(log()::read)).isEqualTo(expected);
    }

    private static boolean goAndAwaitTheFuture() {
        Node.GO.countDown();
        return Node.DONE.join();
    }

    @Test
    void aWorkerTakesItFromAStaticQueue() throws Exception {
        beside(() -> work(() -> serve(Node.QUEUE.take())));
        log().toAQueue();
        assertOutlivesAHaltAfter(EscapeTest::goAndAwaitTheFuture, "[line] 0");
    }

    @Test
    void aWorkerTakesItFromAQueueUnderALock() throws Exception {
        beside(() -> work(() -> serve(Node.MAILBOX.take())));
        log().toAMailbox();
        assertOutlivesAHaltAfter(EscapeTest::goAndAwaitTheFuture, "[line] 0");
    }

    @Test
    void aWorkerTakesItFromALargeStaticAndSetsAFlag() throws Exception {
        beside(() -> work(() -> {
            Node.GO.await();
            Crowd.ALL.remove().add("line");
            Node.finished = true;
            return null;
        }));
        log().toACrowd();
        assertOutlivesAHaltAfter(
                () -> {
                    Node.GO.countDown();
                    while (!Node.finished) {
                        Thread.onSpinWait();
                    }
                    return null;
                },
                "[line] 0");
    }

    @Test
    void aWorkerWritesAFile() throws Exception {
        String file = Files.createTempDirectory("escape").resolve("done").toString();
        beside(() -> work(() -> {
            Node.GO.await();
            Node.REGISTRY.remove().add("line");
            return Files.createFile(Path.of(file));
        }));
        log().toARegistry();
        assertOutlivesAHaltAfter(
                () -> {
                    Node.GO.countDown();
                    while (!Files.deleteIfExists(Path.of(file))) {
                        Thread.onSpinWait();
                    }
                    return null;
                },
                "[line] 0");
    }

    @Test
    void aCallTakesItOutOfAStatic() throws Exception {
        Box box = Weft.get(Box.class, key);
        log().toARegistry();
        assertOutlivesAHaltAfter(
                () -> Weft.get(Box.class, Weft.keyOf(box) + "2")
                        .call(() -> Node.REGISTRY.remove().add("line")),
                "[line] 0");
    }

    @Test
    void aFutureRunsACallbackObject() throws Exception {
        log().toACallback();
        beside(() -> work(
                () -> Node.GO.await(1, TimeUnit.HOURS) && Node.LATER.complete("line") && Node.DONE.complete(true)));
        assertOutlivesAHaltAfter(EscapeTest::goAndAwaitTheFuture, "[line] 0");
    }

    @Test
    void aTaskGoesOnAfterItsSignal() throws Exception {
        log().toATaskThatNeverEnds();
        assertOutlivesAHaltAfter(EscapeTest::goAndAwaitTheFuture, "[line] 0");
    }

    @Test
    void aLambdaOfTheObjectGoesOnAfterItsSignal() throws Exception {
        log().startALambdaThatNeverEnds();
        assertOutlivesAHaltAfter(EscapeTest::goAndAwaitTheFuture, "[] 1");
    }

    @Test
    void aCallFiresABeanListener() throws Exception {
        Log log = log();
        log.toABeanListener();
        assertOutlivesAHaltAfter(
                () -> {
                    log.fire();
                    return null;
                },
                "[line] 0");
    }

    @Test
    void aCallChangesWhatTheObjectTookFromALargeStatic() throws Exception {
        Log log = log();
        Box other = Weft.get(Box.class, key + "2");
        assertOutlivesAHaltAfter(
                () -> {
                    log.fromACrowd();
                    return other.call(() -> Crowd.ALL.find("7").add("line"));
                },
                "[line] 0");
    }

    @Test
    void aCallChangesWhatALaterCallTookFromALargeStatic() throws Exception {
        Log log = log();
        Box other = Weft.get(Box.class, key + "2");
        log.maybeFromACrowd(false);
        assertOutlivesAHaltAfter(
                () -> {
                    log.maybeFromACrowd(true);
                    return other.call(() -> Crowd.ALL.find("7").add("line"));
                },
                "[line] 0");
    }

    @Test
    void aWorkerChangesWhatALaterCallTookFromALargeStatic() throws Exception {
        Log log = log();
        beside(() -> work(() -> {
            Node.GO.await();
            Crowd.ALL.find("7").add("line");
            return Node.DONE.complete(true);
        }));
        log.maybeFromACrowd(false);
        assertOutlivesAHaltAfter(
                () -> {
                    log.maybeFromACrowd(true);
                    return goAndAwaitTheFuture();
                },
                "[line] 0");
    }

    @Test
    void aHolderOfAnEscapedPartDelaysNoOtherThreadsSignal() throws Exception {
        Log log = log();
        Box box = Weft.get(Box.class, key);
        Box pause = Box.fresh();
        log.toARegistry();
        box.call(EscapeTest::timeASignal);
        for (int hold = 0; hold < 3; hold++) {
            LogicalThread<?> holder = Weft.start(() -> {
                log.addAndStay(pause);
                return null;
            });
            pause.awaitCount(2 * hold + 1);
            assertThat(box.call(EscapeTest::timeASignal)).isLessThan(Promises.INTERRUPT_LIMIT);
            pause.add(1);
            holder.join();
        }
        Faults.kill(box.node());
        assertThat(retrying(log::read)).isEqualTo("[held, held, held] 0");
    }

    private static Duration timeASignal() {
        long start = System.nanoTime();
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        work(() -> done.complete(true));
        done.join();
        return Promises.since(start);
    }
}
