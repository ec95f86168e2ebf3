package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To load a class under the loop lock takes Java monitors, such as a jar's. The loop's own threads may have left their carriers at those. */
@Timeout(60)
class BlockedThreadsTest {
    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);
    private final CompletableFuture<Thread> loader = new CompletableFuture<>();
    private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    private final Object jar = new Object();
    private final Object inner = new Object();
    private final AtomicInteger entries = new AtomicInteger();

    /** Like a thread in a shared object, it needs the lock to leave its carrier in the usual way. */
    private final Loop.Gate gate = new Loop.Gate() {
        @Override
        public boolean tryMount() {
            return true;
        }

        @Override
        public void unmounted() {
            loop.lock().close();
        }

        @Override
        public void blocked() {}
    };

    @AfterEach
    void close() {
        loop.close();
        assertThat(bug).isNotDone();
    }

    @Test
    void theLoopGetsAMonitorForWhichOneOfItsThreadsHasQueuedFirst() throws Exception {
        synchronized (jar) {
            start(() -> enter(jar));
            loadBehindIt();
        }
        assertThat(loaded.get(30, TimeUnit.SECONDS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orOneThatSuchAThreadHolds(boolean isHurried) throws Exception {
        synchronized (inner) {
            Thread owner = start(() -> {
                synchronized (jar) {
                    enter(inner);
                }
            });
            loadBehindIt();
            if (isHurried) {
                loop.hurry(owner);
            }
        }
        assertThat(loaded.get(30, TimeUnit.SECONDS)).isTrue();
    }

    private Thread start(Runnable body) throws InterruptedException {
        Thread thread = loop.newThread(body, gate);
        thread.start();
        awaitBlocked(thread);
        return thread;
    }

    /** It waits until the watchdog has had time to fall asleep. */
    private void loadBehindIt() throws Exception {
        loop.execute(() -> {
            loader.complete(Thread.currentThread());
            enter(jar);
            loaded.complete(true);
        });
        awaitBlocked(loader.get());
        Thread.sleep(300);
    }

    private void enter(Object monitor) {
        synchronized (monitor) {
            entries.incrementAndGet();
        }
    }

    private static void awaitBlocked(Thread thread) throws InterruptedException {
        while (thread.getState() != Thread.State.BLOCKED) {
            Thread.sleep(1);
        }
    }
}
