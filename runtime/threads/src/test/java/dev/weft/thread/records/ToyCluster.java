package dev.weft.thread.records;

import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.model.Horizon;
import dev.weft.model.Round;
import dev.weft.model.ThreadId;
import dev.weft.placement.ShardMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Some {@link ToyNode}s with one view, for which the test plays the controllers. Logs save only when it says so. */
final class ToyCluster implements View, ShardMap {
    private static final int SHARDS = 8;

    private record ToyMember(long incarnation, String name, String machine, boolean isNode, Address address)
            implements Member {}

    final ManualLoop loop = new ManualLoop();
    final List<ToyNode> nodes = new ArrayList<>();

    private final long[] primaries = new long[SHARDS];
    private final int[] terms = new int[SHARDS];
    private final int[] generations = new int[SHARDS];
    private final boolean[] closed = new boolean[SHARDS];
    private long epoch = 1;
    private long fence;
    private int count;

    /** A new node that serves those shards. */
    ToyNode node(int... shards) {
        ToyNode node = new ToyNode(this, ++epoch);
        nodes.add(node);
        for (int shard : shards) {
            moveTo(node, shard);
            node.readLog(shard, List.of());
        }
        return node;
    }

    long round() {
        return Round.of(epoch, count);
    }

    /** Begins a new term, whose log is not read yet. */
    void moveTo(ToyNode primary, int shard) {
        primaries[shard] = primary.self();
        terms[shard]++;
        epoch++;
        nodes.forEach(node -> node.endTerm(shard));
        announce();
    }

    /** Evicts the shard's primary, unless that is the new one too. */
    void failOver(int shard, ToyNode primary) {
        nodes.removeIf(node -> node.self() == primaries[shard] && !node.equals(primary));
        closed[shard] = true;
        generations[shard]++;
        fence = epoch + 1;
        moveTo(primary, shard);
    }

    void clear(int shard) {
        closed[shard] = false;
        epoch++;
        announce();
    }

    /** The horizon passes all the records so far, but for those of the excepted shards. */
    void moveHorizon(int... excepted) {
        count++;
        nodes.forEach(node -> node.moveHorizon(new Horizon(round(), IntSet.of(excepted))));
    }

    private void announce() {
        nodes.forEach(node -> node.sets.viewChanged());
        loop.runFor(0);
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public long fenceEpoch() {
        return fence;
    }

    @Override
    public long nodeFence() {
        return fence;
    }

    @Override
    public long stableEpoch() {
        return fence;
    }

    @Override
    public Collection<Member> members() {
        return nodes.stream()
                .<Member>map(node -> new ToyMember(node.self(), "node", "toy", true, new Address("toy", 1)))
                .toList();
    }

    @Override
    public @Nullable Member member(long incarnation) {
        return members().stream()
                .filter(member -> member.incarnation() == incarnation)
                .findAny()
                .orElse(null);
    }

    @Override
    public String describeGone(long incarnation) {
        return "evicted by the test";
    }

    @Override
    public Map<ThreadId, String> condemned() {
        return Map.of();
    }

    @Override
    public List<Stuck> stuck() {
        return List.of();
    }

    @Override
    public ShardMap shards() {
        return this;
    }

    @Override
    public int count() {
        return SHARDS;
    }

    @Override
    public long primary(int shard) {
        return primaries[shard];
    }

    @Override
    public int term(int shard) {
        return terms[shard];
    }

    @Override
    public int generation(int shard) {
        return generations[shard];
    }

    @Override
    public boolean isClosed(int shard) {
        return closed[shard];
    }
}
