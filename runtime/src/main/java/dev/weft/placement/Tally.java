package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** What each node will have once the moves under way are done. */
final class Tally {
    private final Entry[] entries;
    private final IntList[] shards;
    private final int[] primaries;

    Tally(int nodes, Entry[] entries) {
        this.entries = entries;
        shards = new IntList[nodes];
        Arrays.setAll(shards, _ -> new IntArrayList());
        primaries = new int[nodes];
        for (int shard = 0; shard < entries.length; shard++) {
            replace(shard, Entry.UNPLACED, entries[shard]);
        }
    }

    static IntList eventualVoters(Entry entry) {
        return entry.target().isEmpty() ? entry.voters() : entry.target();
    }

    void replace(int shard, Entry before, Entry now) {
        if (!eventualVoters(before).equals(eventualVoters(now))) {
            eventualVoters(before).forEach((int node) -> shards[node].rem(shard));
            eventualVoters(now).forEach((int node) -> shards[node].add(shard));
        }
        countPrimary(before, -1);
        countPrimary(now, 1);
    }

    private void countPrimary(Entry entry, int change) {
        int node = entry.successor() == Node.NONE ? entry.primary() : entry.successor();
        if (node != Node.NONE) {
            primaries[node] += change;
        }
    }

    IntList shards(int node) {
        return shards[node];
    }

    int copies(int node) {
        return shards[node].size();
    }

    int primaries(int node) {
        return primaries[node];
    }

    /** Whether the node already shares a shard with one of the others. */
    boolean partners(IntList others, int node) {
        for (int i = 0; i < shards[node].size(); i++) {
            IntList voters = eventualVoters(entries[shards[node].getInt(i)]);
            for (int j = 0; j < others.size(); j++) {
                if (voters.contains(others.getInt(j))) {
                    return true;
                }
            }
        }
        return false;
    }
}
