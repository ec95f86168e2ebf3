package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * One round of planning. It gives every shard a primary, and then starts the most urgent kind of move that is left:
 * repairs and drains, then evening out copies, then evening out primaries. Each report of a finished move brings another
 * round, so limits on the moves under way set the pace.
 */
final class Planner {
    static final int COPIES = 3;

    /** How many copies a node may be sending or receiving at once. */
    private static final int TRANSFERS = 4;

    /** Of equally light nodes, this many are searched for one that is already the primary's partner. */
    private static final int PARTNER_SEARCH = 64;

    private final List<Node> nodes;
    private final Entry[] entries;
    private final Editor editor;
    private final Tally tally;
    private final int wanted;
    private final int[] transfers;

    /** Open nodes, fewest copies first. */
    private final TreeSet<Integer> lightest;

    private final long machines;

    /** Takes the planner's decisions. */
    interface Editor {
        void set(int shard, Entry entry);
    }

    Planner(List<Node> nodes, Entry[] entries, Editor editor) {
        this.nodes = nodes;
        this.entries = entries;
        this.editor = editor;
        tally = new Tally(nodes.size(), entries);
        wanted = copiesWanted(nodes);
        transfers = new int[nodes.size()];
        Arrays.stream(entries).forEach(this::countTransfer);
        lightest = new TreeSet<>(Comparator.<Integer>comparingInt(tally::copies).thenComparingInt(id -> id));
        nodes.stream().filter(Node::open).forEach(node -> lightest.add(node.id()));
        machines =
                nodes.stream().filter(Node::open).map(Node::machine).distinct().count();
    }

    /** An absent node counts, as it is expected back. Draining never leaves a shard with one copy. */
    private static int copiesWanted(List<Node> nodes) {
        long staying = nodes.stream().filter(node -> !node.draining()).count();
        return Math.clamp(staying, Entry.quorum(nodes.size()), COPIES);
    }

    void plan() {
        for (int shard = 0; shard < entries.length; shard++) {
            if (entries[shard].primary() == Node.NONE) {
                elect(shard);
            }
        }
        for (int shard = 0; shard < entries.length; shard++) {
            if (entries[shard].primary() != Node.NONE && entries[shard].still()) {
                repair(shard);
            }
        }
        boolean steady = Arrays.stream(entries).allMatch(entry -> entry.whole() && entry.primary() != Node.NONE);
        if (!steady || lightest.isEmpty()) {
            return;
        }
        // Taking from the heaviest first spares a second move to make up for the first.
        int mean = lightest.stream().mapToInt(tally::copies).sum() / lightest.size();
        for (int atLeast : new int[] {mean + 2, mean + 1, 0}) {
            if (evenCopies(atLeast)) {
                return;
            }
        }
        if (Arrays.stream(entries).allMatch(entry -> entry.target().isEmpty())) {
            new PrimaryBalancer(nodes, entries, tally, this::set).balance();
        }
    }

    int salvage() {
        int salvaged = 0;
        for (int shard = 0; shard < entries.length; shard++) {
            Entry entry = entries[shard];
            if (entry.serving() || entry.giver() != Node.NONE) {
                continue;
            }
            IntList voters = live(entry.voters());
            while (voters.size() < Entry.quorum(wanted)) {
                int added = newcomer(voters, 0, Integer.MAX_VALUE, voters);
                if (added == Node.NONE) {
                    break;
                }
                voters = with(voters, added);
            }
            if (!voters.isEmpty()) {
                set(shard, entry.salvaged(voters));
                salvaged++;
            }
        }
        return salvaged;
    }

    private void elect(int shard) {
        Entry entry = entries[shard];
        IntList live = live(entry.voters());
        // One of three can never recover alone. Waiting also keeps the first node back from leading everything.
        if (!live.isEmpty()
                && live.size()
                        > entry.voters().size() - Entry.quorum(entry.voters().size())) {
            set(shard, entry.ledBy(fewestPrimaries(live)));
        }
    }

    private void repair(int shard) {
        Entry entry = entries[shard];
        IntList voters = entry.voters();
        IntList live = live(voters);
        if (live.size() < Entry.quorum(voters.size())) {
            add(shard, live, 0, Integer.MAX_VALUE);
        } else if (!entry.serving()) {
            return;
        } else if (live.size() < voters.size()) {
            // Dropping the dead voter needs no copying, and then recovery never has to wait for it.
            set(shard, entry.withTarget(live));
        } else if (voters.size() < wanted) {
            add(shard, voters, 0, Integer.MAX_VALUE);
        } else {
            relieve(shard);
        }
    }

    /** Takes the shard off a draining node, or a copy off a machine that has two. */
    private void relieve(int shard) {
        Entry entry = entries[shard];
        IntList voters = entry.voters();
        if (nodes.get(entry.primary()).draining()) {
            int heir = fewestPrimaries(voters);
            if (nodes.get(heir).open()) {
                set(shard, entry.withSuccessor(heir));
                return;
            }
        }
        int spread = spread(voters);
        for (int voter : voters) {
            boolean draining = nodes.get(voter).draining();
            if (voter == entry.primary() || !(draining || spread < Math.min(machines, voters.size()))) {
                continue;
            }
            IntList rest = without(voters, voter);
            if (draining && voters.size() > wanted) {
                set(shard, entry.withTarget(rest));
                return;
            }
            if ((draining || spread(rest) == spread)
                    && add(shard, rest, draining ? 0 : spread + 1, Integer.MAX_VALUE)) {
                return;
            }
        }
    }

    /** Returns whether any node with at least that many copies has one to give. */
    private boolean evenCopies(int atLeast) {
        boolean found = false;
        for (int shard = 0; shard < entries.length; shard++) {
            Entry entry = entries[shard];
            if (!entry.serving() || !entry.still()) {
                continue;
            }
            for (int voter : entry.voters()) {
                int load = tally.copies(voter);
                if (voter != entry.primary()
                        && load >= atLeast
                        && load - 2 >= tally.copies(lightest.first())
                        && add(shard, without(entry.voters(), voter), spread(entry.voters()), load - 2)) {
                    found = true;
                    break;
                }
            }
        }
        return found;
    }

    /** Returns whether there is a node to add to those kept. The move starts only if both its ends have room. */
    private boolean add(int shard, IntList kept, int minSpread, int maxLoad) {
        Entry entry = entries[shard];
        int added = newcomer(kept, minSpread, maxLoad, entry.voters());
        if (added == Node.NONE) {
            return false;
        }
        if (!entry.serving() || (transfers[added] < TRANSFERS && transfers[entry.primary()] < TRANSFERS)) {
            set(shard, entry.withTarget(with(kept, added)));
            countTransfer(entries[shard]);
        }
        return true;
    }

    /** The lightest open node that spreads the copies best, for choice one with room that is already a partner. */
    private int newcomer(IntList kept, int minSpread, int maxLoad, IntList barred) {
        int best = Node.NONE;
        int bestRank = -1;
        int searched = 0;
        boolean needsNewMachine = minSpread > spread(kept) || machines > spread(kept);
        for (int node : lightest) {
            int load = tally.copies(node);
            if (load > maxLoad || (best != Node.NONE && (load > tally.copies(best) || ++searched > PARTNER_SEARCH))) {
                break;
            }
            if (barred.contains(node) || (needsNewMachine && onMachineOf(kept, node))) {
                continue;
            }
            int rank = (transfers[node] < TRANSFERS ? 2 : 0) + (tally.partners(kept, node) ? 1 : 0);
            if (rank > bestRank) {
                best = node;
                bestRank = rank;
            }
        }
        return best;
    }

    private int fewestPrimaries(IntList candidates) {
        return Collections.min(
                candidates,
                Comparator.<Integer, Boolean>comparing(id -> !nodes.get(id).open())
                        .thenComparingInt(tally::primaries));
    }

    /** A move that waits for its shard to recover takes no room. */
    private void countTransfer(Entry entry) {
        for (int node : entry.target()) {
            if (entry.serving() && !entry.voters().contains(node)) {
                transfers[node]++;
                transfers[entry.primary()]++;
            }
        }
    }

    private void set(int shard, Entry next) {
        Entry before = entries[shard];
        IntList affected = new IntArrayList(Tally.eventualVoters(before));
        affected.addAll(Tally.eventualVoters(next));
        affected.forEach((int node) -> lightest.remove(node));
        tally.replace(shard, before, next);
        affected.intStream().filter(node -> nodes.get(node).open()).forEach(lightest::add);
        editor.set(shard, next);
    }

    private boolean onMachineOf(IntList others, int node) {
        for (int i = 0; i < others.size(); i++) {
            if (nodes.get(others.getInt(i)).machine().equals(nodes.get(node).machine())) {
                return true;
            }
        }
        return false;
    }

    /** How many machines the nodes are on. */
    private int spread(IntList ids) {
        int spread = 0;
        for (int i = 0; i < ids.size(); i++) {
            spread += onMachineOf(ids.subList(0, i), ids.getInt(i)) ? 0 : 1;
        }
        return spread;
    }

    private IntList live(IntList ids) {
        return IntImmutableList.toList(
                ids.intStream().filter(id -> nodes.get(id).live()));
    }

    private static IntList without(IntList ids, int removed) {
        return IntImmutableList.toList(ids.intStream().filter(id -> id != removed));
    }

    private static IntList with(IntList ids, int added) {
        IntList more = new IntArrayList(ids);
        more.add(added);
        return new IntImmutableList(more);
    }
}
