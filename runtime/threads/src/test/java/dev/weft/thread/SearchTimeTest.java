package dev.weft.thread;

import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.base.Limits;
import dev.weft.thread.call.Searches;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An object may move while a call to it waits for its turn on an overloaded node. That wait must not use up the time to find it. */
@Timeout(60)
class SearchTimeTest {
    @ParameterizedTest
    @CsvSource({"300,400", "8000,600"})
    void theWaitBeforeTheFirstLookCountsForAtMostHalfASecond(long queuedMillis, long countedMillis) throws Exception {
        try (LoneNode node = new LoneNode()) {
            Callable<Long> looks = () -> Searches.millisAtFirstLook(
                    Objects.requireNonNull(ThreadSegments.of(Thread.currentThread())),
                    100,
                    queuedMillis * Limits.MILLI);
            assertThat(ended(node.threads.start(null, looks, _ -> Reply.EMPTY)).value())
                    .isEqualTo(countedMillis);
        }
    }
}
