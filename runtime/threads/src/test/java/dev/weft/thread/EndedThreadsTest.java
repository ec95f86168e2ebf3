package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.lifecycle.LifecycleMessages.Join;
import dev.weft.thread.lifecycle.LifecycleMessages.Joined;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Joins between two processes. */
@Timeout(120)
class EndedThreadsTest {
    private static final ThreadId REMOTE = new ThreadId(PEER, 1);

    @Test
    void answeringJoinsMakesAnOriginForgetNoThread() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ThreadId thread = ended(start(node, () -> 42)).thread();
            for (int round = 0; round < 140; round++) {
                for (int i = 0; i < 1_000; i++) {
                    node.hear(new Join(i, thread, false, true));
                }
                for (int i = 0; i < 1_000; i++) {
                    assertThat(((Joined) node.next(Joined.class)).reply().kind())
                            .isEqualTo(Reply.Kind.DONE);
                }
            }
        }
    }

    @Test
    void anInterruptStatusStopsOnlyTheJoinOfALivingThread() throws Exception {
        for (boolean alive : List.of(false, true)) {
            try (LoneNode node = new LoneNode()) {
                Outcome joiner = start(node, () -> {
                    Thread.currentThread().interrupt();
                    node.threads.join(REMOTE, Long.MAX_VALUE);
                    return Thread.interrupted();
                });
                Join join = (Join) node.next(Join.class);
                Join probe = (Join) node.next(Join.class);
                node.hear(new Joined(probe.query(), Reply.of(alive)));
                if (alive) {
                    assertThat(ended(joiner).thrown()).isInstanceOf(InterruptedException.class);
                } else {
                    node.hear(new Joined(join.query(), Reply.DONE));
                    assertThat(ended(joiner).value()).isEqualTo(true);
                }
            }
        }
    }

    @Test
    void aSilentOriginKeepsNoJoinFromTimingOut() throws Exception {
        try (LoneNode node = new LoneNode()) {
            Outcome joiner = start(node, () -> node.threads.join(REMOTE, 1));
            joiner.await(Duration.ofSeconds(3).toNanos());
            assertThat(joiner.thrown()).isInstanceOf(TimeoutException.class);
        }
    }

    private static Outcome start(LoneNode node, Callable<?> task) {
        return node.threads.start(null, task, _ -> Reply.EMPTY);
    }
}
