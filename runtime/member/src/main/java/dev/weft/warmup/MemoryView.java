package dev.weft.warmup;

import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.placement.ShardMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A view of {@link MemoryMembers}. Shard 0 is on member 1, and so on, and the client comes last. A lost shard stays lost. */
final class MemoryView implements View, ShardMap {
    static final String NODE_NAME = "node";

    private final int shards;
    private final List<Member> members;
    private final long epoch;
    private final long fenceEpoch;
    private final long stableEpoch;

    private record FixedMember(long incarnation, String name, String machine, boolean isNode, Address address)
            implements Member {}

    private MemoryView(int shards, List<Member> members, long epoch, long fenceEpoch, long stableEpoch) {
        this.shards = shards;
        this.members = members;
        this.epoch = epoch;
        this.fenceEpoch = fenceEpoch;
        this.stableEpoch = stableEpoch;
    }

    static MemoryView of(int nodes) {
        List<Member> members = LongStream.rangeClosed(1, nodes + 1L)
                .mapToObj(number -> newMember(number, number <= nodes))
                .toList();
        return new MemoryView(nodes, members, members.size(), 0, 0);
    }

    private static Member newMember(long number, boolean isNode) {
        return new FixedMember(
                number, isNode ? NODE_NAME : "client", "memory", isNode, new Address("memory", (int) number));
    }

    MemoryView without(long evicted) {
        List<Member> left = members.stream()
                .filter(member -> member.incarnation() != evicted)
                .toList();
        return new MemoryView(shards, left, epoch + 1, epoch + 1, stableEpoch);
    }

    MemoryView afterBarrier() {
        return new MemoryView(shards, members, epoch + 1, fenceEpoch, fenceEpoch);
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public long fenceEpoch() {
        return fenceEpoch;
    }

    @Override
    public long stableEpoch() {
        return stableEpoch;
    }

    @Override
    public Collection<Member> members() {
        return members;
    }

    @Override
    public @Nullable Member member(long incarnation) {
        for (Member member : members) {
            if (member.incarnation() == incarnation) {
                return member;
            }
        }
        return null;
    }

    @Override
    public String describeGone(long incarnation) {
        return "incarnation " + incarnation;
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
        return shards;
    }

    @Override
    public long primary(int shard) {
        return member(shard + 1L) == null ? 0 : shard + 1L;
    }

    @Override
    public int term(int shard) {
        return MemoryShard.TERM;
    }

    @Override
    public int generation(int shard) {
        return primary(shard) == 0 ? 1 : 0;
    }
}
