package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.RecursiveTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A task belongs to the hold or the transaction that it stems from, whichever thread runs it. */
@OnCluster
class WhoseTaskTest {
    private static final Map<String, CompletableFuture<String>> NEWS = new ConcurrentHashMap<>();
    private static final Map<String, List<CompletableFuture<?>>> STAGES = new ConcurrentHashMap<>();

    @Shared
    static class Log {
        private final List<String> lines = new ArrayList<>();

        private final List<String> notes = new ArrayList<>();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void add(String line) {
            lines.add(line);
        }

        private CompletableFuture<String> news() {
            return NEWS.computeIfAbsent(Weft.keyOf(this), _ -> new CompletableFuture<>());
        }

        void subscribe(Box other) {
            List<String> part = lines;
            STAGES.put(
                    Weft.keyOf(this),
                    List.of(
                            news().thenAccept(this::add),
                            news().thenAccept(line -> lines.add(line)),
                            news().thenAccept(part::add),
                            news().thenRun(() -> other.add(1))));
        }

        synchronized List<Future.State> publish(Box other, boolean subscribes) {
            if (subscribes) {
                subscribe(other);
            }
            news().complete("news");
            return STAGES.get(Weft.keyOf(this)).stream().map(Future::state).toList();
        }

        void subscribeAReader() {
            STAGES.put(Weft.keyOf(this), List.of(news().thenApply(_ -> String.join("", lines))));
        }

        /** The release is refused. */
        synchronized void publishInVain(Box other, boolean subscribes, boolean addsALine) {
            (addsALine ? lines : notes).add("held");
            publish(other, subscribes);
            notes.add("later");
            spoiler = new ThreadLocal<>();
        }

        /** The same, with a stage that another member runs. */
        synchronized void callInVain(Box box, Box.Code<?> code) throws Exception {
            notes.add("held");
            box.call(code);
            spoiler = new ThreadLocal<>();
        }

        void spoil() {
            spoiler = new ThreadLocal<>();
        }

        String showAll() {
            return lines + " " + notes;
        }

        synchronized int countInStreams(int streams) {
            lines.add("line");
            LongAdder count = new LongAdder();
            for (int i = 0; i < streams; i++) {
                IntStream.range(0, 16).parallel().forEach(_ -> count.add(lines.size()));
            }
            return count.intValue();
        }

        void addFromAThread() {
            CompletableFuture<String> line = new CompletableFuture<>();
            CompletableFuture<Void> added = Weft.start(line::join).toFuture().thenAccept(lines::add);
            line.complete("quote");
            added.join();
        }

        synchronized String show() {
            return lines.toString();
        }
    }

    @SuppressWarnings("serial")
    private static final class Price extends RecursiveTask<Integer> {
        private final int depth;

        Price(int depth) {
            this.depth = depth;
        }

        @Override
        protected Integer compute() {
            if (depth == 0) {
                LockSupport.parkNanos(200_000);
                return 1;
            }
            Price left = new Price(depth - 1);
            var _ = left.fork();
            return new Price(depth - 1).compute() + left.join();
        }
    }

    @SuppressWarnings("serial")
    private static final class Job extends ForkJoinTask<String> {
        final CompletableFuture<Void> done = new CompletableFuture<>();
        private final Runnable work;

        Job(Runnable work) {
            this.work = work;
        }

        @Override
        public String getRawResult() {
            return "";
        }

        @Override
        protected void setRawResult(String value) {}

        @Override
        protected boolean exec() {
            work.run();
            return done.complete(null);
        }
    }

    private interface HandOver {
        void runAndAwait(Runnable task) throws Exception;
    }

    private record Credit(Box box, Queue<RefusedError> refusals) implements Runnable {
        @Override
        public void run() {
            try {
                box.add(1);
            } catch (RefusedError refusal) {
                refusals.add(refusal);
            }
        }
    }

    private static Log fresh() {
        return Weft.get(Log.class, UUID.randomUUID().toString());
    }

    @Test
    void aStageFromAnEarlierCallRunsWhenAHolderCompletesItsFuture() {
        Log log = fresh();
        Box other = Box.fresh();
        log.subscribe(other);
        assertThat(log.publish(other, false)).containsOnly(Future.State.SUCCESS);
        assertThat(log.show()).isEqualTo("[news, news, news]");
    }

    private static String afterARefusedRelease(Log log, boolean subscribes, boolean addsALine) {
        assertThatThrownBy(() -> log.publishInVain(Box.fresh(), subscribes, addsALine))
                .hasMessageContaining("Log.spoiler");
        return log.showAll();
    }

    @Test
    void itsWritesStayIfThatHoldIsUndone() {
        Log log = fresh();
        log.subscribe(Box.fresh());
        assertThat(afterARefusedRelease(log, false, false)).isEqualTo("[news, news, news] []");
    }

    @Test
    void theyKeepTheHoldersWriteThatTheyBuildOn() {
        Log log = fresh();
        log.subscribe(Box.fresh());
        assertThat(afterARefusedRelease(log, false, true)).isEqualTo("[held, news, news, news] []");
    }

    @Test
    void aStageThatOnlyReadsSavesNothingOfTheHold() {
        Log log = fresh();
        log.subscribeAReader();
        assertThat(afterARefusedRelease(log, false, true)).isEqualTo("[] []");
    }

    @Test
    void norDoesOneThatReadsThroughAHandle() {
        Log log = fresh();
        CompletableFuture<Void> news = new CompletableFuture<>();
        CompletableFuture<String> read = news.thenApply(_ -> log.showAll());
        assertThatThrownBy(() -> {
                    synchronized (log) {
                        log.add("held");
                        news.complete(null);
                        log.spoil();
                    }
                })
                .hasMessageContaining("Log.spoiler");
        assertThat(read).isCompletedWithValue("[held] []");
        assertThat(log.showAll()).isEqualTo("[] []");
    }

    @Test
    void aHoldersOwnStagesAreUndoneWithIt() {
        assertThat(afterARefusedRelease(fresh(), true, false)).isEqualTo("[] []");
    }

    @Test
    void aStagesWriteStaysIfItComesBackToTheHeldObjectThroughOtherNodes() throws Exception {
        List<Box> boxes = Box.apart(3);
        Log log = fresh();
        String key = Weft.keyOf(log);
        List<Box> way = new ArrayList<>(boxes.subList(1, 3));
        boxes.getFirst().call(() -> {
            CompletableFuture<String> news = new CompletableFuture<>();
            NEWS.put(key, news);
            var _ = news.thenAccept(line -> addThrough(way, log, line));
            return null;
        });
        assertThatThrownBy(() ->
                        log.callInVain(boxes.getFirst(), () -> NEWS.get(key).complete("news")))
                .hasMessageContaining("Log.spoiler");
        assertThat(log.showAll()).isEqualTo("[news] []");
    }

    private static void addThrough(List<Box> way, Log log, String line) {
        try {
            Box.through(way, () -> {
                log.add(line);
                return null;
            });
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void aTransactionMayCallAnAdapterThatWasMadeBeforeIt() throws Exception {
        Box box = Box.fresh();
        var body = Executors.callable(() -> box.add(1), 1);
        Weft.atomically(() -> {
            return body.call();
        });
        assertThat(box.count()).isOne();
    }

    @Test
    void aWorkersJoinInATransactionRunsNoQueuedJob() {
        Box box = Box.fresh();
        Runnable job = () -> Weft.atomically(() -> {
            return box.add(
                    CompletableFuture.supplyAsync(() -> 1, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS))
                            .join());
        });
        CompletableFuture.supplyAsync(() -> Stream.generate(() -> CompletableFuture.runAsync(job))
                        .limit(20)
                        .toList())
                .join()
                .forEach(CompletableFuture::join);
        assertThat(box.count()).isEqualTo(20);
    }

    /** The pool's only worker has the jobs in its queue, and one of them is the future's own. */
    @Test
    void aTransactionsJoinGetsAnEarlierJobsResultThoughNoOtherWorkerIsFree() throws Exception {
        Box box = Box.fresh();
        try (ForkJoinPool pool = poolOfOne()) {
            var jobs = pool.submit(() -> {
                var amount = CompletableFuture.supplyAsync(() -> 1, pool);
                var others = Stream.generate(() -> CompletableFuture.runAsync(() -> box.add(10), pool))
                        .limit(3)
                        .toArray(CompletableFuture<?>[]::new);
                Weft.atomically(() -> box.add(0) + box.add(amount.join()));
                return List.of(others);
            });
            for (Future<?> job : jobs.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS)) {
                job.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
            }
        }
        assertThat(box.count()).isEqualTo(31);
    }

    @Test
    @KnownBug(value = "join-in-a-transaction-refuses-jobs", failsWith = "RefusedError")
    void aTransactionMayJoinAnEarlierForkThatUsesAnotherObject() throws Exception {
        Box box = Box.fresh();
        Box other = Box.fresh();
        try (ForkJoinPool pool = poolOfOne()) {
            pool.submit(() -> {
                        ForkJoinTask<Long> amount =
                                ForkJoinTask.adapt(() -> other.add(1)).fork();
                        return Weft.atomically(() -> box.add(amount.join()));
                    })
                    .get();
        }
        assertThat(box.count()).isOne();
    }

    /** It makes no spare worker for one that blocks. */
    private static ForkJoinPool poolOfOne() {
        return new ForkJoinPool(
                1,
                ForkJoinPool.defaultForkJoinWorkerThreadFactory,
                null,
                false,
                1,
                1,
                0,
                _ -> true,
                1,
                TimeUnit.MINUTES);
    }

    @Test
    void aTransactionsHandOverHasOnlyOneRunRefused() {
        Credit credit = new Credit(Box.fresh(), new ConcurrentLinkedQueue<>());
        CompletableFuture<Void> free = new CompletableFuture<>();
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            pool.execute(free::join);
            pool.execute(credit);
            Weft.atomically(() -> {
                pool.execute(credit);
                return null;
            });
            pool.execute(credit);
            free.complete(null);
        }
        assertThat(credit.box.count()).isEqualTo(2);
    }

    @Test
    void aHoldersOwnStageCan() {
        Log log = fresh();
        assertThat(log.publish(Box.fresh(), true)).containsOnly(Future.State.SUCCESS);
        assertThat(log.show()).isEqualTo("[news, news, news]");
    }

    @Test
    void soCanEachPieceOfItsStreamsWhicheverThreadHasSplitItOff() {
        assertThat(fresh().countInStreams(1_000)).isEqualTo(16 * 1_000);
    }

    @Test
    void onlyATransactionsOwnStageIsPartOfIt() {
        Log log = fresh();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> other = new CompletableFuture<>();
        CompletableFuture<Void> strangers = other.thenRun(() -> log.add("stranger"));
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    return other.complete(null);
                }))
                .isInstanceOf(RefusedError.class);
        Weft.atomically(() -> {
            CompletableFuture<Void> own = begun.thenRun(() -> log.add("own"));
            begun.complete(null);
            return own.join();
        });
        assertThatThrownBy(strangers::join).hasCauseInstanceOf(RefusedError.class);
        assertThat(log.show()).isEqualTo("[own]");
    }

    @Test
    void aHolderThatOnlyWaitsForAFutureRunsNoStrangersStage() throws Exception {
        for (int way = 0; way < 3; way++) {
            CompletableFuture<String> rate = new CompletableFuture<>();
            List<CompletableFuture<Thread>> runners = Stream.generate(() -> rate.thenApply(_ -> {
                        LockSupport.parkNanos(50_000_000);
                        return Thread.currentThread();
                    }))
                    .limit(3)
                    .toList();
            Thread.startVirtualThread(() -> {
                while (rate.getNumberOfDependents() == runners.size()) {
                    LockSupport.parkNanos(1_000_000);
                }
                rate.complete("");
            });
            synchronized (fresh()) {
                var _ = way == 0 ? rate.get() : way == 1 ? rate.get(1, TimeUnit.MINUTES) : rate.join();
            }
            assertThat(runners).extracting(CompletableFuture::join).doesNotContain(Thread.currentThread());
        }
    }

    @Test
    void aJoinInATransactionRunsNoOtherTransactionInsideIt() throws Exception {
        List<Box> accounts = Stream.generate(Box::fresh).limit(600).toList();
        try (ForkJoinPool pool = new ForkJoinPool(4)) {
            for (int first = 0; first < accounts.size(); first += 30) {
                IntStream orders = IntStream.range(first, first + 30);
                pool.submit(() -> orders.parallel().forEach(order -> book(accounts.get(order), order % 3 == 0)))
                        .get();
            }
        }
        for (int order = 0; order < accounts.size(); order++) {
            assertThat(accounts.get(order).count()).isEqualTo(order % 3 == 0 ? 0 : 8);
        }
    }

    private static void book(Box account, boolean declines) {
        try {
            Weft.atomically(() -> {
                account.add(new Price(3).invoke());
                if (declines) {
                    throw new ArithmeticException("declined");
                }
                return null;
            });
        } catch (ArithmeticException _) {
            // It is undone.
        }
    }

    @Test
    void aTransactionsTaskIsRefusedHoweverItIsHandedOver() throws Exception {
        Map<String, HandOver> ways = Map.of(
                "one object many times",
                task -> {
                    try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
                        for (int i = 0; i < 50; i++) {
                            pool.execute(task);
                        }
                    }
                },
                "a factory",
                task -> {
                    Thread thread = Thread.ofVirtual().factory().newThread(task);
                    thread.start();
                    thread.join();
                },
                "with a timeout",
                task -> {
                    try (ForkJoinPool pool = new ForkJoinPool(1)) {
                        CompletableFuture<Void> done = new CompletableFuture<>();
                        var _ = pool.submitWithTimeout(
                                () -> {
                                    task.run();
                                    return done.complete(null);
                                },
                                1,
                                TimeUnit.MINUTES,
                                null);
                        done.join();
                    }
                },
                "a fork/join task of its own kind",
                task -> {
                    try (ForkJoinPool pool = new ForkJoinPool(1)) {
                        Job job = new Job(task);
                        pool.execute(job);
                        job.done.join();
                    }
                },
                "a stream that turns parallel later",
                task -> inParallel(onAnotherThread(task)));
        List<String> escaped = new ArrayList<>();
        for (var way : ways.entrySet()) {
            Credit credit = new Credit(Box.fresh(), new ConcurrentLinkedQueue<>());
            Weft.start(() -> Weft.atomically(() -> {
                        way.getValue().runAndAwait(credit);
                        return null;
                    }))
                    .join(EVENTUALLY);
            if (credit.box.count() != 0 || credit.refusals.isEmpty()) {
                escaped.add(way.getKey());
            }
        }
        assertThat(escaped).isEmpty();
    }

    private static IntStream onAnotherThread(Runnable task) {
        Thread caller = Thread.currentThread();
        CompletableFuture<Void> done = new CompletableFuture<>();
        return IntStream.range(0, 16).peek(_ -> {
            if (Thread.currentThread() != caller) {
                task.run();
                done.complete(null);
            }
            done.join();
        });
    }

    private static void inParallel(IntStream stream) {
        var _ = stream.parallel().sum();
    }

    @Test
    void aStageOfALogicalThreadsFutureIsItsObjectsTask() {
        Log log = fresh();
        log.addFromAThread();
        assertThat(log.show()).isEqualTo("[quote]");
    }
}
