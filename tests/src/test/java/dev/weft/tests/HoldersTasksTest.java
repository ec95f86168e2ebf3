package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a holder's task writes stays when the hold is undone, whether it is for the holder or for another thread. Only a
 * stream's steps go with the hold. Each scene runs on the object's node, and in a block in this process.
 */
@OnCluster
class HoldersTasksTest {
    private static final ExecutorService POOL =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    interface Job {
        void on(Desk desk);
    }

    /** What a holder, its tasks and a stranger share in one process. */
    private static final class Room {
        private static final Map<String, Room> ALL = new ConcurrentHashMap<>();

        final CountDownLatch started = new CountDownLatch(1);
        final CountDownLatch done = new CountDownLatch(1);
        final CountDownLatch seen = new CountDownLatch(1);
        final BlockingQueue<Runnable> closures = new LinkedBlockingQueue<>();
        final BlockingQueue<String> entries = new LinkedBlockingQueue<>();
        final Queue<String> plain = new ArrayDeque<>();
        final CompletableFuture<String> future = new CompletableFuture<>();
        volatile Thread helper;
        volatile Object mailbox;
        List<String> batch = new ArrayList<>();

        static Room of(Desk desk) {
            return ALL.computeIfAbsent(Weft.keyOf(desk), _ -> new Room());
        }

        Object awaitMail() {
            while (mailbox == null) {
                Thread.yield();
            }
            return mailbox;
        }

        String takeMail() {
            awaitMail();
            Object mail = mailbox;
            mailbox = null;
            return (String) mail;
        }

        synchronized List<String> takeBatch() throws InterruptedException {
            while (batch.isEmpty()) {
                wait();
            }
            List<String> taken = batch;
            batch = new ArrayList<>();
            return taken;
        }

        synchronized String takePlain() throws InterruptedException {
            while (plain.isEmpty()) {
                wait();
            }
            return plain.remove();
        }

        synchronized void putPlain(String entry) {
            plain.add(entry);
            batch.add(entry);
            notifyAll();
        }
    }

    /** How a stranger's work gets to a holder's task. */
    enum Way {
        LAMBDA_IN_A_QUEUE,
        LAMBDA_QUEUED_BEFORE_THE_HOLD,
        LAMBDA_IN_A_MAILBOX,
        OWN_INTERFACE_IN_A_MAILBOX,
        RUNNABLE_IN_A_MAILBOX,
        CALLED_BY_THE_JDK,
        BY_METHOD_REFERENCE,
        HANDED_ON,
        DATA_IN_A_QUEUE,
        DATA_IN_THE_HOLDERS_QUEUE,
        DATA_UNDER_A_LOCK,
        DATA_IN_A_MAILBOX,
        DATA_IN_A_BATCH,
        DATA_FROM_A_SOCKET,
        STAGE_OF_A_FUTURE,
        STEP_OF_A_STREAM,
        STEP_OF_A_STREAM_THAT_TURNS_PARALLEL
    }

    /** How a hold's own work gets to another thread, and the state after the undoing. */
    enum Own {
        MAP_CONCURRENT("0 [] [job]"),
        STREAM_OF_LAMBDAS("0 [] [job]"),
        STAGE_THAT_A_CALL_COMPLETES("0 [own] [job]"),
        LIST_OF_LAMBDAS("0 [one, two] [job]"),
        LAMBDA_FOR_A_HELPER("0 [own, own] [job]"),
        LAMBDA_AS_AN_ARGUMENT("0 [own] [job]"),
        QUEUE_OF_ITS_OWN("0 [first, one] [job]"),
        QUEUE_IN_THE_STATE("0 [job] []"),
        THE_OBJECT_ITSELF("0 [own] [job]"),
        SECOND_OBJECT("0 [own] [job]");

        final String left;

        Own(String left) {
            this.left = left;
        }
    }

    @Shared
    static class Desk implements Runnable {
        private int half;
        private final Queue<String> log = new ConcurrentLinkedQueue<>();
        private final Queue<String> inbox = new ConcurrentLinkedQueue<>(List.of("job"));

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void add(String entry) {
            log.add(entry);
        }

        void apply(Job job) {
            job.on(this);
        }

        @Override
        public void run() {
            add("own");
        }

        void serveInbox() {
            add(inbox.poll());
        }

        void begin() {
            half = 1;
        }

        void spoil() {
            spoiler = new ThreadLocal<>();
        }

        synchronized void hold(Way way) throws Exception {
            startWorker(this, way);
        }

        synchronized void hold(Own own) throws Exception {
            work(this, own);
        }

        void ask(Way way) throws Exception {
            var _ = POOL.submit(() -> beStranger(way));
            if (way == Way.LAMBDA_QUEUED_BEFORE_THE_HOLD) {
                Room.of(this).future.join();
            }
        }

        private Void beStranger(Way way) throws Exception {
            return HoldersTasksTest.ask(this, way);
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return half + " " + log + " " + inbox;
        }
    }

    @Shared
    static class Relay {
        void pass(Desk desk, Box pause) throws InterruptedException {
            if (pause != null) {
                pause.awaitCount(pause.add(1) + 1);
            }
            desk.add("own");
        }
    }

    /** For a holder. It starts a worker, stays until the stranger has seen its work done, and is undone. */
    @SuppressWarnings("unchecked")
    private static void startWorker(Desk desk, Way way) throws Exception {
        desk.begin();
        Room room = Room.of(desk);
        BlockingQueue<String> own = new LinkedBlockingQueue<>();
        if (way == Way.DATA_IN_THE_HOLDERS_QUEUE) {
            room.mailbox = own;
        }
        Callable<?> worker = () -> {
            room.helper = Thread.currentThread();
            room.started.countDown();
            switch (way) {
                case LAMBDA_IN_A_QUEUE, LAMBDA_QUEUED_BEFORE_THE_HOLD ->
                    room.closures.take().run();
                case LAMBDA_IN_A_MAILBOX, RUNNABLE_IN_A_MAILBOX -> ((Runnable) room.awaitMail()).run();
                case OWN_INTERFACE_IN_A_MAILBOX -> ((Job) room.awaitMail()).on(desk);
                case CALLED_BY_THE_JDK -> List.of(desk).forEach((Consumer<Desk>) room.awaitMail());
                case BY_METHOD_REFERENCE -> List.of((Runnable) room.awaitMail()).forEach(Runnable::run);
                case HANDED_ON -> {
                    Runnable job = (Runnable) room.awaitMail();
                    POOL.submit(() -> job.run()).get();
                }
                case DATA_IN_A_QUEUE -> desk.add(room.entries.take());
                case DATA_IN_THE_HOLDERS_QUEUE -> desk.add(own.take());
                case DATA_UNDER_A_LOCK -> desk.add(room.takePlain());
                case DATA_IN_A_MAILBOX -> desk.add(room.takeMail());
                case DATA_IN_A_BATCH -> room.takeBatch().forEach(desk::add);
                case DATA_FROM_A_SOCKET -> {
                    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                        room.mailbox = server.getLocalPort();
                        server.accept().close();
                        desk.add("asked");
                    }
                }
                case STAGE_OF_A_FUTURE -> {
                    room.awaitMail();
                    desk.apply(inside -> Room.of(inside).future.complete("asked"));
                    room.future.complete("asked");
                }
                case STEP_OF_A_STREAM, STEP_OF_A_STREAM_THAT_TURNS_PARALLEL -> {
                    room.awaitMail();
                    ForkJoinTask.helpQuiesce();
                }
            }
            room.done.countDown();
            return null;
        };
        Future<?> working = POOL.submit(worker);
        working.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
        assertThatItComes(room.seen);
        desk.spoil();
    }

    private static void assertThatItComes(CountDownLatch latch) throws InterruptedException {
        if (!latch.await(EVENTUALLY.toSeconds(), TimeUnit.SECONDS)) {
            throw new IllegalStateException("it never came");
        }
    }

    /** For the stranger. */
    @SuppressWarnings("unchecked")
    private static Void ask(Desk desk, Way way) throws Exception {
        Room room = Room.of(desk);
        Runnable add = () -> desk.add("asked");
        if (way == Way.LAMBDA_QUEUED_BEFORE_THE_HOLD) {
            room.closures.add(add);
            room.future.complete("");
        }
        assertThatItComes(room.started);
        switch (way) {
            case LAMBDA_QUEUED_BEFORE_THE_HOLD -> {}
            case LAMBDA_IN_A_QUEUE -> room.closures.add(add);
            case LAMBDA_IN_A_MAILBOX, BY_METHOD_REFERENCE, HANDED_ON -> room.mailbox = add;
            case OWN_INTERFACE_IN_A_MAILBOX -> room.mailbox = (Job) target -> target.add("asked");
            case CALLED_BY_THE_JDK -> room.mailbox = (Consumer<Desk>) target -> target.add("asked");
            case RUNNABLE_IN_A_MAILBOX ->
                room.mailbox = new Runnable() {
                    @Override
                    public void run() {
                        desk.add("asked");
                    }
                };
            case DATA_IN_A_QUEUE -> room.entries.add("asked");
            case DATA_IN_THE_HOLDERS_QUEUE -> ((Queue<String>) room.mailbox).add("asked");
            case DATA_UNDER_A_LOCK, DATA_IN_A_BATCH -> room.putPlain("asked");
            case DATA_IN_A_MAILBOX -> room.mailbox = "asked";
            case DATA_FROM_A_SOCKET -> new Socket(InetAddress.getLoopbackAddress(), (int) room.awaitMail()).close();
            case STAGE_OF_A_FUTURE -> {
                var _ = room.future.thenAccept(desk::add);
                room.mailbox = "";
            }
            case STEP_OF_A_STREAM, STEP_OF_A_STREAM_THAT_TURNS_PARALLEL -> {
                // Each other thread of the pool sticks in its first step, so the holder's task gets one.
                CompletableFuture<Void> helped = new CompletableFuture<>();
                IntConsumer step = _ -> {
                    room.mailbox = "";
                    if (Thread.currentThread() == room.helper && !helped.isDone()) {
                        desk.add("asked");
                        helped.complete(null);
                    }
                    while (!helped.isDone()) {
                        LockSupport.parkNanos(1_000_000);
                    }
                };
                if (way == Way.STEP_OF_A_STREAM) {
                    runInParallel(IntStream.range(0, 10_000), step);
                } else {
                    runInParallel(IntStream.range(0, 10_000).peek(step), _ -> {});
                }
            }
        }
        assertThatItComes(room.done);
        room.seen.countDown();
        return null;
    }

    private static void runInParallel(IntStream stream, IntConsumer step) {
        stream.parallel().forEach(step);
    }

    private static void twice(Runnable step) {
        step.run();
        step.run();
    }

    /** For a holder, which is then undone. */
    private static void work(Desk desk, Own own) throws Exception {
        desk.begin();
        Room room = Room.of(desk);
        Relay relay = Weft.get(Relay.class, UUID.randomUUID().toString());
        List<Runnable> lambdas = new ArrayList<>(List.of(() -> desk.add("one"), () -> desk.add("two")));
        switch (own) {
            case MAP_CONCURRENT -> {
                var _ = IntStream.range(0, 8)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(4, number -> {
                            desk.add("own");
                            return number;
                        }))
                        .toList();
            }
            case STAGE_THAT_A_CALL_COMPLETES -> {
                var stage = room.future.thenAccept(desk::add);
                room.started.countDown();
                stage.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
            }
            case LIST_OF_LAMBDAS ->
                POOL.submit(() -> lambdas.forEach(Runnable::run)).get();
            case STREAM_OF_LAMBDAS -> lambdas.parallelStream().forEach(Runnable::run);
            case LAMBDA_FOR_A_HELPER ->
                POOL.submit(() -> twice(() -> desk.add("own"))).get();
            case LAMBDA_AS_AN_ARGUMENT -> {
                Desk handle = Weft.get(Desk.class, Weft.keyOf(desk));
                POOL.submit(() -> handle.apply(inside -> inside.add("own"))).get();
            }
            case QUEUE_OF_ITS_OWN -> {
                BlockingQueue<Object> queue = new LinkedBlockingQueue<>();
                queue.add("first");
                Future<?> worker = POOL.submit(() -> {
                    desk.add((String) queue.take());
                    ((Runnable) queue.take()).run();
                    return null;
                });
                queue.add(lambdas.getFirst());
                worker.get();
            }
            case QUEUE_IN_THE_STATE -> POOL.submit(desk::serveInbox).get();
            case THE_OBJECT_ITSELF -> POOL.submit(desk).get();
            case SECOND_OBJECT ->
                POOL.submit(() -> {
                            relay.pass(desk, null);
                            return null;
                        })
                        .get();
        }
        desk.spoil();
    }

    private final String tag = UUID.randomUUID().toString();
    private final Map<Desk, String> expected = new LinkedHashMap<>();

    private Desk fresh() {
        return Weft.get(Desk.class, "{" + tag + "}" + UUID.randomUUID());
    }

    private interface Hold {
        void run() throws Exception;
    }

    private void isUndone(Desk desk, Object scene, Hold hold, String... states) {
        assertThatThrownBy(hold::run).as("%s", scene).hasMessageContaining("Desk.spoiler");
        String state = desk.show();
        assertThat(state).as("%s", scene).isIn((Object[]) states);
        expected.put(desk, state);
    }

    private void allThatWasSeenIsSaved() throws Exception {
        Faults.kill(expected.keySet().iterator().next().node());
        for (var each : expected.entrySet()) {
            assertThat(retrying(each.getKey()::show)).isEqualTo(each.getValue());
        }
    }

    @Test
    void whatAWorkerDoesForAStrangerOutlivesTheHoldThatStartedIt() throws Exception {
        for (Way way : Way.values()) {
            Desk desk = fresh();
            desk.ask(way);
            isUndone(desk, way, () -> desk.hold(way), "0 [asked] [job]");

            Desk remote = fresh();
            var _ = POOL.submit(() -> ask(remote, way));
            if (way == Way.LAMBDA_QUEUED_BEFORE_THE_HOLD) {
                Room.of(remote).future.join();
            }
            Hold block = () -> {
                synchronized (remote) {
                    startWorker(remote, way);
                }
            };
            isUndone(remote, way + " in a block", block, "0 [asked] [job]");
        }
        allThatWasSeenIsSaved();
    }

    @Test
    void ofAHoldsOwnWorkOnlyThatOfItsStreamsIsUndone() throws Exception {
        for (Own own : Own.values()) {
            Desk desk = fresh();
            if (own == Own.STAGE_THAT_A_CALL_COMPLETES) {
                Weft.start(() -> {
                    desk.apply(HoldersTasksTest::completeOnceStarted);
                    return null;
                });
            }
            isUndone(desk, own, () -> desk.hold(own), own.left);

            Desk remote = fresh();
            if (own == Own.STAGE_THAT_A_CALL_COMPLETES) {
                POOL.execute(() -> completeOnceStarted(remote));
            }
            Hold block = () -> {
                synchronized (remote) {
                    work(remote, own);
                }
            };
            isUndone(remote, own + " in a block", block, own.left);
        }
        allThatWasSeenIsSaved();
    }

    private static void completeOnceStarted(Desk desk) {
        try {
            assertThatItComes(Room.of(desk).started);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        Room.of(desk).future.complete("own");
    }

    @Test
    void aRelayedCallThatComesAfterTheHoldIsRefusedOnlyIfThatWasUndone() throws Exception {
        for (boolean undone : new boolean[] {true, false}) {
            Desk desk = fresh();
            Box pause = Box.fresh();
            List<LogicalThread<?>> tasks = new ArrayList<>();
            Hold block = () -> {
                synchronized (desk) {
                    tasks.add(Weft.start(() -> {
                        Weft.get(Relay.class, tag).pass(desk, pause);
                        return null;
                    }));
                    pause.awaitCount(1);
                    if (undone) {
                        desk.spoil();
                    }
                }
            };
            if (undone) {
                isUndone(desk, "late", block, "0 [] [job]");
                pause.add(1);
                assertThatThrownBy(() -> tasks.getFirst().join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            } else {
                block.run();
                pause.add(1);
                tasks.getFirst().join(EVENTUALLY);
            }
            assertThat(desk.show()).isEqualTo(undone ? "0 [] [job]" : "0 [own] [job]");
        }
    }
}
