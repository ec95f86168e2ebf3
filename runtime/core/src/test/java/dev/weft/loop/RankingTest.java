package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Threads that compute are ranked below the loop and short calls, and leave that rank before they take the lock. */
@Timeout(120)
class RankingTest {
    private static final int SOLVERS = 4;
    private static final int USUAL = niceness();

    private static final Loop.Gate OPEN = new Loop.Gate() {
        @Override
        public boolean tryMount() {
            return true;
        }

        @Override
        public void unmounted() {}

        @Override
        public void blocked() {}
    };

    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);
    private volatile boolean stop;

    @AfterEach
    void close() {
        stop = true;
        loop.close();
        assertThat(bug).isNotDone();
    }

    /** Of the calling thread's carrier. */
    private static int niceness() {
        return Proc.stat(Path.of("/proc/thread-self")).orElseThrow().niceness();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withOrWithoutPolls(boolean polls) throws Exception {
        CountDownLatch low = new CountDownLatch(SOLVERS);
        List<CompletableFuture<Integer>> afterwards = new ArrayList<>();
        for (int i = 0; i < SOLVERS; i++) {
            CompletableFuture<Integer> rank = new CompletableFuture<>();
            afterwards.add(rank);
            start(() -> {
                compute(polls, low);
                loop.leaveLowCarrier();
                rank.complete(niceness());
            });
        }
        low.await();
        for (int i = 0; i < 20; i++) {
            CompletableFuture<Integer> ofShortCall = new CompletableFuture<>();
            start(() -> ofShortCall.complete(niceness()));
            assertThat(ofShortCall.get()).isEqualTo(USUAL);
        }
        stop = true;
        for (CompletableFuture<Integer> rank : afterwards) {
            assertThat(rank.get()).isEqualTo(USUAL);
        }
    }

    /** Each call computes until the loop has had a turn without it. So if the first has begun on the leader, that has been replaced. */
    @Test
    void aMethodThatHasComputedDoesNotBeginOnTheLeaderAgain() throws Exception {
        ComputeHistory history = new ComputeHistory();
        for (int call = 0; call < 12; call++) {
            CompletableFuture<Boolean> changedCarriers = new CompletableFuture<>();
            start(() -> {
                int before = carrierId();
                history.begin();
                boolean changed = carrierId() != before;
                CountDownLatch turned = new CountDownLatch(1);
                loop.execute(turned::countDown);
                for (long until = System.nanoTime() + 10_000_000;
                        turned.getCount() > 0 || System.nanoTime() - until < 0; ) {
                    Thread.onSpinWait();
                }
                history.end();
                changedCarriers.complete(changed);
            });
            assertThat(changedCarriers.get())
                    .as("whether call %d has stepped aside", call)
                    .isEqualTo(call > 0);
        }
    }

    private static int carrierId() {
        try {
            return Integer.parseInt(
                    "" + Path.of("/proc/thread-self").toRealPath().getFileName());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void compute(boolean polls, CountDownLatch low) {
        for (boolean wasLow = false; !stop; ) {
            if (!wasLow && niceness() > USUAL) {
                wasLow = true;
                low.countDown();
            }
            if (polls && Attention.wanted() && loop.sliceUsed()) {
                Thread.yield();
            }
        }
    }

    private void start(Runnable body) {
        loop.newThread(body, OPEN).start();
    }
}
