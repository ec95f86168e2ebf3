package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.message.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FrameMemoTest {
    @Test
    void aNoteHoldsOnlyInTheFrameInWhichItWasMade() throws Exception {
        try (LoneNode node = new LoneNode()) {
            List<Boolean> exposed = new ArrayList<>();
            node.method = _ -> {
                exposed.add(FrameMemo.isExposed());
                node.threads.memoiseFrame();
                exposed.add(FrameMemo.isExposed());
                node.threads.expose();
                node.threads.memoiseFrame();
                exposed.add(FrameMemo.isExposed());
                return 0;
            };
            // The first call makes the thread a logical one, and the second only gives it a frame.
            FutureTask<?> calls = new FutureTask<>(() -> {
                for (int i = 0; i < 2; i++) {
                    node.threads.memoiseFrame();
                    exposed.add(FrameMemo.isExposed());
                    node.threads.call(LoneNode.COUNTER, Reply.EMPTY);
                }
                return null;
            });
            Thread.ofPlatform().start(calls);
            calls.get();
            assertThat(exposed).containsExactly(true, false, false, true, true, false, false, true);
        }
    }
}
