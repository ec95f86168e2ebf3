package dev.weft.tests.cancels;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** A deadline travels by one controller's clock, of which the members know less the longer it is silent. */
@OnCluster
class SilentControllerTest {
    private static final Duration LIMIT = Duration.ofMillis(150);
    private static final Duration SILENCE = Duration.ofSeconds(2);

    @Test
    void noDeadlineComesEarly() {
        Box box = Box.fresh();
        box.count();
        for (int number = 1; number <= 3; number++) {
            Faults.pause("controller-" + number);
            for (long paused = System.nanoTime(); Promises.since(paused).compareTo(SILENCE) < 0; ) {
                long start = System.nanoTime();
                assertThatThrownBy(() -> Weft.within(LIMIT, () -> box.awaitCount(1)))
                        .isInstanceOf(TimeoutException.class);
                assertThat(Promises.since(start)).isGreaterThanOrEqualTo(LIMIT);
            }
            Faults.resume("controller-" + number);
            Faults.awaitReady();
        }
    }
}
