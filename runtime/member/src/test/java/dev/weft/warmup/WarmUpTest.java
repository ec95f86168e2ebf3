package dev.weft.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.loop.CarrierLoop;
import dev.weft.spi.Backend;
import dev.weft.spi.Backends;
import dev.weft.weave.AppCode;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private final List<Throwable> bugs = new CopyOnWriteArrayList<>();

    /** A member only logs a failed warm-up, so nothing else would show that a change has broken it. */
    @Test
    void runsToItsEnd() throws Exception {
        try (CarrierLoop loop = CarrierLoop.start(bugs::add)) {
            WarmUp.run(loop);
        }
        assertThat(bugs).isEmpty();
    }

    @Test
    void theApplicationCannotReachItsCluster() {
        try (CarrierLoop loop = CarrierLoop.start(bugs::add);
                MemoryCluster cluster = new MemoryCluster(loop, AppCode.load(List.of()))) {
            Backend api = cluster.api();
            assertThat(api.nodeName()).isEqualTo("node");
            assertThatThrownBy(Backends::current).hasMessageContaining("not running");
        }
    }
}
