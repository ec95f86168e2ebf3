package dev.weft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.placement.Layout;
import dev.weft.store.delta.Edits;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every write and guest of one shard and every answer about it, checked against what {@link Shards} promises. */
final class Ledger {
    /** The homes of made-up guests. No horizon passes the first. */
    static final int BLOCKED_SHARD = 1000;

    static final int OTHER_SHARD = 1001;

    private final int shard;

    /** The terms whose logs were read. */
    private final TreeMap<Integer, Term> terms = new TreeMap<>();

    /** Those of them that were served. */
    private final TreeMap<Integer, Term> served = new TreeMap<>();

    private final Set<FakeNode> readers = new HashSet<>();

    /** Set when an operator has accepted a loss. */
    boolean waived;

    /** If set, it picks how many of each term's lost records come back as guests. */
    @Nullable
    Random rescuer;

    /** The highest round that any node's horizon has had. */
    long horizon;

    int handOvers;

    private record Write(Ref ref, byte @Nullable [] value, byte[] record) {}

    private static final class Term {
        final TreeMap<Long, Write> writes = new TreeMap<>();
        final Map<Ref, Long> lastWrites = new HashMap<>();

        /** By its stamp, the horizon that each made-up guest must outlast. */
        final TreeMap<Long, Long> guests = new TreeMap<>();

        int generation;
        long saved;
        long handedOverAt;
        long cut = -1;

        /** Its records up to here are given to each later log. */
        long rescued = -1;
    }

    Ledger(int shard) {
        this.shard = shard;
    }

    /** Returns the record. */
    byte[] write(FakeNode node, Ref ref, byte @Nullable [] value) {
        Term term = term(node);
        long next = node.shards.written(shard) + 1;
        byte[] old = node.shards.read(shard, ref);
        long after = Math.max(node.shards.saved(shard), term.lastWrites.getOrDefault(ref, 0L));
        Edits edits = new Edits();
        byte[] head = old != null && value != null && value.length % 2 == 1 && edits.between(old, value)
                ? node.shards.edit(shard, ref, edits, 0)
                : node.shards.write(shard, ref, value, after, 0);
        long stamp = Records.stamp(head, 0);
        assertThat(stamp).isEqualTo(next);
        byte[] record = head.length == Records.length(head, 0)
                ? head
                : Out.holding(head).raw(value, 0, value.length).toBytes();
        term.writes.put(stamp, new Write(ref, value, record));
        term.lastWrites.put(ref, stamp);
        return record;
    }

    /** Adds a made-up guest, which has the stamp of its entry. */
    void keep(FakeNode node, boolean blocked, long round) {
        long stamp = node.shards.written(shard) + 1;
        byte[] record = Records.encode(0, blocked ? BLOCKED_SHARD : OTHER_SHARD, stamp, stamp - 1, round, new Out(), 0);
        assertThat(node.shards.keep(shard, record, record.length, round)).isEqualTo(stamp);
        term(node).guests.put(stamp, blocked ? Long.MAX_VALUE : round);
    }

    void read(FakeNode node, byte[] guests) {
        int number = node.shards.term(shard);
        Term started = new Term();
        started.generation = node.view().shards().generation(shard);
        assertThat(terms.put(number, started))
                .as("shard %d read term %d twice", shard, number)
                .isNull();
        assertThat(readers.add(node)).as("its last term has ended").isTrue();
        started.rescued = number < terms.lastKey() ? 0 : -1;
        if (!waived) {
            checkGuests(node, guests);
        }
        if (rescuer != null) {
            rescue(node, rescuer);
        }
    }

    /** It also gives the log some records that it has, and some that an earlier opening gave up. Neither may be replayed. */
    private void rescue(FakeNode node, Random random) {
        int present = node.shards.term(shard);
        Out set = new Out();
        terms.headMap(present).forEach((number, term) -> {
            long cut = Math.max(Stamp.of(number, 0), node.shards.cut(shard, number));
            if (term.rescued < 0) {
                term.rescued = term.writes.isEmpty() ? 0 : Math.min(term.writes.lastKey(), cut + random.nextInt(30));
            }
            boolean givenUp = !served.subMap(number + 1, present).isEmpty();
            for (Write write : term.writes.headMap(givenUp ? cut + 30 : term.rescued, true).reversed().values().stream()
                    .limit(40)
                    .toList()) {
                set.raw(write.record, 0, write.record.length);
            }
        });
        node.shards.keep(shard, set.array(), set.size(), 0);
    }

    void ended(FakeNode node) {
        assertThat(readers.remove(node)).isTrue();
        assertThat(node.shards.isRead(shard)).isFalse();
    }

    void saved(FakeNode node) {
        Term term = term(node);
        long saved = node.shards.saved(shard);
        assertThat(saved).isBetween(term.saved, node.shards.written(shard));
        term.saved = saved;
        if (term.cut >= 0) {
            assertThat(saved)
                    .as("shard %d saved past the cut of term %d", shard, Stamp.term(saved))
                    .isLessThanOrEqualTo(term.cut);
        }
    }

    byte[] handOver(FakeNode node) {
        term(node).handedOverAt = node.shards.written(shard);
        return new Out().i64(node.shards.written(shard)).toBytes();
    }

    void serving(FakeNode node, byte @Nullable [] note) {
        int number = node.shards.term(shard);
        Term started = term(node);
        assertThat(served.put(number, started))
                .as("shard %d served term %d twice", shard, number)
                .isNull();
        assertThat(node.view().stableEpoch())
                .isGreaterThanOrEqualTo(
                        ((Layout) node.view().shards()).entry(shard).fence());
        assertThat(node.view().shards().isClosed(shard)).isFalse();
        if (waived) {
            return;
        }
        checkContents(node);
        Map.Entry<Integer, Term> previous = served.lowerEntry(number);
        if (previous != null) {
            assertThat(started.generation).isGreaterThanOrEqualTo(previous.getValue().generation);
        }
        if (previous != null && previous.getValue().generation == started.generation) {
            long last = previous.getValue().handedOverAt;
            assertThat(note).isEqualTo(new Out().i64(last).toBytes());
            assertThat(node.shards.cut(shard, previous.getKey())).isEqualTo(last);
            assertThat(previous.getValue().writes.higherKey(last)).isNull();
            handOvers++;
        }
    }

    /** The values must be those of all past terms up to their cuts or their rescued records, and of the present one. */
    void checkContents(FakeNode node) {
        Map<Ref, byte @Nullable []> expected = new HashMap<>();
        terms.headMap(node.shards.term(shard), true)
                .forEach((number, term) -> term.writes
                        .headMap(Math.max(kept(node, number, term), term.rescued), true)
                        .forEach((_, write) -> expected.put(write.ref, write.value)));
        expected.values().removeIf(Objects::isNull);
        assertThat(node.shards.refs(shard, new byte[0])).containsExactlyInAnyOrderElementsOf(expected.keySet());
        expected.forEach((ref, value) -> assertThat(Arrays.equals(node.shards.read(shard, ref), value))
                .as("%s", ref)
                .isTrue());
        checkGuests(
                node, Objects.requireNonNull(node.store.copy(shard)).guests().toSet());
    }

    /** The log must have each guest up to its term's cut that no horizon has passed. */
    private void checkGuests(FakeNode node, byte[] guests) {
        Set<Long> found = new HashSet<>();
        for (Records records = new Records().over(guests); records.next(); ) {
            if (records.shard() != shard) {
                found.add(records.stamp());
            }
        }
        terms.headMap(node.shards.term(shard), true)
                .forEach((number, term) -> term.guests
                        .headMap(kept(node, number, term), true)
                        .forEach((stamp, round) -> assertThat(round < horizon || found.contains(stamp))
                                .as("shard %d has guest %d of term %d", shard, Stamp.index(stamp), number)
                                .isTrue()));
    }

    /** The last entry that the node's log has of the term. */
    private long kept(FakeNode node, int number, Term term) {
        if (number == node.shards.term(shard)) {
            return node.shards.written(shard);
        }
        long cut = node.shards.cut(shard, number);
        assertThat(cut)
                .as("shard %d lost saved writes of term %d", shard, number)
                .isGreaterThanOrEqualTo(term.saved);
        assertThat(term.cut)
                .as("shard %d moved the cut of term %d", shard, number)
                .isIn(-1L, cut);
        term.cut = cut;
        return cut;
    }

    private Term term(FakeNode node) {
        return Objects.requireNonNull(terms.get(node.shards.term(shard)));
    }
}
