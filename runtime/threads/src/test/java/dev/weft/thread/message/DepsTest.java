package dev.weft.thread.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Stamp;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compares random sets with a plain map from shard and term to the highest index. */
class DepsTest {
    private final Random random = new Random(1);

    @Test
    void aUnionKeepsTheHighestStampOfEachShardAndTerm() {
        for (int round = 0; round < 2_000; round++) {
            Map<Long, Long> expected = new TreeMap<>();
            Deps both = random(expected).union(random(expected));

            assertThat(entries(both)).containsExactlyEntriesOf(expected);
        }
    }

    @Test
    void beyondLeavesWhatTheOtherSetDoesNotStandFor() {
        for (int round = 0; round < 2_000; round++) {
            Map<Long, Long> expected = new TreeMap<>();
            Map<Long, Long> other = new TreeMap<>();
            Deps beyond = random(expected).beyond(random(other));
            expected.entrySet().removeIf(entry -> other.getOrDefault(entry.getKey(), 0L) >= entry.getValue());

            assertThat(entries(beyond)).containsExactlyEntriesOf(expected);
        }
    }

    @Test
    void withoutDropsOnlyThatShardAndTerm() {
        for (int round = 0; round < 2_000; round++) {
            Map<Long, Long> expected = new TreeMap<>();
            Deps rest = random(expected).without(1, 2);
            expected.remove(12L);

            assertThat(entries(rest)).containsExactlyEntriesOf(expected);
        }
    }

    @Test
    void aFilteredSetSurvivesTheWire() {
        for (int round = 0; round < 2_000; round++) {
            Map<Long, Long> expected = new TreeMap<>();
            Out out = new Out();
            random(expected).filter((_, stamp) -> stamp % 2 == 0).write(out);
            expected.values().removeIf(index -> index % 2 != 0);

            assertThat(entries(Deps.read(new In(out.toBytes())))).containsExactlyEntriesOf(expected);
        }
    }

    /** The runtime compares sets by identity to skip work. */
    @Test
    void aSetThatDoesNotChangeIsTheSameObject() {
        Deps deps = Deps.of(3, Stamp.of(1, 7));

        assertThat(deps.union(Deps.NONE)).isSameAs(deps);
        assertThat(Deps.NONE.union(deps)).isSameAs(deps);
        assertThat(deps.filter((_, _) -> true)).isSameAs(deps);
        assertThat(deps.filter((_, _) -> false)).isSameAs(Deps.NONE);
    }

    private Deps random(Map<Long, Long> model) {
        Deps deps = Deps.NONE;
        for (int left = random.nextInt(8); left > 0; left--) {
            int shard = random.nextInt(4);
            int term = 1 + random.nextInt(3);
            long index = random.nextLong(1, 6);
            long stamp = Stamp.of(term, index);
            deps = random.nextBoolean() ? deps.with(shard, stamp) : deps.union(Deps.of(shard, stamp));
            model.merge(10L * shard + term, index, Math::max);
        }
        return deps;
    }

    private static Map<Long, Long> entries(Deps deps) {
        Map<Long, Long> entries = new LinkedHashMap<>();
        for (int i = 0; i < deps.size(); i++) {
            entries.put(10L * deps.shard(i) + Stamp.term(deps.stamp(i)), Stamp.index(deps.stamp(i)));
        }
        assertThat(entries).hasSize(deps.size());
        return entries;
    }
}
