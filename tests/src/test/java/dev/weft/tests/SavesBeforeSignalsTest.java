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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The saves that come before a call's signal, or after a stage, must not hold up or split an ordinary program. */
@OnCluster
class SavesBeforeSignalsTest {
    /** It belongs to the worker's process. */
    private static final BlockingQueue<Integer> JOBS = new LinkedBlockingQueue<>();

    @Shared
    static class Worker {
        private final List<Integer> done = new ArrayList<>();

        int workOff(int count) throws InterruptedException {
            JOBS.addAll(Collections.nCopies(count, 1));
            for (int i = 0; i < count; i++) {
                done.add(JOBS.take());
            }
            return done.size();
        }
    }

    /** Each save is a pass over the list, so one for each job would take quadratic time. */
    @Test
    void aLoopOverAQueueDoesNotSaveForEachElement() throws Exception {
        Worker worker = Weft.get(Worker.class, "worker");
        assertThat(Weft.start(() -> worker.workOff(200_000)).join(EVENTUALLY)).isEqualTo(200_000);
    }

    @Shared
    static class Matcher {
        private volatile boolean begun;

        /** It stays in the JDK's code for far longer than the test runs. */
        boolean match(Pattern pattern, String text) {
            var matcher = pattern.matcher(text);
            begun = true;
            return matcher.matches();
        }

        boolean hasBegun() {
            return begun;
        }
    }

    @Test
    void aReaderDoesNotWaitForASignallerThatIsInTheJdksCode() throws Exception {
        Matcher matcher = Weft.get(Matcher.class, "{matcher}");
        String node = Weft.get(Box.class, "{matcher}").node();
        Weft.start(() -> matcher.match(Pattern.compile("(.*a){30}b"), "a".repeat(60)));
        LogicalThread<Boolean> reader = Weft.start(() -> {
            while (!matcher.hasBegun()) {
                Thread.sleep(20);
            }
            return matcher.hasBegun();
        });
        try {
            assertThat(reader.join(EVENTUALLY)).isTrue();
        } finally {
            Faults.kill(node);
        }
    }

    @Shared
    static class Accounts {
        private final Lock lock = new ReentrantLock();
        private int from = 100;
        private int to = 100;

        void move(String log) throws InterruptedException, IOException {
            lock.lock();
            try {
                from -= 30;
                Files.writeString(Path.of(log), "moving");
                Thread.sleep(600_000);
                to += 30;
            } finally {
                lock.unlock();
            }
        }

        int total() {
            return from + to;
        }
    }

    @Test
    void aLogLineSavesNoHalfOfAPrivateLocksSection() throws Exception {
        Accounts accounts = Weft.get(Accounts.class, "{accounts}");
        assertThat(accounts.total()).isEqualTo(200);
        Path log = Files.createTempFile("moves", ".log");
        String name = log.toString();
        Weft.start(() -> {
            accounts.move(name);
            return null;
        });
        while (Files.size(log) == 0) {
            Thread.sleep(20);
        }
        Faults.kill(Weft.get(Box.class, "{accounts}").node());
        Files.delete(log);
        assertThat(retrying(accounts::total)).isEqualTo(200);
    }

    @Shared
    static class Board {
        private final List<String> lines = new ArrayList<>();
        private final List<String> notes = new ArrayList<>();
        private transient CompletableFuture<String> news = new CompletableFuture<>();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void subscribe() {
            var _ = news.thenAccept(line -> lines.add(line));
        }

        /** The release is refused. */
        synchronized void publishInVain() {
            notes.add("held");
            news.complete("news");
            spoiler = new ThreadLocal<>();
        }

        String show() {
            return lines + " " + notes;
        }
    }

    @Test
    void aStageOfAFutureInATransientFieldSavesNoneOfTheHoldersOtherFields() {
        Board board = Weft.get(Board.class, "transient");
        board.subscribe();
        assertThatThrownBy(board::publishInVain).hasMessageContaining("Board.spoiler");
        assertThat(board.show()).isEqualTo("[news] []");
    }

    /** The job needs the lock that the transaction holds, so one process would hang. */
    @Test
    void aTransactionThatJoinsAJobWhichWaitsForItIsRefused() throws Exception {
        Box box = Box.fresh();
        ForkJoinPool pool = new ForkJoinPool(1);
        CompletableFuture<CompletableFuture<Long>> queued = new CompletableFuture<>();
        var transaction = pool.submit(() -> {
            CompletableFuture<Long> job = CompletableFuture.supplyAsync(() -> box.add(10), pool);
            queued.complete(job);
            return Weft.atomically(() -> box.add(1) + job.join());
        });
        assertThatThrownBy(() -> transaction.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS))
                .hasRootCauseInstanceOf(RefusedError.class);
        assertThat(queued.join().get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS)).isEqualTo(10);
        pool.close();
    }
}
