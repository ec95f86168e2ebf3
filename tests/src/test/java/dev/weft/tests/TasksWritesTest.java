package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Strangers;
import dev.weft.tests.harness.Unwoven;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Formatter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A holder's task writes without the monitor. If the hold is undone, those writes stay and the task is stopped. */
@OnCluster
class TasksWritesTest {
    private static final ExecutorService POOL =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    /** What belongs to the process. */
    static final class Local {
        static final PrintStream OUT = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
        static final Local ONE = new Local();
        static final StampedLock STAMPED = new StampedLock();
        static final CountDownLatch LATCH = new CountDownLatch(Integer.MAX_VALUE);
        static final Map<String, Object> ALL = new ConcurrentHashMap<>();
        static final BlockingQueue<String> OUTBOX = new LinkedBlockingQueue<>();
        static volatile int done;
        volatile long count;
    }

    enum Signal {
        VOLATILE_STATIC,
        VOLATILE_FIELD,
        VAR_HANDLE,
        LATCH,
        MONITOR,
        STAMPED_LOCK,
        APPENDABLE,
        FORMATTER,
        LOCKED_WRITE_ELSEWHERE,
        FREE_WRITE_ELSEWHERE,
        OUTPUT_ELSEWHERE,
        // The rest reach nobody but the holder.
        NONE,
        HOLDERS_LATCH,
        READ_ELSEWHERE,
        OUTPUT_BEFORE_THE_WRITE,
        OUTPUT_IN_A_STREAM;

        void give(Notes notes) throws Exception {
            switch (this) {
                case VOLATILE_STATIC -> Local.done = 1;
                case VOLATILE_FIELD -> Local.ONE.count = 1;
                case VAR_HANDLE ->
                    MethodHandles.lookup()
                            .findVarHandle(Local.class, "count", long.class)
                            .set(Local.ONE, 1L);
                case LATCH -> Local.LATCH.countDown();
                case MONITOR -> {
                    synchronized (Local.ONE) {
                        Local.ONE.notifyAll();
                    }
                }
                case STAMPED_LOCK -> Local.STAMPED.unlockWrite(Local.STAMPED.writeLock());
                case APPENDABLE -> ((Appendable) Local.OUT).append("done");
                case FORMATTER -> new Formatter(Local.OUT).format("done");
                case LOCKED_WRITE_ELSEWHERE -> notes.addLocked();
                case FREE_WRITE_ELSEWHERE -> notes.add();
                case OUTPUT_ELSEWHERE -> notes.print();
                case READ_ELSEWHERE -> notes.read();
                default -> {}
            }
        }
    }

    @Shared
    static class Notes {
        private final List<String> all = new ArrayList<>();

        synchronized void addLocked() {
            all.add("done");
        }

        void add() {
            all.add("done");
        }

        void print() {
            Local.OUT.println("done");
        }

        String read() {
            return all.toString();
        }
    }

    @Shared
    static class Yard {
        private final List<String> legs = new ArrayList<>();
        private final List<String> jobs = new ArrayList<>();
        private final Map<String, String> status = new ConcurrentHashMap<>();
        private final byte[] text = new byte[2];
        private volatile boolean done;

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void begin() {
            legs.add("half");
        }

        void book() {
            jobs.add("job");
        }

        void bookUnderALock() {
            synchronized (jobs) {
                book();
            }
        }

        synchronized void beginLocked() {
            begin();
        }

        synchronized void hold(Scene scene) throws Exception {
            scene.play(this);
            spoil();
        }

        /** Each task reads the list before and after the holder's next change. */
        synchronized void changeBesideReaders() throws Exception {
            List<String> part = legs;
            Phaser turn = new Phaser(2);
            for (int i = 0; i < 20; i++) {
                Future<?> reader = POOL.submit(() -> {
                    Local.OUT.println(part);
                    turn.arriveAndAwaitAdvance();
                    turn.arriveAndAwaitAdvance();
                    Local.OUT.println(part);
                });
                turn.arriveAndAwaitAdvance();
                part.add("half");
                turn.arriveAndAwaitAdvance();
                reader.get();
            }
            spoil();
        }

        /** The state cannot be saved while the task prints, so a save would show as a refusal. */
        void printInATask() throws Exception {
            List<String> part = legs;
            CountDownLatch printed = new CountDownLatch(1);
            CompletableFuture<Void> mended = new CompletableFuture<>();
            Local.OUT.println("legs");
            spoil();
            CompletableFuture<Void> reader = CompletableFuture.runAsync(
                    () -> {
                        Local.OUT.println(part);
                        printed.countDown();
                        mended.join();
                    },
                    POOL);
            printed.await();
            spoiler = null;
            mended.complete(null);
            reader.get();
        }

        int countLegs() {
            return legs.toString().length();
        }

        void spoil() {
            spoiler = new ThreadLocal<>();
        }

        synchronized void hold(Signal signal, Notes notes) throws Exception {
            work(this, signal, notes);
        }

        /** The worker never ends, and blocks where no hook is. */
        void startWorker(int way) {
            POOL.execute(() -> {
                Future<?> never = new FutureTask<>(() -> null);
                Runnable block = blocker(never);
                jobs.add("job");
                if (way == 0) {
                    done = true;
                } else {
                    status.put("job", "done");
                }
                block.run();
            });
        }

        boolean isDone() {
            return done || status.get("job") != null;
        }

        synchronized void firstToSubmit() throws Exception {
            begin();
            ((ExecutorService) Local.ALL.get(Weft.keyOf(this))).submit(() -> {}).get();
            spoil();
        }

        synchronized void startRead(boolean entersFirst) throws Exception {
            try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                Local.ALL.put(Weft.keyOf(this), new Socket(server.getInetAddress(), server.getLocalPort()));
                InputStream in = server.accept().getInputStream();
                byte[] into = text;
                Thread reader = Thread.ofPlatform()
                        .daemon()
                        .start(new FutureTask<>(entersFirst ? () -> in.readNBytes(text, 0, 2) : reading(in, into)));
                Local.ALL.put(Weft.keyOf(this) + " reader", reader);
                while (!Arrays.toString(reader.getStackTrace()).contains("readNBytes")) {
                    Thread.sleep(1);
                }
            }
            spoil();
        }

        synchronized void waitBriefly() throws InterruptedException {
            for (int i = 0; i < 2; i++) {
                wait(1);
            }
        }

        synchronized void setText() {
            Arrays.fill(text, (byte) 7);
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return legs + " " + jobs;
        }

        synchronized String text() {
            return Arrays.toString(text);
        }
    }

    interface Scene {
        void play(Yard yard) throws Exception;
    }

    @Shared
    static class Gate {
        private int lanes;

        Gate() {
            open();
        }

        final synchronized void open() {
            lanes++;
        }

        int lanes() {
            return lanes;
        }
    }

    /** Where a holder waits for its task. */
    enum Midway {
        REPLACE_ALL,
        COMPUTE,
        CONCURRENT_COMPUTE,
        SORT,
        FUTURE_IN_A_FIELD
    }

    /** What that task uses. */
    enum Deed {
        READ,
        READ_A_PART,
        OWN_FIELD,
        HOLDERS_FIELD
    }

    @Shared
    static class Tariff {
        private final List<Integer> prices = new ArrayList<>(List.of(1));
        private final Map<String, Integer> plain = new TreeMap<>();
        private final Map<String, Integer> concurrent = new ConcurrentHashMap<>();
        private final List<Integer> pair = new ArrayList<>(List.of(1, 2));
        private Future<Integer> pending;
        private int revisions;
        private int lookUps;

        synchronized void revise(Midway midway, Deed deed) {
            revisions++;
            Callable<Integer> task = switch (deed) {
                case READ -> () -> prices.toString().length();
                case READ_A_PART -> prices::size;
                case OWN_FIELD -> () -> ++lookUps;
                case HOLDERS_FIELD -> () -> ++revisions;
            };
            switch (midway) {
                case REPLACE_ALL -> prices.replaceAll(_ -> result(POOL.submit(task)));
                case COMPUTE -> plain.computeIfAbsent("rate", _ -> result(POOL.submit(task)));
                case CONCURRENT_COMPUTE -> concurrent.computeIfAbsent("rate", _ -> result(POOL.submit(task)));
                case SORT -> pair.sort((one, other) -> result(POOL.submit(task)) * Integer.compare(one, other));
                case FUTURE_IN_A_FIELD -> {
                    FutureTask<Integer> future = new FutureTask<>(task);
                    pending = future;
                    POOL.execute(future);
                    result(pending);
                    pending = null;
                }
            }
        }

        private static int result(Future<Integer> task) {
            try {
                return task.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
            } catch (Exception e) {
                throw new IllegalStateException(e.toString());
            }
        }

        synchronized String show() {
            return revisions + " " + lookUps;
        }
    }

    /** The step always runs on another thread. */
    private static void bookInAStream(Yard yard) {
        var _ = Stream.of(1)
                .gather(Gatherers.mapConcurrent(1, number -> {
                    yard.book();
                    return number;
                }))
                .toList();
    }

    private static Callable<Integer> reading(InputStream in, byte[] into) {
        return () -> in.readNBytes(into, 0, 2);
    }

    private static Runnable blocker(Future<?> never) {
        try {
            var get = MethodHandles.lookup().unreflect(Future.class.getMethod("get"));
            return Unwoven.proxy(Runnable.class, get.bindTo(never));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** For a holder, which is then undone. */
    private static void work(Yard yard, Signal signal, Notes notes) throws Exception {
        yard.begin();
        CountDownLatch latch = new CountDownLatch(1);
        AtomicInteger steps = new AtomicInteger();
        if (signal == Signal.OUTPUT_IN_A_STREAM) {
            IntStream.range(0, 64).parallel().forEach(_ -> {
                if (steps.incrementAndGet() == 32) {
                    yard.book();
                }
                Local.OUT.println("step");
            });
        } else {
            POOL.submit(() -> {
                        yard.countLegs();
                        if (signal == Signal.OUTPUT_BEFORE_THE_WRITE) {
                            Local.OUT.println("starting");
                        }
                        yard.book();
                        signal.give(notes);
                        if (signal == Signal.HOLDERS_LATCH) {
                            steps.incrementAndGet();
                            latch.countDown();
                        }
                        return null;
                    })
                    .get();
        }
        yard.spoil();
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    private Yard fresh() {
        return Weft.get(Yard.class, tag + UUID.randomUUID());
    }

    /** Plays the scene in a method and in a block, each of which is then undone. */
    private void assertUndoneTo(String state, Scene scene) throws Exception {
        Yard local = fresh();
        assertThatThrownBy(() -> local.hold(scene)).hasMessageContaining("Yard.spoiler");
        Yard remote = fresh();
        assertThatThrownBy(() -> {
                    synchronized (remote) {
                        scene.play(remote);
                        remote.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        assertThat(List.of(local.show(), remote.show())).containsExactly(state, state);
    }

    @Test
    void aTasksWriteOutlivesTheHoldAndAStreamsDoesNot() throws Exception {
        Map<String, Yard> yards = new TreeMap<>();
        Map<String, String> expected = new TreeMap<>();
        for (Signal signal : Signal.values()) {
            Notes notes = Weft.get(Notes.class, UUID.randomUUID().toString());
            notes.read(); // to construct an object is to change it
            Yard local = fresh();
            assertThatThrownBy(() -> local.hold(signal, notes)).hasMessageContaining("Yard.spoiler");
            Yard remote = fresh();
            assertThatThrownBy(() -> {
                        synchronized (remote) {
                            work(remote, signal, notes);
                        }
                    })
                    .hasMessageContaining("Yard.spoiler");
            yards.putAll(Map.of(signal.name(), local, signal + " in a block", remote));
            yards.keySet()
                    .forEach(name ->
                            expected.putIfAbsent(name, signal == Signal.OUTPUT_IN_A_STREAM ? "[] []" : "[] [job]"));
        }
        Map<String, String> found = new TreeMap<>();
        yards.forEach((name, yard) -> found.put(name, yard.show()));
        assertThat(found).containsExactlyEntriesOf(expected);
        Faults.kill(fresh().node());
        for (var each : yards.entrySet()) {
            assertThat(retrying(each.getValue()::show)).isEqualTo(expected.get(each.getKey()));
        }
    }

    @Test
    void aTaskOfAnUndoneHoldKeepsItsWriteAndMakesNoOther() throws Exception {
        Yard yard = fresh();
        CompletableFuture<Void> undone = new CompletableFuture<>();
        List<Future<?>> tasks = new ArrayList<>();
        assertThatThrownBy(() -> {
                    synchronized (yard) {
                        CountDownLatch booked = new CountDownLatch(1);
                        tasks.add(POOL.submit(() -> {
                            yard.book();
                            booked.countDown();
                            undone.join();
                            yard.book();
                        }));
                        booked.await();
                        yard.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        undone.complete(null);
        assertThatThrownBy(tasks.getFirst()::get)
                .hasCauseInstanceOf(RefusedError.class)
                .hasMessageContaining("start it after the release");
        assertThat(yard.show()).isEqualTo("[] [job]");
    }

    @Test
    void aBlocksStreamsAreUndoneAlsoAfterAWaitInAMethod() {
        Yard yard = fresh();
        assertThatThrownBy(() -> {
                    synchronized (yard) {
                        bookInAStream(yard);
                        yard.waitBriefly();
                        yard.begin();
                        bookInAStream(yard);
                        yard.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        assertThat(yard.show()).isEqualTo("[] [job]");
    }

    /** A stranger's call changes the holder's own field. It may wait for the end of the hold. */
    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Q[half] [job, job]\\E\"")
    void noPartOfAFailedHoldStays() throws Exception {
        Yard yard = fresh();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        LogicalThread<?> stranger = Weft.start(() -> {
            begun.join();
            yard.book();
            return null;
        });
        assertThatThrownBy(() -> {
                    synchronized (yard) {
                        yard.begin();
                        yard.book();
                        begun.complete(null);
                        Strangers.giveTime(stranger);
                        yard.begin();
                        yard.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        stranger.join(EVENTUALLY);
        assertThat(yard.show()).isEqualTo("[] [job]");
    }

    @Test
    void aTaskThatChangesTheHoldersFieldSavesTheHoldSoFar() throws Exception {
        assertUndoneTo("[half] [job, job]", yard -> {
            yard.begin();
            yard.book();
            POOL.submit(yard::book).get();
            yard.begin();
        });
    }

    @Test
    void everyStepOfAHoldersParallelStreamIsUndone() throws Exception {
        assertUndoneTo("[] []", yard -> IntStream.range(0, 500).parallel().forEach(_ -> yard.bookUnderALock()));
    }

    @Test
    void tasksThatOnlyReadTheHoldersPartsSaveNothing() {
        Yard yard = fresh();
        assertThatThrownBy(yard::changeBesideReaders).hasMessageContaining("Yard.spoiler");
        assertThat(yard.show()).isEqualTo("[] []");
    }

    /** A report of a long list would else save that list once for each line. */
    @Test
    void norDoesSuchATaskSaveBeforeItsOutput() throws Exception {
        Yard yard = fresh();
        yard.printInATask();
        assertThat(yard.show()).isEqualTo("[] []");
    }

    @Test
    void aParallelStreamInATaskIsThatTasks() throws Exception {
        assertUndoneTo(
                "[] " + Collections.nCopies(20, "job"),
                yard -> POOL.submit(() -> IntStream.range(0, 20).parallel().forEach(_ -> yard.bookUnderALock()))
                        .get());
    }

    @Test
    void aTaskThatQueuesForTheMonitorIsStoppedByTheUndoing() throws Exception {
        assertUndoneTo("[] [job]", yard -> {
            POOL.execute(() -> {
                yard.book();
                yard.beginLocked();
            });
            while (!yard.show().contains("job")) {
                Thread.sleep(1);
            }
        });
    }

    /** The constructor may lock, so no stranger may run it beside a holder. */
    @Test
    void aBlocksTaskMayConstructTheObject() throws Exception {
        for (int i = 0; i < 4; i++) {
            Gate gate = Weft.get(Gate.class, UUID.randomUUID().toString());
            Callable<Integer> task = i == 0 ? gate::lanes : () -> Box.fresh().call(gate::lanes);
            synchronized (gate) {
                assertThat(POOL.submit(task).get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS))
                        .isOne();
            }
        }
    }

    @Test
    void aHolderMayAwaitItsTaskInTheMiddleOfAnUpdate() {
        for (Midway midway : Midway.values()) {
            for (Deed deed : Deed.values()) {
                Tariff tariff = Weft.get(Tariff.class, UUID.randomUUID().toString());
                String state = deed == Deed.OWN_FIELD ? "1 1" : deed == Deed.HOLDERS_FIELD ? "2 0" : "1 0";
                if (midway == Midway.FUTURE_IN_A_FIELD && deed == Deed.HOLDERS_FIELD) {
                    // This task must save the whole object, and a future cannot be saved.
                    assertThatThrownBy(() -> tariff.revise(midway, deed))
                            .isInstanceOf(RefusedError.class)
                            .hasMessageContaining("Tariff.pending");
                    state = "0 0";
                } else if (midway == Midway.SORT && deed == Deed.HOLDERS_FIELD) {
                    // Nor can a list that is half sorted. The task's write is in the holder's field, and goes with the
                    // release.
                    assertThatThrownBy(() -> tariff.revise(midway, deed))
                            .hasMessageContainingAll("RefusedError", "such as a sort");
                } else {
                    tariff.revise(midway, deed);
                }
                assertThat(tariff.show()).as("%s %s", midway, deed).isEqualTo(state);
            }
        }
    }

    @Test
    void aWriteStaysEvenIfItsTaskOnlyServesTheHolder() {
        Yard yard = fresh();
        BlockingQueue<String> orders = new LinkedBlockingQueue<>();
        assertThatThrownBy(() -> {
                    synchronized (yard) {
                        orders.add("book");
                        POOL.submit(() -> {
                                    if (orders.take().equals("book")) {
                                        yard.book();
                                    }
                                    return null;
                                })
                                .get();
                        yard.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        assertThat(yard.show()).isEqualTo("[] [job]");
    }

    @Test
    void aWriteStaysIfTheHolderPassesItsTasksSignalOn() {
        Yard yard = fresh();
        CompletableFuture<CountDownLatch> passed = new CompletableFuture<>();
        Future<Long> stranger = POOL.submit(() -> passed.join().getCount());
        assertThatThrownBy(() -> {
                    synchronized (yard) {
                        CountDownLatch booked = new CountDownLatch(1);
                        POOL.submit(() -> {
                                    yard.book();
                                    booked.countDown();
                                })
                                .get();
                        passed.complete(booked);
                        assertThat(stranger.get()).isZero();
                        yard.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        assertThat(yard.show()).isEqualTo("[] [job]");
    }

    @Test
    void aCompletedStageFromBeforeTheHoldIsNotUndoneWithIt() {
        Yard yard = fresh();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> booked = begun.thenRun(yard::book);
        assertThatThrownBy(() -> {
                    synchronized (yard) {
                        begun.complete(null);
                        yard.spoil();
                    }
                })
                .hasMessageContaining("Yard.spoiler");
        assertThat(booked).isCompleted();
        assertThat(yard.show()).as("the write of a completed stage").isEqualTo("[] [job]");
    }

    @Test
    void aBlockCanStartTasksAfterItsWaitWasRefused() throws Exception {
        Yard yard = fresh();
        synchronized (yard) {
            yard.begin();
            POOL.submit(yard::book).get();
            yard.spoil();
            assertThatThrownBy(yard::waitBriefly).hasMessageContaining("Yard.spoiler");
            POOL.submit(yard::book).get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
        }
        assertThat(yard.show()).isEqualTo("[] [job, job]");
    }

    @Test
    void aReaderThatSeesAWorkersSignalInTheStateSavesItsWork() throws Exception {
        List<Yard> yards = List.of(fresh(), fresh());
        for (int way = 0; way < yards.size(); way++) {
            yards.get(way).startWorker(way);
            while (!yards.get(way).isDone()) {
                Thread.sleep(1);
            }
        }
        Faults.kill(fresh().node());
        assertThat(retrying(() -> yards.stream().map(Yard::show).toList())).containsOnly("[] [job]");
    }

    @Test
    void aPoolsWorkerBelongsToNoHoldWhateverItsFactoryWrapsItIn() throws Exception {
        Yard yard = fresh();
        String key = Weft.keyOf(yard);
        Box beside = Weft.get(Box.class, tag);
        beside.call(() ->
                Local.ALL.put(key, Executors.newFixedThreadPool(1, worker -> new Thread(() -> worker.run()))));
        assertThatThrownBy(yard::firstToSubmit).hasMessageContaining("Yard.spoiler");
        beside.call(() -> {
            // The JDK hands this job over, as its HTTP server does.
            Runnable job = Unwoven.proxy(
                    Runnable.class,
                    MethodHandles.lookup()
                            .unreflect(Yard.class.getDeclaredMethod("book"))
                            .bindTo(yard));
            var submit = MethodHandles.lookup().unreflect(ExecutorService.class.getMethod("submit", Runnable.class));
            return ((Future<?>) submit(submit, Local.ALL.get(key), job)).get();
        });
        assertThat(yard.show()).isEqualTo("[] [job]");
    }

    private static Object submit(MethodHandle submit, Object pool, Runnable job) {
        try {
            return submit.invoke(pool, job);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void aReadThatOutlastsItsHoldDoesNotReachTheState() throws Exception {
        for (boolean entersFirst : new boolean[] {true, false}) {
            Yard yard = fresh();
            String key = Weft.keyOf(yard);
            assertThatThrownBy(() -> yard.startRead(entersFirst)).hasMessageContaining("Yard.spoiler");
            yard.setText();
            Weft.get(Box.class, tag).call(() -> answer(key));
            assertThat(yard.text()).isEqualTo("[7, 7]");
        }
    }

    private static boolean answer(String key) throws IOException, InterruptedException {
        try (Socket server = (Socket) Local.ALL.get(key)) {
            server.getOutputStream().write(new byte[] {1, 1});
            return ((Thread) Local.ALL.get(key + " reader")).join(EVENTUALLY);
        }
    }
}
