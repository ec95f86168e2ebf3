package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** A task loses a write after the call that gave it out has failed and left. */
@OnCluster
class FailedGiversTest {
    /** What a desk has in the statics of its node. */
    static final class Outside {
        private static final Map<String, Outside> ALL = new ConcurrentHashMap<>();

        final Semaphore second = new Semaphore(0);
        final Semaphore mail = new Semaphore(0);
        volatile Thread task;

        static Outside of(Desk desk) {
            return ALL.computeIfAbsent(Weft.keyOf(desk), _ -> new Outside());
        }
    }

    @Shared
    static class Desk {
        private final Queue<Object> entries = new ConcurrentLinkedQueue<>();

        /** The task's first refusal fails this call. It is refused again when it is told to go on. */
        void give() throws InterruptedException {
            Outside outside = Outside.of(this);
            CountDownLatch done = new CountDownLatch(1);
            Thread task = Thread.ofPlatform().unstarted(() -> {
                try {
                    addAndSignal(done);
                } finally {
                    outside.second.acquireUninterruptibly();
                    addAndSignal(done);
                }
            });
            outside.task = task;
            task.start();
            done.await();
        }

        private void addAndSignal(CountDownLatch done) {
            entries.add(new ThreadLocal<>());
            done.countDown();
        }

        String awaitMail(boolean reads) throws InterruptedException {
            String seen = reads ? entries.toString() : "nothing";
            Outside.of(this).mail.acquire();
            return seen;
        }

        void letTheTaskEnd() throws InterruptedException {
            Outside outside = Outside.of(this);
            while (outside.mail.getQueueLength() < 2) {
                Thread.sleep(1);
            }
            outside.second.release();
            outside.task.join();
            outside.mail.release(2);
        }
    }

    private static <T> Future<T> start(Callable<T> call) {
        FutureTask<T> future = new FutureTask<>(call);
        Thread.startVirtualThread(future);
        return future;
    }

    private static void assertFails(Future<?> call) {
        assertThat(call).failsWithin(EVENTUALLY).withThrowableThat().withCauseInstanceOf(ThreadFailedError.class);
    }

    @Test
    void aParkedCallFailsWithItOnlyIfItHasUsedTheState() {
        Desk desk = Weft.get(Desk.class, UUID.randomUUID().toString());
        assertFails(start(() -> {
            desk.give();
            return null;
        }));
        Future<String> bystander = start(() -> desk.awaitMail(false));
        Future<String> reader = start(() -> desk.awaitMail(true));
        assertThat(start(() -> {
                    desk.letTheTaskEnd();
                    return null;
                }))
                .succeedsWithin(EVENTUALLY);
        assertThat(bystander).succeedsWithin(EVENTUALLY).isEqualTo("nothing");
        assertFails(reader);
    }
}
