package dev.weft.sim.cluster;

import dev.weft.controller.quorum.Consensus;
import dev.weft.controller.quorum.Consensus.RaftInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A whole log, by its last entry. Logs share their common prefixes.
 *
 * @param payload null for a change of voters, or a new leader's first entry
 * @param formerVoters not empty while two sets of voters must both agree
 */
@SuppressWarnings("ArrayRecordComponent")
record RaftEntry(
        @Nullable RaftEntry previous,
        Consensus.Position position,
        byte @Nullable [] payload,
        List<RaftInstance> voters,
        List<RaftInstance> formerVoters) {
    long index() {
        return position.index();
    }

    RaftEntry then(long term, byte @Nullable [] next, List<RaftInstance> newVoters, List<RaftInstance> newFormer) {
        return new RaftEntry(
                this, new Consensus.Position(position.era(), term, index() + 1), next, newVoters, newFormer);
    }

    /** The entries after that index, in order. */
    List<RaftEntry> after(long index) {
        List<RaftEntry> entries = new ArrayList<>();
        for (RaftEntry entry = this; entry != null && entry.index() > index; entry = entry.previous) {
            entries.add(entry);
        }
        return entries.reversed();
    }

    boolean quorum(Predicate<RaftInstance> agrees) {
        return majority(voters, agrees) && (formerVoters.isEmpty() || majority(formerVoters, agrees));
    }

    private static boolean majority(List<RaftInstance> instances, Predicate<RaftInstance> agrees) {
        int count = 0;
        for (RaftInstance instance : instances) {
            count += agrees.test(instance) ? 1 : 0;
        }
        return count > instances.size() / 2;
    }

    Consensus.Saved saved() {
        return new Consensus.Saved(
                position,
                new byte[0],
                after(0).stream()
                        .map(RaftEntry::payload)
                        .filter(Objects::nonNull)
                        .toList());
    }
}
