package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DrainGateTest {
    /** A wait that is no progress uses up the 4 s that a fault may take. */
    @Test
    void aWaitAtTheGateOfADrainedNodeIsNoFault() throws Exception {
        try (LoneNode node = new LoneNode()) {
            LoneNode.ended(node.call());
            CompletableFuture<Boolean> inside = new CompletableFuture<>();
            CompletableFuture<Byte> leaves = new CompletableFuture<>();
            node.method = _ -> inside.complete(true) ? leaves.join() : 0;
            node.call();
            inside.join();
            node.draining = true;
            node.handOver();

            CompletableFuture<Boolean> makesProgress = new CompletableFuture<>();
            while (!makesProgress.isDone()) {
                Outcome newcomer = node.call();
                node.awaitTicks(1);
                node.underLock(wiring -> {
                    ThreadSegment segment = wiring.segments.get(newcomer.thread());
                    if (segment != null && segment.isStalled(segment.loop().nanoTime()) && segment.isBlocked()) {
                        makesProgress.complete(segment.isInApplication());
                    }
                });
                assertThat(LoneNode.ended(newcomer).thrown()).isNull();
            }
            leaves.complete((byte) 0);
            assertThat(makesProgress.join()).isTrue();
        }
    }
}
