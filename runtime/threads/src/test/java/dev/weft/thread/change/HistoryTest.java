package dev.weft.thread.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Stamp;
import dev.weft.store.delta.Patch;
import dev.weft.thread.message.Deps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final int SHARDS = 3;
    private static final Deps.Filter ALL = (_, _) -> true;

    private final Random random = new Random(1);

    private record Write(byte[] state, Deps deps) {}

    /** Dependencies are saved at random, the value is stored and loaded at random, and then every shard is cut. */
    @Test
    void aLossLeavesTheStateBeforeTheFirstWriteThatDependedOnIt() {
        for (int round = 0; round < 5_000; round++) {
            long[] written = new long[SHARDS];
            long[] saved = new long[SHARDS];
            Deps.Filter unsaved = (shard, stamp) -> Stamp.index(stamp) > saved[shard];
            List<Write> writes = new ArrayList<>(List.of(new Write(state(), Deps.NONE)));
            History history = History.of(writes.getFirst().state());
            Deps seen = Deps.NONE;
            for (int left = random.nextInt(12); left > 0; left--) {
                int shard = random.nextInt(SHARDS);
                if (random.nextBoolean()) {
                    seen = seen.union(Deps.of(shard, Stamp.of(1, ++written[shard])));
                } else {
                    saved[shard] = random.nextLong(saved[shard], written[shard] + 1);
                }
                seen = seen.filter(unsaved);
                writes.add(new Write(state(), seen));
                history = history.then(writes.getLast().state(), seen, unsaved);
                if (random.nextBoolean()) {
                    history = History.decode(history.encode(), unsaved);
                }
            }
            Arrays.setAll(saved, shard -> random.nextLong(saved[shard], written[shard] + 1));

            History left = History.decode(history.encode(), ALL).without(unsaved);

            assertThat(left.state())
                    .isEqualTo(writes.stream()
                            .takeWhile(write -> !write.deps().any(unsaved))
                            .toList()
                            .getLast()
                            .state());
            assertThat(left.recorded().any(unsaved)).isFalse();
        }
    }

    @Test
    void versionsGoOnceTheirDependenciesAreSaved() {
        History history = History.of(state()).then(state(), Deps.of(0, Stamp.of(1, 1)), ALL);
        Deps.Filter none = (_, _) -> false;

        assertThat(History.decode(history.encode(), ALL).versions()).hasSize(1);
        assertThat(History.decode(history.encode(), none).versions()).isEmpty();
        assertThat(history.then(state(), Deps.NONE, none).versions()).isEmpty();
    }

    /** The stored value may still have versions that a decoded history has left out. */
    @Test
    void patchesKeepTheStoredValueEqualToTheHistory() {
        for (int round = 0; round < 5_000; round++) {
            long[] saved = {0};
            Deps.Filter unsaved = (_, stamp) -> Stamp.index(stamp) > saved[0];
            History history = History.of(state());
            byte[] stored = history.encode();
            for (int write = 1; write < 12; write++) {
                saved[0] = random.nextLong(saved[0], write + 1);
                history = random.nextBoolean() ? history : History.decode(stored, unsaved);
                byte[] state = history.state().clone();
                for (int left = state.length == 0 ? 0 : random.nextInt(4); left > 0; left--) {
                    state[random.nextInt(state.length)]++;
                }
                History next =
                        history.then(state, Deps.of(0, Stamp.of(1, write)).filter(unsaved), unsaved);

                stored = Patch.apply(stored, Objects.requireNonNull(next.patchFrom(history)));

                assertThat(stored).isEqualTo(next.encode());
                assertThat(next.without(ALL).state())
                        .isEqualTo(History.decode(stored, ALL).without(ALL).state());
                history = next;
            }
        }
    }

    @Test
    void anUndoneHistoryIsWrittenWhole() {
        History undone = History.of(new byte[] {1})
                .then(new byte[] {2}, Deps.of(0, Stamp.of(1, 1)), ALL)
                .without(ALL);

        assertThat(undone.state()).containsExactly(1);
        assertThat(undone.then(new byte[] {3}, Deps.NONE, ALL).patchFrom(undone))
                .isNull();
    }

    private byte[] state() {
        byte[] state = new byte[random.nextInt(40)];
        for (int i = 0; i < state.length; i += 1 + random.nextInt(10)) {
            state[i] = (byte) random.nextInt();
        }
        return state;
    }
}
