package dev.weft.thread.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Compares the links with plain sets of names, under random writes, unions, messages and saves. */
class RandomSetsTest {
    /** @param past every record that the holder has made, seen or followed */
    private record Holder(int node, RecordSet set, Set<String> past) {}

    private final ToyCluster cluster = new ToyCluster();
    private final List<ToyNode> nodes = List.of(cluster.node(0, 1, 2), cluster.node(3, 4, 5));
    private final List<Set<String>> ownRecords =
            Stream.<Set<String>>generate(HashSet::new).limit(6).toList();
    private final Set<String> saved = new HashSet<>();

    @RepeatedTest(30)
    void whateverIsNotSavedIsInTheSetAndInTheLogOfEachWriteThatFollowsIt(RepetitionInfo seed) {
        Random random = new Random(seed.getCurrentRepetition());
        List<Holder> holders = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            holders.add(new Holder(i % 2, RecordSet.NONE, Set.of()));
        }
        for (int step = 0; step < 400; step++) {
            int index = random.nextInt(holders.size());
            Holder holder = holders.get(index);
            Holder met = holders.get(random.nextInt(holders.size()));
            ToyNode node = nodes.get(holder.node);
            int shard = 3 * holder.node + random.nextInt(3);
            Holder next = switch (random.nextInt(12)) {
                case 0, 1, 2 -> write(holder, shard, (char) ('a' + random.nextInt(5)) + "" + step);
                case 3, 4, 5 ->
                    new Holder(1 - holder.node, node.carry(holder.set, nodes.get(1 - holder.node)), holder.past);
                case 6 -> saveLog(holder, shard);
                case 7 -> awaitSave(holder);
                default ->
                    met.node == holder.node
                            ? new Holder(holder.node, holder.set.union(met.set), both(holder.past, met.past))
                            : holder;
            };
            holders.set(index, next);
            assertThat(unsaved(next)).isSubsetOf(nodes.get(next.node).open(next.set));
            assertThat(nodes.get(next.node).open(next.set)).doesNotHaveDuplicates();
        }
    }

    private Holder write(Holder holder, int shard, String name) {
        RecordSet set = nodes.get(holder.node).write(shard, name, holder.set);
        assertThat(unsaved(holder)).isSubsetOf(inLog(shard));
        ownRecords.get(shard).add(name);
        return new Holder(holder.node, set, both(holder.past, Set.of(name)));
    }

    private Holder saveLog(Holder holder, int shard) {
        saved.addAll(inLog(shard));
        nodes.get(holder.node).saveLog(shard);
        return holder;
    }

    private Holder awaitSave(Holder holder) {
        nodes.get(holder.node)
                .sets
                .save(holder.set, () -> assertThat(unsaved(holder)).isEmpty());
        return holder;
    }

    private Set<String> inLog(int shard) {
        return both(ownRecords.get(shard), Set.copyOf(nodes.get(shard / 3).guests(shard)));
    }

    private List<String> unsaved(Holder holder) {
        return holder.past.stream().filter(name -> !saved.contains(name)).toList();
    }

    private static Set<String> both(Set<String> one, Set<String> other) {
        Set<String> both = new HashSet<>(one);
        both.addAll(other);
        return both;
    }
}
