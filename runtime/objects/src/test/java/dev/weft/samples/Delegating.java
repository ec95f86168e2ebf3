package dev.weft.samples;

import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.stream.Collectors;

/** Holders that start tasks. It is only read, never run. The methods whose tasks may change the state begin with "by". */
@SuppressWarnings({"FutureReturnValueIgnored", "UnusedVariable", "UnusedMethod", "serial"})
public final class Delegating {
    private static final ExecutorService POOL = Executors.newCachedThreadPool();
    private static final AtomicIntegerFieldUpdater<Depot> FLAG =
            AtomicIntegerFieldUpdater.newUpdater(Depot.class, "flag");

    private Delegating() {}

    private static void later(Runnable job) {
        POOL.execute(() -> job.run());
    }

    static void byABlock(Depot depot) {
        synchronized (depot) {
            POOL.execute(depot::bump);
        }
    }

    static void byALambdaFromBeforeTheBlock(Depot depot) {
        Runnable job = depot::bump;
        synchronized (depot) {
            POOL.execute(job);
        }
    }

    static void afterTheBlock(Depot depot) {
        synchronized (depot) {
            depot.bump();
        }
        POOL.execute(depot::bump);
    }

    interface Step {
        void take(Leg leg);

        String title();
    }

    static final class Pricing implements Step {
        @Override
        public void take(Leg leg) {
            leg.price = 1;
        }

        @Override
        public String title() {
            return "pricing";
        }
    }

    static final class Leg {
        int price;

        void reprice() {
            price++;
        }

        int quote() {
            Leg scratch = new Leg();
            scratch.price = price;
            return scratch.price;
        }
    }

    record Clearing(List<Leg> legs) implements Runnable {
        @Override
        public void run() {
            legs.clear();
        }
    }

    @Shared
    static class Relay {
        private int calls;

        void note() {
            calls++;
        }

        void pass(Depot depot) {
            depot.bump();
        }
    }

    abstract static class Base {
        abstract void work();

        synchronized void byAnOverride() {
            POOL.execute(this::work);
        }
    }

    @Shared
    static class Depot extends Base {
        private final List<Leg> legs = new ArrayList<>();
        private final Map<String, List<Leg>> routes = new HashMap<>();
        private final int[] totals = new int[4];
        private final Object lock = new Object();
        private final transient Map<String, Integer> cache = new HashMap<>();
        private final transient Runnable flush = this::bump;
        private int count;
        volatile int flag;

        void bump() {
            count++;
        }

        @Override
        void work() {
            bump();
        }

        synchronized void bumpLocked() {
            count++;
        }

        synchronized void byALambda() {
            POOL.submit(() -> count = 1);
        }

        synchronized void byAReferenceToAPart() {
            POOL.execute(legs::clear);
        }

        synchronized void byAHelper() {
            later(this::bump);
        }

        synchronized void byAThread() {
            new Thread(() -> totals[0]++).start();
        }

        synchronized void byASubclassOfThread() {
            new Thread() {
                @Override
                public void run() {
                    bump();
                }
            }.start();
        }

        synchronized void byAVirtualThread() {
            Thread.ofVirtual().start(() -> Arrays.fill(totals, 0));
        }

        synchronized void byALogicalThread() {
            Weft.start(() -> count++);
        }

        synchronized void byAStage() {
            CompletableFuture.supplyAsync(Leg::new).thenAccept(legs::add);
        }

        synchronized void byAStagesArgument() {
            CompletableFuture.supplyAsync(legs::getFirst).thenAcceptAsync(Leg::reprice, POOL);
        }

        synchronized void byATimer(Timer timer) {
            timer.schedule(
                    new TimerTask() {
                        @Override
                        public void run() {
                            Collections.reverse(legs);
                        }
                    },
                    1);
        }

        synchronized void byAFork() {
            new RecursiveAction() {
                @Override
                protected void compute() {
                    bump();
                }
            }.fork();
        }

        synchronized void byARecord() {
            POOL.execute(new Clearing(legs));
        }

        synchronized void byAFutureTask() {
            POOL.execute(new FutureTask<>(() -> routes.get("north").removeFirst()));
        }

        synchronized void byAnElement() {
            for (Leg leg : legs) {
                POOL.execute(leg::reprice);
            }
        }

        synchronized void byAnEntry() {
            routes.forEach((_, route) -> POOL.execute(route::clear));
        }

        synchronized void byAWrapper() {
            List<Leg> safe = Collections.synchronizedList(legs);
            POOL.execute(safe::clear);
        }

        synchronized void byACollector(List<Leg> more) {
            POOL.submit(() -> more.stream().collect(Collectors.toCollection(() -> legs)));
        }

        synchronized void byAView() {
            POOL.execute(() -> routes.keySet().remove("north"));
        }

        synchronized void byAListOfTasks() throws InterruptedException {
            POOL.invokeAll(legs.stream()
                    .<Callable<Integer>>map(leg -> () -> leg.price++)
                    .toList());
        }

        synchronized void byAReferenceToThePool() {
            List.<Runnable>of(this::bump).forEach(POOL::execute);
        }

        synchronized void byANewPart() {
            Leg leg = new Leg();
            legs.add(leg);
            POOL.execute(leg::reprice);
        }

        synchronized void byAKeptArgument(Leg leg) {
            routes.computeIfAbsent("north", _ -> new ArrayList<>()).add(leg);
            POOL.execute(leg::reprice);
        }

        synchronized void byAnInterface(Step step) {
            POOL.execute(() -> step.take(legs.getFirst()));
        }

        synchronized void byEitherOfTwo(boolean first) {
            POOL.execute(first ? () -> {} : this::bump);
        }

        synchronized void byAField() {
            POOL.execute(flush);
        }

        synchronized void byTheCallersCode(Runnable job) {
            later(job);
        }

        synchronized void byAnotherObject(Relay relay) {
            POOL.execute(() -> relay.pass(this));
        }

        synchronized void byAStreamInATask() {
            POOL.execute(() -> legs.parallelStream().forEach(Leg::reprice));
        }

        synchronized void byAnUpdater() {
            POOL.execute(() -> FLAG.set(this, 1));
        }

        synchronized void locked(Runnable work) {
            work.run();
        }

        void byACallback() {
            locked(() -> POOL.execute(this::bump));
        }

        void writesInACallback() {
            locked(this::bump);
        }

        @OnTimer
        void byAHook(String name) {
            POOL.execute(this::bump);
        }

        synchronized void parallelStream() {
            legs.parallelStream().forEach(Leg::reprice);
        }

        synchronized void storesResults() throws Exception {
            List<Future<Integer>> quotes = new ArrayList<>();
            for (Leg leg : legs) {
                quotes.add(POOL.submit(leg::quote));
            }
            for (Future<Integer> quote : quotes) {
                count += quote.get();
            }
        }

        synchronized void storesAllResults() throws InterruptedException {
            count = POOL.invokeAll(legs.stream()
                            .<Callable<Integer>>map(leg -> leg::quote)
                            .toList())
                    .size();
        }

        synchronized void fillsScratch() {
            int[] sums = new int[1];
            AtomicInteger seen = new AtomicInteger();
            CountDownLatch done = new CountDownLatch(1);
            later(() -> {
                StringBuilder text = new StringBuilder();
                for (Leg leg : legs) {
                    sums[0] += leg.price;
                    text.append(leg.price).append(legs).append(seen.incrementAndGet());
                }
                new ArrayList<>(legs).clear();
                legs.stream().collect(Collectors.toCollection(ArrayList::new)).clear();
                done.countDown();
            });
            count = sums[0];
        }

        synchronized void fillsACache() {
            POOL.execute(() -> cache.put("legs", legs.size()));
        }

        synchronized void waitsForTheRelease() {
            POOL.execute(this::bumpLocked);
            POOL.execute(() -> {
                synchronized (this) {
                    bump();
                }
            });
        }

        synchronized void changesAnotherObject(Relay relay) {
            POOL.execute(relay::note);
        }

        void holdsAPrivateLock() {
            synchronized (lock) {
                POOL.execute(this::bump);
            }
        }
    }
}
