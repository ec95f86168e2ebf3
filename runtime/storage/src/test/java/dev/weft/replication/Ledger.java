package dev.weft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.placement.Layout;
import dev.weft.store.delta.Patch;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every write to one shard and every answer about it, checked against what {@link Shards} promises. */
final class Ledger {
    private final int shard;
    private final TreeMap<Integer, Term> terms = new TreeMap<>();

    /** Set when an operator has accepted a loss. */
    boolean waived;

    int handOvers;

    private record Write(Ref ref, byte @Nullable [] value) {}

    private static final class Term {
        final List<Write> writes = new ArrayList<>();
        int generation;
        long saved;
        long cut = -1;
    }

    Ledger(int shard) {
        this.shard = shard;
    }

    void write(FakeNode node, Ref ref, byte @Nullable [] value) {
        int term = node.shards.term(shard);
        List<Write> writes = term(term).writes;
        writes.add(new Write(ref, value));
        byte[] old = node.shards.read(shard, ref);
        long stamp = old == null || value == null || value.length % 2 == 0
                ? node.shards.write(shard, ref, value)
                : node.shards.patch(shard, ref, Patch.between(old, value));
        assertThat(stamp).isEqualTo(Stamp.of(term, writes.size()));
    }

    void saved(FakeNode node) {
        int number = node.shards.term(shard);
        Term term = term(number);
        long saved = Stamp.index(node.shards.saved(shard, number));
        assertThat(saved).isBetween(term.saved, (long) term.writes.size());
        term.saved = saved;
        if (term.cut >= 0) {
            assertThat(saved)
                    .as("shard %d saved past the cut of term %d", shard, number)
                    .isLessThanOrEqualTo(term.cut);
        }
    }

    byte[] handOver(FakeNode node) {
        return new Out().i64(node.shards.written(shard)).toBytes();
    }

    void serving(FakeNode node, byte @Nullable [] note) {
        int number = node.shards.term(shard);
        Term started = new Term();
        started.generation = node.view().shards().generation(shard);
        assertThat(terms.put(number, started))
                .as("shard %d served term %d twice", shard, number)
                .isNull();
        assertThat(node.view().stableEpoch())
                .isGreaterThanOrEqualTo(
                        ((Layout) node.view().shards()).entry(shard).fence());
        if (waived) {
            return;
        }
        checkContents(node);
        Map.Entry<Integer, Term> previous = terms.lowerEntry(number);
        if (previous != null) {
            assertThat(started.generation).isGreaterThanOrEqualTo(previous.getValue().generation);
        }
        if (previous != null && previous.getValue().generation == started.generation) {
            long last = Stamp.of(previous.getKey(), previous.getValue().writes.size());
            assertThat(note).isEqualTo(new Out().i64(last).toBytes());
            assertThat(node.shards.saved(shard, previous.getKey())).isEqualTo(last);
            handOvers++;
        }
    }

    /** The values must be those of all past terms up to their cuts, and of the present one. */
    void checkContents(FakeNode node) {
        int present = node.shards.term(shard);
        Map<Ref, byte @Nullable []> expected = new HashMap<>();
        terms.headMap(present, true).forEach((number, term) -> {
            long kept = term.writes.size();
            if (number < present) {
                kept = Stamp.index(node.shards.saved(shard, number));
                assertThat(kept)
                        .as("shard %d lost saved writes of term %d", shard, number)
                        .isGreaterThanOrEqualTo(term.saved);
                assertThat(term.cut)
                        .as("shard %d moved the cut of term %d", shard, number)
                        .isIn(-1L, kept);
                term.cut = kept;
            }
            term.writes.subList(0, (int) kept).forEach(write -> expected.put(write.ref, write.value));
        });
        expected.values().removeIf(Objects::isNull);
        assertThat(node.shards.refs(shard, new byte[0])).containsExactlyInAnyOrderElementsOf(expected.keySet());
        expected.forEach((ref, value) -> assertThat(Arrays.equals(node.shards.read(shard, ref), value))
                .as("%s", ref)
                .isTrue());
    }

    private Term term(int number) {
        return Objects.requireNonNull(terms.get(number));
    }
}
