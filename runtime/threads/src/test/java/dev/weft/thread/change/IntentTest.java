package dev.weft.thread.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.PatchedState;
import dev.weft.store.delta.Patch;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntentTest {
    /** That is how the next owner finds it, and a backup's reader. */
    @Test
    void oneThatIsStoredByAPatchGivesBothStates() {
        byte[] graph = new byte[40_000];
        new Random(1).nextBytes(graph);
        graph[0] = 3;
        Decision decision = new Decision(5, 6, 7);
        for (PatchedState before :
                List.of(PatchedState.of(graph), PatchedState.of(graph).with(new byte[] {10, 1}))) {
            for (byte[] patch : List.of(new byte[0], new byte[] {10, 2, 3})) {
                Intent intent = new Intent(decision, before, () -> patch);
                byte[] stored = Patch.apply(
                        before.bytes(), Patch.ofEnds(Intent.FIRST_BYTE, before.length(), intent.endAfterState()));
                assertThat(Intent.isOne(stored)).isTrue();
                assertThat(Intent.before(stored)).isEqualTo(before.bytes());
                assertThat(Intent.read(stored).decision()).isEqualTo(decision);
                assertThat(Intent.read(stored).after())
                        .isEqualTo(before.with(patch).bytes())
                        .isEqualTo(intent.after());
            }
        }
    }
}
