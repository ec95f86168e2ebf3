package dev.weft.tests.differential.programs;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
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
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/** A part of an object's state that another thread or a static gets hold of. */
public final class Escapes {
    private static final ExecutorService POOL = Executors.newVirtualThreadPerTaskExecutor();
    private static final Timer TIMER = new Timer(true);
    private static final Map<String, Callable<?>> JOINS = new ConcurrentHashMap<>();
    private static final Map<String, List<Integer>> CACHE = new ConcurrentHashMap<>();
    private static final BlockingQueue<List<Integer>> BATCHES = new LinkedBlockingQueue<>();
    private static final BlockingQueue<List<Integer>> EMPTIED = new LinkedBlockingQueue<>();
    private static final List<Integer> SCRATCH = new ArrayList<>();
    private static final List<Integer> DEFAULTS = List.of(1, 2);
    private static volatile List<Integer> latest = List.of();
    private static volatile List<Integer> defaults = List.of();

    private Escapes() {}

    static final class Gauge {
        int level;
        private transient String cachedLabel;

        String label() {
            if (cachedLabel == null) {
                cachedLabel = "gauge";
            }
            return cachedLabel;
        }
    }

    record Slot(Gauge gauge) {}

    /** Keeps what it is given, in each of the ways in which helpers do. */
    static final class Registry {
        static final Registry INSTANCE = new Registry();

        static final Map<String, Object> BY_KEY = new ConcurrentHashMap<>();
        static final ThreadLocal<Object> LOCAL = new ThreadLocal<>();
        static final Map<String, Gauge> PRESETS = new ConcurrentHashMap<>();

        private final Map<String, Object> entries = new ConcurrentHashMap<>();

        void keep(String key, Object value) {
            entries.put(key, value);
        }

        Object find(String key) {
            return entries.get(key);
        }

        static void remember(String key, Object value) {
            BY_KEY.put(key, value);
        }

        static Object recall(String key) {
            return BY_KEY.get(key);
        }

        static Gauge preset(String name) {
            return PRESETS.computeIfAbsent(name, _ -> new Gauge());
        }
    }

    static final class Crowd {
        static final Registry ALL = new Registry();

        static {
            for (int i = 0; i < 20_000; i++) {
                ALL.keep("" + i, new Gauge());
            }
        }

        private Crowd() {}
    }

    @Shared
    static class Meter {
        private final Map<String, Gauge> gauges = new HashMap<>(Map.of("north", new Gauge()));
        private final List<Integer> readings = new ArrayList<>();
        private List<Integer> replaced = List.of();
        private Gauge preset;
        private final ReentrantLock lock = new ReentrantLock();

        @Override
        public synchronized String toString() {
            return gauges.get("north").level + " " + readings + replaced + (preset == null ? 0 : preset.level);
        }

        synchronized void register(String key) {
            Registry.remember(key, readings);
            Registry.INSTANCE.keep(key, new Slot(gauges.get("north")));
        }

        void registerInACrowd(String key) {
            Crowd.ALL.keep(key, north());
        }

        String withdraw() {
            List<Integer> alias = readings;
            Runnable task = () -> alias.add(1);
            ThreadPoolExecutor pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
            pool.execute(() -> Run.thrownBy(new CountDownLatch(1)::await));
            pool.execute(task);
            pool.execute(task);
            return pool.remove(task) + " " + pool.shutdownNow().equals(List.of(task));
        }

        @SuppressWarnings("LockNotBeforeTry")
        void lock() {
            lock.lock();
        }

        boolean isLocked() {
            return lock.isLocked();
        }

        LogicalThread<Boolean> retire(Box go) {
            List<Integer> alias = readings;
            String key = Weft.keyOf(this);
            return Weft.start(() -> {
                go.awaitCount(1);
                return alias.add(1) && Weft.delete(Meter.class, key);
            });
        }

        void toAThreadLocal() {
            Registry.LOCAL.set(gauges.get("north"));
        }

        /** Uses no field. */
        @SuppressWarnings("unchecked")
        synchronized void append(String key) {
            ((List<Integer>) Registry.recall(key)).add(7);
        }

        synchronized void adopt(String name) {
            preset = Registry.preset(name);
        }

        synchronized String label() {
            return preset.label();
        }

        synchronized void turn() {
            preset.level++;
        }

        void replace() {
            List<Integer> next = new ArrayList<>();
            synchronized (this) {
                replaced = next;
            }
            next.add(1);
        }

        private Gauge north() {
            return gauges.get("north");
        }

        private record Raise(Box go, Gauge gauge) implements Callable<Integer> {
            @Override
            public Integer call() throws InterruptedException {
                go.awaitCount(1);
                return ++gauge.level;
            }
        }

        private record Fetch(Box go, Meter meter) implements Callable<Long> {
            @Override
            public Long call() throws InterruptedException {
                return go.awaitCount(1) + meter.north().level++;
            }
        }

        private static final class Raiser extends Thread {
            private final Raise raise;

            Raiser(Raise raise) {
                this.raise = raise;
            }

            @Override
            public void run() {
                Run.thrownBy(raise::call);
            }
        }

        void start(String how, Box go) {
            Raise raise = new Raise(go, north());
            Callable<?> join = switch (how) {
                case "pool" -> POOL.submit(raise)::get;
                case "weft" -> Weft.start(raise)::join;
                case "future" -> {
                    FutureTask<Integer> future = new FutureTask<>(raise);
                    POOL.execute(future);
                    yield future::get;
                }
                case "stage" -> {
                    Gauge gauge = north();
                    yield CompletableFuture.supplyAsync(() -> Run.thrownBy(() -> go.awaitCount(1)), POOL)
                            .thenAccept(_ -> gauge.level++)::get;
                }
                case "timer" -> {
                    FutureTask<Integer> future = new FutureTask<>(raise);
                    TIMER.schedule(
                            new TimerTask() {
                                @Override
                                public void run() {
                                    future.run();
                                }
                            },
                            1);
                    yield future::get;
                }
                case "getter" -> POOL.submit(new Fetch(go, this))::get;
                default -> {
                    Thread thread = new Raiser(raise);
                    thread.start();
                    yield () -> Run.thrownBy(thread::join);
                }
            };
            JOINS.put(Weft.keyOf(this), join);
        }

        /** The worker never ends, and says nothing until it calls. */
        void startWorker(Box go) {
            Gauge gauge = north();
            Thread.ofVirtual()
                    .start(() -> Run.thrownBy(() -> {
                        go.awaitCount(1);
                        gauge.level++;
                        go.add(1);
                        new CountDownLatch(1).await();
                    }));
        }

        void join() throws Exception {
            JOINS.get(Weft.keyOf(this)).call();
        }
    }

    /** Nothing uses the meter's fields after the change, so only that change's own save carries it to the next round. */
    private static Object before(Run run, Run.Action change) throws Exception {
        String before = run.get(Meter.class).toString();
        change.run();
        return before;
    }

    public static Object aListGoesToAStaticThroughAHelper(Run run) throws Exception {
        return before(run, () -> {
            run.get(Meter.class).register(run.key(0));
            run.get(Meter.class).append(run.key(0));
        });
    }

    @Differs({"RefusedError", "Gauge", "Meter.gauges", "method of the object"})
    public static Object anotherObjectChangesANestedPartThroughASingleton(Run run) throws Exception {
        String key = run.key(0);
        return before(run, () -> {
            run.get(Meter.class).register(key);
            run.box(0).call(() -> ((Slot) Registry.INSTANCE.find(key)).gauge().level++);
        });
    }

    @Differs({"RefusedError", "Gauge", "Meter.gauges", "method of the object"})
    public static Object aPartGoesThroughAThreadLocal(Run run) throws Exception {
        Meter meter = run.get(Meter.class);
        return before(
                run,
                () -> run.box(0).call(() -> {
                    meter.toAThreadLocal();
                    return ((Gauge) Registry.LOCAL.get()).level++;
                }));
    }

    @Differs({"RefusedError", "Gauge", "Meter.preset", "method of the object"})
    public static Object aStaticsObjectBecomesState(Run run) throws Exception {
        String name = run.key(0) + run.round();
        return before(run, () -> {
            run.get(Meter.class).adopt(name);
            run.box(0).call(() -> Registry.preset(name).level += 5);
        });
    }

    public static Object twoObjectsShareWhatNeverChanges(Run run) {
        run.get(Meter.class, 0).adopt("fixed");
        run.get(Meter.class, 3).adopt("fixed");
        run.get(Meter.class, 3).replace();
        return run.get(Meter.class, 3).label() + run.get(Meter.class, 3);
    }

    @Differs({"RefusedError", "Gauge", "Meter", "Give each a copy"})
    public static Object twoObjectsShareWhatChanges(Run run) {
        run.get(Meter.class, 0).adopt("turned" + run.round());
        run.get(Meter.class, 3).adopt("turned" + run.round());
        run.get(Meter.class, 0).turn();
        return run.get(Meter.class, 3).toString();
    }

    /** A thread that ends with a lock has the object loaded afresh, as a move would. */
    @Differs({"RefusedError", "Meter", "loaded afresh"})
    public static Object aPartOutlivesItsBody(Run run) throws Exception {
        registerAndReload(run);
        run.fresh(Meter.class, 0).append(run.key(0));
        return "changed";
    }

    private static void registerAndReload(Run run) throws Exception {
        Meter meter = run.fresh(Meter.class, 0);
        meter.register(run.key(0));
        Run.together(1, meter::lock);
        Run.until(() -> Weft.nodeName().equals("single") || isUnlocked(meter));
    }

    private static boolean isUnlocked(Meter meter) {
        try {
            return !meter.isLocked();
        } catch (ThreadFailedError e) {
            return false;
        }
    }

    enum Drawer {
        TOP;

        private Object kept;
    }

    @Shared
    static class Clerk {
        private final List<Integer> pending = new ArrayList<>();
        private List<Integer> batch = new ArrayList<>(List.of(1));

        synchronized String publish(int number) throws Exception {
            Future<?> done;
            try (var publisher = new SubmissionPublisher<Integer>()) {
                done = publisher.consume(pending::add);
                publisher.submit(number);
            }
            done.get();
            return pending.toString();
        }

        /** Names no static. */
        void file(Drawer drawer) {
            drawer.kept = pending;
        }

        /** A thread that the object did not start empties the batch while the call is still running. */
        synchronized String handOver() throws InterruptedException {
            List<Integer> full = batch;
            batch = new ArrayList<>(List.of(1));
            BATCHES.put(full);
            return EMPTIED.take() + " " + batch;
        }
    }

    @Differs({"RefusedError", "Clerk.pending"})
    public static Object aPartGoesThroughAnEnumConstant(Run run) throws Exception {
        run.get(Clerk.class).file(Drawer.TOP);
        return run.box(0).call(() -> {
            ((List<?>) Drawer.TOP.kept).clear();
            return "changed";
        });
    }

    public static Object aPublishersConsumerIsATask(Run run) throws Exception {
        return run.get(Clerk.class).publish(run.round());
    }

    public static Object aPartThatHasJustLeftTheStateIsHandedOver(Run run) throws Exception {
        LogicalThread<?> worker = run.box(0)
                .call(() -> Weft.start(() -> {
                    List<Integer> full = BATCHES.take();
                    full.clear();
                    return EMPTIED.add(full);
                }));
        return run.get(Clerk.class).handOver() + worker.join();
    }

    public static Object aTaskDeletesItsObject(Run run) throws Exception {
        LogicalThread<Boolean> task = run.get(Meter.class).retire(run.box(1));
        run.box(1).add(1);
        return task.join();
    }

    public static Object aPartOutlivesItsObject(Run run) {
        run.get(Meter.class).register(run.key(0));
        Weft.delete(Meter.class, run.key(0));
        run.get(Meter.class, 3).append(run.key(0));
        return "changed";
    }

    public static Object aLocalLeadsToAnAssignedValueAfterTheRelease(Run run) throws Exception {
        return before(run, run.get(Meter.class)::replace);
    }

    private static Object beforeATask(Run run, String how) throws Exception {
        return before(run, () -> {
            run.get(Meter.class).start(how, run.box(1));
            run.box(1).add(1);
            run.get(Meter.class).join();
        });
    }

    public static Object aTaskClassInAPool(Run run) throws Exception {
        return beforeATask(run, "pool");
    }

    public static Object aTaskClassOnALogicalThread(Run run) throws Exception {
        return beforeATask(run, "weft");
    }

    public static Object aTaskClassInAFutureTask(Run run) throws Exception {
        return beforeATask(run, "future");
    }

    public static Object aTaskOnAStaticTimer(Run run) throws Exception {
        return beforeATask(run, "timer");
    }

    public static Object aSubclassOfThread(Run run) throws Exception {
        return beforeATask(run, "thread");
    }

    public static Object aStageOfAFuture(Run run) throws Exception {
        return beforeATask(run, "stage");
    }

    public static Object aLambdaIsTakenBackFromItsPool(Run run) {
        return run.get(Meter.class).withdraw();
    }

    @Differs({"RefusedError", "Gauge", "Meter.gauges", "method of the object"})
    public static Object aPartInALargeRegistry(Run run) throws Exception {
        String key = run.key(0);
        return before(run, () -> {
            run.get(Meter.class).registerInACrowd(key);
            run.box(0).call(() -> ((Gauge) Crowd.ALL.find(key)).level++);
        });
    }

    public static Object aTaskGetsAPartFromAGetter(Run run) throws Exception {
        return beforeATask(run, "getter");
    }

    public static Object aWorkerThatNeverEnds(Run run) throws Exception {
        return before(run, () -> {
            run.get(Meter.class).startWorker(run.box(1));
            run.box(1).add(1);
            run.box(1).awaitCount(2);
        });
    }

    @Shared
    static class Lender {
        private List<Integer> items = new ArrayList<>();

        synchronized String items() {
            return items.toString();
        }

        synchronized void toAPool(Box go) {
            List<Integer> alias = items;
            Future<?> done = POOL.submit(() -> append(go, alias));
            JOINS.put(Weft.keyOf(this), done::get);
        }

        void toAFuture(Box go) {
            List<Integer> alias = items;
            Future<?> done = CompletableFuture.supplyAsync(() -> append(go, alias), POOL);
            JOINS.put(Weft.keyOf(this), done::get);
        }

        void toAThread(Box go) {
            List<Integer> alias = items;
            Thread thread = new Thread(() -> append(go, alias), "appender");
            thread.start();
            JOINS.put(Weft.keyOf(this), () -> Run.thrownBy(thread::join));
        }

        LogicalThread<?> toAThreadThatThrows(Box go) {
            List<Integer> alias = items;
            return Weft.start(() -> {
                throw new Exception(append(go, alias));
            });
        }

        /** Uses no field, so it saves nothing. */
        void join() throws Exception {
            JOINS.get(Weft.keyOf(this)).call();
        }

        void toAStatic() {
            latest = items;
        }

        void toAStaticMap() {
            List<Integer> alias = items;
            CACHE.put("items", alias);
        }

        String copies(boolean copy) {
            List<Integer> kept = items;
            if (copy) {
                kept = new ArrayList<>(kept);
            }
            CACHE.put("copy", kept);
            items = DEFAULTS;
            defaults = items;
            return kept + " " + items + (defaults != null);
        }
    }

    @Shared
    static class Borrower {
        private final List<Integer> items = SCRATCH;

        int size() {
            return items.size();
        }
    }

    /** The constructor waits for its task, so the task must not wait for the constructor. */
    @Shared
    static class Prefilled {
        private final List<Integer> items = new ArrayList<>();

        Prefilled() {
            List<Integer> alias = items;
            CompletableFuture.runAsync(() -> alias.add(7), POOL).join();
        }

        String items() {
            return items.toString();
        }
    }

    private static String append(Box go, List<Integer> list) {
        return Run.thrownBy(() -> {
            go.awaitCount(1);
            list.add(list.size());
        });
    }

    /** Nothing uses the list after the task, so only the task's own save carries the write to the next round. */
    private static Object beforeATask(Run run, Run.Action start) throws Exception {
        Lender lender = run.get(Lender.class);
        String before = lender.items();
        start.run();
        run.box(1).add(1);
        lender.join();
        return before;
    }

    public static Object aPoolsTaskOutlastsTheCall(Run run) throws Exception {
        return beforeATask(run, () -> run.get(Lender.class).toAPool(run.box(1)));
    }

    public static Object aFutureOutlastsTheCall(Run run) throws Exception {
        return beforeATask(run, () -> run.get(Lender.class).toAFuture(run.box(1)));
    }

    public static Object aThreadOutlastsTheCall(Run run) throws Exception {
        return beforeATask(run, () -> run.get(Lender.class).toAThread(run.box(1)));
    }

    public static Object aTaskWritesAndThenThrows(Run run) {
        String before = run.get(Lender.class).items();
        LogicalThread<?> thread = run.get(Lender.class).toAThreadThatThrows(run.box(1));
        run.box(1).add(1);
        return before + Run.thrownBy(thread::join);
    }

    public static Object aConstructorJoinsItsTask(Run run) {
        return run.get(Prefilled.class).items();
    }

    @Differs({"RefusedError", "Lender.items", "copy"})
    public static Object aListInAStatic(Run run) throws Exception {
        run.get(Lender.class).toAStatic();
        return run.box(0).call(() -> latest.add(1));
    }

    @Differs({"RefusedError", "Lender.items", "copy"})
    public static Object aListInAStaticMap(Run run) throws Exception {
        run.get(Lender.class).toAStaticMap();
        return run.box(0).call(() -> CACHE.get("items").add(1));
    }

    @Differs({"RefusedError", "Borrower", "copy"})
    public static Object aStaticListInAField(Run run) throws Exception {
        return run.fresh(Borrower.class, 0).size() + " " + run.box(0).call(() -> SCRATCH.add(1));
    }

    public static Object copiesAndConstantsMayBeInStatics(Run run) {
        return run.get(Lender.class).copies(true);
    }
}
