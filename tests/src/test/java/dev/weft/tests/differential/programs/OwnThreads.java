package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Threads, pools and parallel streams that a shared object's own methods start. */
public final class OwnThreads {
    private OwnThreads() {}

    @Shared
    static class Works {
        private int done;
        private final long[] squares = new long[200];
        private final List<Integer> log = new ArrayList<>();
        private final Map<Integer, Integer> histogram = new ConcurrentHashMap<>();
        private final LongAdder sum = new LongAdder();
        private final BlockingQueue<Integer> inbox = new LinkedBlockingQueue<>();

        synchronized void finish() {
            done++;
            notifyAll();
        }

        synchronized String await(int count) throws InterruptedException {
            while (done < count) {
                wait();
            }
            return toString();
        }

        void startThreads() {
            new Thread(this::finish).start();
            Thread.startVirtualThread(() -> finish());
            Weft.start(() -> {
                synchronized (this) {
                    done++;
                    notifyAll();
                }
                return null;
            });
            CompletableFuture.runAsync(this::finish);
            Timer timer = new Timer(true);
            timer.schedule(
                    new TimerTask() {
                        @Override
                        public void run() {
                            finish();
                            timer.cancel();
                        }
                    },
                    30);
        }

        synchronized void inParallel() {
            IntStream.range(0, squares.length).parallel().forEach(i -> {
                squares[i] += (long) i * i;
                histogram.merge(i % 3, 1, Integer::sum);
            });
            Arrays.stream(squares).parallel().forEach(sum::add);
            log.add(IntStream.range(0, 50).parallel().map(i -> i + log.size()).sum());
        }

        synchronized void inAPool(Box other) throws Exception {
            List<Integer> alias = log;
            try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
                pool.submit(() -> alias.add(alias.size())).get();
                done += pool.submit(() -> other.add(1)).get();
                pool.submit(() -> done++).get();
            }
        }

        /** The helper has the list alone, and changes it after the call has returned. */
        void appendLater(Box go) {
            List<Integer> alias = log;
            new Thread(() -> Run.thrownBy(() -> {
                        go.awaitCount(1);
                        synchronized (alias) {
                            alias.add(alias.size());
                        }
                        go.add(1);
                    }))
                    .start();
        }

        record Drain(Works works, BlockingQueue<Integer> from, LongAdder to) implements Runnable {
            @Override
            public void run() {
                Run.thrownBy(() -> to.add(from.take()));
                works.finish();
            }
        }

        void startDrain() {
            new Thread(new Drain(this, inbox, sum)).start();
        }

        void post(int item) {
            inbox.add(item);
        }

        @Override
        public synchronized String toString() {
            return done + " " + Arrays.stream(squares).sum() + log + histogram + sum + inbox;
        }
    }

    public static Object threadsOutliveTheirMethod(Run run) throws Exception {
        Works works = run.get(Works.class);
        works.startThreads();
        return works.await(5 * (run.round() + 1));
    }

    public static Object parallelStreamsUnderTheMonitor(Run run) {
        Works works = run.get(Works.class);
        works.inParallel();
        return works.toString();
    }

    public static Object aPoolWritesForItsCaller(Run run) throws Exception {
        Works works = run.get(Works.class);
        works.inAPool(run.get(Box.class, 1));
        return works.toString();
    }

    public static Object aHelperThreadHoldsPartOfTheState(Run run) throws Exception {
        Works works = run.get(Works.class);
        works.appendLater(run.box(1));
        run.box(1).add(1);
        run.box(1).awaitCount(2);
        return works.toString();
    }

    public static Object aWorkerClassDrainsAQueue(Run run) throws Exception {
        Works works = run.get(Works.class);
        String before = works.toString();
        works.startDrain();
        works.post(5);
        Run.until(() -> works.done > run.round());
        return before;
    }

    public static Object aNewThreadHoldsNoneOfItsStartersMonitors(Run run) throws Exception {
        Box box = run.box(0);
        return box.locked(() -> List.of(
                Weft.start(() -> Thread.holdsLock(box)).join(),
                CompletableFuture.supplyAsync(() -> Thread.holdsLock(box)).get()));
    }

    public static Object aClientsParallelStreamCallsObjects(Run run) {
        IntStream.range(0, 60).parallel().forEach(i -> run.get(Box.class, i % 3).add(i));
        return IntStream.range(0, 3)
                .mapToObj(i -> run.get(Box.class, i).count())
                .toList();
    }

    private static final Map<String, CompletableFuture<?>> SHIFTS = new ConcurrentHashMap<>();

    @Shared
    static class Yard {
        private final List<Integer> log = new ArrayList<>();
        private final Map<Integer, Integer> bays = new HashMap<>();

        /** One worker releases a lock again and again, while the other's map is never at rest. */
        void start(Box go) {
            List<Integer> list = log;
            Map<Integer, Integer> map = bays;
            Executor threads = task -> Thread.ofPlatform().start(task);
            CompletableFuture<?> logging = CompletableFuture.runAsync(
                    () -> {
                        Run.thrownBy(() -> go.awaitCount(2));
                        for (int i = 0; i < 50; i++) {
                            synchronized (list) {
                                list.add(i);
                            }
                        }
                    },
                    threads);
            CompletableFuture<?> shunting = CompletableFuture.runAsync(
                    () -> {
                        Run.thrownBy(() -> go.add(go.awaitCount(1)));
                        for (int i = 0; i < 5_000 || !logging.isDone(); i = i % 10_000 + 1) {
                            map.remove(i % 5_000);
                            map.put(i % 5_000, 1);
                        }
                    },
                    threads);
            SHIFTS.put(Weft.keyOf(this), CompletableFuture.allOf(logging, shunting));
        }

        void join() {
            SHIFTS.get(Weft.keyOf(this)).join();
        }

        @Override
        public String toString() {
            return log.size() + " " + bays.size();
        }
    }

    public static Object twoWorkersChangeTheStateAtOnce(Run run) {
        Yard yard = run.get(Yard.class);
        String before = yard.toString();
        yard.start(run.box(1));
        run.box(1).add(1);
        yard.join();
        return before;
    }
}
