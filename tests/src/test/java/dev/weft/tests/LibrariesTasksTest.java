package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Callables;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.common.util.concurrent.internal.InternalFutureFailureAccess;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import io.opentelemetry.common.ComponentLoader;
import io.opentelemetry.context.Context;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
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
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.example.mail.Ring;
import org.junit.jupiter.api.Test;

/** As {@link HoldersTasksTest}, where a library, a walk over a collection or a pool's {@code join} passes the work on. */
@OnCluster(libraries = {Cache.class, InternalFutureFailureAccess.class, Context.class, ComponentLoader.class})
class LibrariesTasksTest {
    private static final ExecutorService POOL =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    /** How a stranger's work gets to a holder's task. */
    enum Way {
        TAKEN_BY_A_LIBRARY,
        FROM_A_LIBRARYS_QUEUE,
        RECEIVED_FROM_A_LIBRARY,
        A_LIBRARYS_WORKER,
        A_PUBLISHERS_CONSUMER,
        A_LINE_FROM_A_SOCKET,
        BY_AN_ITERATOR,
        BY_A_MAPS_ENTRIES,
        BY_REMOVE_IF,
        COPIED_AND_CLEARED,
        A_JOIN_HELPS_A_STREAM,
        A_GET_HELPS_A_STREAM
    }

    /** How a hold's own work gets to another thread, and what it uses there. */
    enum Own {
        A_LIBRARYS_EXECUTOR,
        A_SUBCLASS_OF_A_POOL,
        A_LIBRARYS_WRAPPER,
        A_SEQUENTIAL_EXECUTOR,
        AFTER_USING_A_CACHE,
        AFTER_READING_A_TEXT,
        AFTER_A_JOIN,
        AFTER_A_WALK_OVER_THE_STATE,
        A_SCHEDULED_TASK,
        A_CHAIN_OF_STAGES;

        /** The state after the undoing. */
        String left() {
            int entries = this == AFTER_A_JOIN ? 46 : this == A_CHAIN_OF_STAGES ? 2 : 1;
            return "0 " + Collections.nCopies(entries, "own") + (this == AFTER_A_WALK_OVER_THE_STATE ? " 0" : " 1");
        }
    }

    /** What a holder, its tasks and a stranger share in one process. */
    private static final class Room {
        private static final Map<String, Room> ALL = new ConcurrentHashMap<>();

        final CountDownLatch started = new CountDownLatch(1);
        final CountDownLatch done = new CountDownLatch(1);
        final CountDownLatch seen = new CountDownLatch(1);
        final BlockingQueue<String> queue = new LinkedBlockingQueue<>();
        final Map<String, String> pending = new ConcurrentHashMap<>();
        final List<String> batch = new ArrayList<>();
        final CompletableFuture<SubmissionPublisher<String>> publisher = new CompletableFuture<>();
        final CountDownLatch published = new CountDownLatch(1);
        final Ring<String> ring = new Ring<>();
        final CompletableFuture<Thread> joiner = new CompletableFuture<>();

        static Room of(Desk desk) {
            return ALL.computeIfAbsent(Weft.keyOf(desk), _ -> new Room());
        }

        synchronized void put(String entry) {
            queue.add(entry);
            pending.put(entry, entry);
            batch.add(entry);
            ring.add(entry);
        }

        synchronized List<String> copyAndClear() {
            List<String> taken = List.copyOf(batch);
            batch.clear();
            return taken;
        }

        void serveByIterator(Desk desk) {
            for (Iterator<String> entries = queue.iterator(); entries.hasNext(); entries.remove()) {
                desk.add(entries.next());
            }
        }

        @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // the map is concurrent
        void serveEntries(Desk desk) {
            for (var entry : pending.entrySet()) {
                desk.add(entry.getValue());
                pending.remove(entry.getKey());
            }
        }

        void serveByRemoveIf(Desk desk) {
            queue.removeIf(desk::add);
        }
    }

    @Shared
    static class Desk {
        private int half;
        private final Queue<String> log = new ConcurrentLinkedQueue<>();
        private final Map<String, String> inbox = new ConcurrentHashMap<>(Map.of("own", "own"));

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        boolean add(String entry) {
            return log.add(entry);
        }

        @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // the map is concurrent
        void serveInbox() {
            for (String entry : inbox.keySet()) {
                add(entry);
                inbox.remove(entry);
            }
        }

        synchronized void hold(Way way) throws Exception {
            half = 1;
            serve(this, way);
            await(Room.of(this).seen);
            spoiler = new ThreadLocal<>();
        }

        synchronized void hold(Own own) throws Exception {
            half = 1;
            work(this, own);
            spoiler = new ThreadLocal<>();
        }

        void ask() {
            Room room = Room.of(this);
            var _ = room.joiner.thenAccept(joiner -> runAStream(this, joiner));
            var _ = room.publisher.thenAcceptAsync(publisher -> {
                publisher.submit("asked");
                room.published.countDown();
            });
            POOL.execute(() -> {
                room.put("asked");
                room.started.countDown();
                await(room.done);
                room.seen.countDown();
            });
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return half + " " + log + " " + inbox.size();
        }
    }

    private static void await(CountDownLatch latch) {
        if (!Uninterruptibles.awaitUninterruptibly(latch, EVENTUALLY)) {
            throw new IllegalStateException("it never came");
        }
    }

    /** The stream's first step stays until the joining thread has run another. */
    private static void runAStream(Desk desk, Thread joiner) {
        Room room = Room.of(desk);
        IntConsumer step = _ -> {
            if (Thread.currentThread() == joiner && room.done.getCount() > 0) {
                desk.add("asked");
                room.done.countDown();
            }
            await(room.done);
        };
        runInParallel(stepsOf(step));
    }

    /** Another thread attaches the function, and does not know that the stream will be parallel. */
    private static IntStream stepsOf(IntConsumer step) {
        return CompletableFuture.supplyAsync(() -> IntStream.range(0, 64).peek(step), POOL)
                .join();
    }

    private static void runInParallel(IntStream stream) {
        stream.parallel().forEach(_ -> {});
    }

    private static void serve(Desk desk, Way way) throws Exception {
        Room room = Room.of(desk);
        await(room.started);
        switch (way) {
            case A_LIBRARYS_WORKER ->
                POOL.submit(room.ring.processor(desk::add)).get();
            case A_PUBLISHERS_CONSUMER -> {
                Future<?> consumed;
                try (var publisher = new SubmissionPublisher<String>()) {
                    consumed = publisher.consume(desk::add);
                    room.publisher.complete(publisher);
                    await(room.published);
                }
                consumed.get();
            }
            case A_LINE_FROM_A_SOCKET -> {
                try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                        Socket sender = new Socket(server.getInetAddress(), server.getLocalPort());
                        Socket feed = server.accept()) {
                    var lines = new BufferedReader(new InputStreamReader(feed.getInputStream(), UTF_8));
                    sender.getOutputStream().write("asked\n".getBytes(UTF_8));
                    POOL.submit(() -> desk.add(lines.readLine())).get();
                }
            }
            case A_JOIN_HELPS_A_STREAM, A_GET_HELPS_A_STREAM -> {
                try (ForkJoinPool pool = new ForkJoinPool(2)) {
                    pool.submit(() -> forkAndWait(room, way)).get();
                }
            }
            default -> POOL.submit(() -> takeAndServe(desk, way)).get();
        }
        room.done.countDown();
    }

    private static void takeAndServe(Desk desk, Way way) {
        Room room = Room.of(desk);
        Queue<String> ring = room.ring;
        switch (way) {
            case TAKEN_BY_A_LIBRARY -> desk.add(Uninterruptibles.takeUninterruptibly(room.queue));
            case FROM_A_LIBRARYS_QUEUE -> desk.add(ring.poll());
            case RECEIVED_FROM_A_LIBRARY -> desk.add(room.ring.receive());
            case BY_AN_ITERATOR -> room.serveByIterator(desk);
            case BY_A_MAPS_ENTRIES -> room.serveEntries(desk);
            case BY_REMOVE_IF -> room.serveByRemoveIf(desk);
            default -> room.copyAndClear().forEach(desk::add);
        }
    }

    /** The pool's other thread steals the subtask, and there the stranger's stage starts its stream. */
    private static Void forkAndWait(Room room, Way way) throws Exception {
        Thread joiner = Thread.currentThread();
        CountDownLatch stolen = new CountDownLatch(1);
        ForkJoinTask<?> subtask = ForkJoinTask.adapt(() -> {
                    stolen.countDown();
                    room.joiner.complete(joiner);
                })
                .fork();
        await(stolen);
        while (ForkJoinTask.getPool().getQueuedTaskCount() == 0) {
            Thread.yield();
        }
        var _ = way == Way.A_JOIN_HELPS_A_STREAM ? subtask.join() : subtask.get();
        return null;
    }

    private static void work(Desk desk, Own own) throws Exception {
        Callable<Boolean> add = () -> desk.add("own");
        switch (own) {
            case A_LIBRARYS_EXECUTOR ->
                MoreExecutors.listeningDecorator(POOL).submit(add).get();
            case A_SUBCLASS_OF_A_POOL -> {
                try (var pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {}) {
                    pool.submit(add).get();
                }
            }
            case A_LIBRARYS_WRAPPER -> POOL.submit(Context.current().wrap(add)).get();
            case A_SEQUENTIAL_EXECUTOR ->
                CompletableFuture.runAsync(() -> desk.add("own"), MoreExecutors.newSequentialExecutor(POOL))
                        .get();
            case AFTER_USING_A_CACHE -> {
                Cache<Integer, String> cache =
                        CacheBuilder.newBuilder().maximumSize(4).build();
                POOL.submit(() -> {
                            for (int i = 0; i < 1_000; i++) {
                                cache.get(i / 100, Callables.returning("own"));
                            }
                            return desk.add(cache.getIfPresent(9));
                        })
                        .get();
            }
            case AFTER_READING_A_TEXT -> {
                var lines = new BufferedReader(new StringReader("own"));
                POOL.submit(() -> desk.add(lines.readLine())).get();
            }
            case AFTER_A_JOIN -> {
                try (ForkJoinPool pool = new ForkJoinPool(2)) {
                    pool.invoke(new Halves(desk, 4));
                }
            }
            case AFTER_A_WALK_OVER_THE_STATE -> POOL.submit(desk::serveInbox).get();
            case A_SCHEDULED_TASK -> {
                try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
                    timer.schedule(add, 1, TimeUnit.MILLISECONDS).get();
                }
            }
            case A_CHAIN_OF_STAGES ->
                CompletableFuture.supplyAsync(() -> "own")
                        .thenCompose(entry -> CompletableFuture.supplyAsync(() -> desk.add(entry), POOL))
                        .thenCombineAsync(CompletableFuture.completedFuture("own"), (_, entry) -> desk.add(entry))
                        .get();
        }
    }

    @SuppressWarnings("serial")
    private static final class Halves extends RecursiveAction {
        private final Desk desk;
        private final int depth;

        Halves(Desk desk, int depth) {
            this.desk = desk;
            this.depth = depth;
        }

        @Override
        protected void compute() {
            if (depth > 0) {
                ForkJoinTask<?> half = new Halves(desk, depth - 1).fork();
                invokeAll(new Halves(desk, depth - 1), new Halves(desk, 0));
                half.join();
            }
            desk.add("own");
        }
    }

    private final String tag = UUID.randomUUID().toString();

    private Desk fresh() {
        return Weft.get(Desk.class, "{" + tag + "}" + UUID.randomUUID());
    }

    /** Looks before and after the loss of the desks' node. */
    private static <T> void allShow(Map<T, Desk> desks, Function<T, String> state) throws Exception {
        Map<T, String> shown = new LinkedHashMap<>();
        desks.forEach((scene, desk) -> shown.put(scene, desk.show()));
        assertThat(shown.entrySet())
                .filteredOn(it -> !it.getValue().equals(state.apply(it.getKey())))
                .isEmpty();
        Faults.kill(desks.values().iterator().next().node());
        for (var each : desks.entrySet()) {
            assertThat(retrying(each.getValue()::show)).isEqualTo(state.apply(each.getKey()));
        }
    }

    @Test
    void whatAWorkerDoesForAStrangerOutlivesTheHoldThatStartedIt() throws Exception {
        Map<Object, Desk> desks = new LinkedHashMap<>();
        for (Way way : Way.values()) {
            Desk desk = fresh();
            desk.ask();
            assertThatThrownBy(() -> desk.hold(way)).as("%s", way).hasMessageContaining("Desk.spoiler");
            desks.put(way, desk);
        }
        allShow(desks, _ -> "0 [asked] 1");
    }

    @Test
    void whatATaskDoesForItsHolderOutlivesTheHoldToo() throws Exception {
        Map<Own, Desk> desks = new LinkedHashMap<>();
        for (Own own : Own.values()) {
            Desk desk = fresh();
            assertThatThrownBy(() -> desk.hold(own)).as("%s", own).hasMessageContaining("Desk.spoiler");
            desks.put(own, desk);
        }
        allShow(desks, Own::left);
    }
}
