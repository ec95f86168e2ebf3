package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Even a read relinks the nodes of a {@link ConcurrentLinkedQueue}. */
class QueueSubclassTest {
    static final class Jobs extends ConcurrentLinkedQueue<String> {}

    @Test
    void aSubclassStaysUsableOnceItHasBeenWritten() throws Exception {
        Jobs jobs = new Jobs();
        jobs.add("a");
        jobs.add("b");
        assertThat(new Codecs().copy(jobs)).containsExactly("a", "b");

        // A broken queue spins for ever, so it is used on a thread that the test can leave behind.
        FutureTask<String> polls = new FutureTask<>(() -> jobs.poll() + jobs.poll());
        Thread.ofPlatform().daemon().start(polls);
        assertThat(polls.get(10, TimeUnit.SECONDS)).isEqualTo("ab");
    }
}
