package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The whole shard map as of one epoch. Immutable; successive layouts share the lines that did not change. */
public final class Layout implements ShardMap {
    public static final Layout EMPTY = new Layout(new Node[0], new Entry[0]);

    private static final int VERSION = 5;

    private final Node[] nodes;
    private final Entry[] entries;
    private final int closed;
    private final Domain widest;

    Layout(Node[] nodes, Entry[] entries) {
        this(nodes, entries, (int) Arrays.stream(entries).filter(Entry::closed).count());
    }

    private Layout(Node[] nodes, Entry[] entries, int closed) {
        this.nodes = nodes;
        this.entries = entries;
        this.closed = closed;
        widest = Zones.widest(Arrays.asList(nodes), entries);
    }

    /** How many shards a node keeps a copy of, and how many of those it leads. */
    public record Load(int copies, int primaries) {}

    @Override
    public int count() {
        return entries.length;
    }

    /** Includes every shard of which the two maps may say different things. In a large cluster those are few. */
    @SuppressWarnings("ReferenceEquality") // an entry that did not change is shared
    public static IntList changedBetween(ShardMap before, ShardMap now) {
        if (!(before instanceof Layout earlier && now instanceof Layout later)
                || !later.sharesNodesWith(earlier)
                || earlier.count() != later.count()) {
            return IntImmutableList.toList(IntStream.range(0, now.count()));
        }
        IntList changed = new IntArrayList();
        for (int shard = 0; later.entries != earlier.entries && shard < later.entries.length; shard++) {
            if (later.entries[shard] != earlier.entries[shard]) {
                changed.add(shard);
            }
        }
        return changed;
    }

    /** True only if no node has changed between the two. */
    public boolean sharesNodesWith(Layout other) {
        return nodes == other.nodes;
    }

    @Override
    public long primary(int shard) {
        return incarnation(entries[shard].primary());
    }

    @Override
    public int term(int shard) {
        return entries[shard].term();
    }

    @Override
    public int generation(int shard) {
        return entries[shard].generation();
    }

    @Override
    public boolean doubted(int shard) {
        return entries[shard].doubted();
    }

    @Override
    public boolean isClosed(int shard) {
        return entries[shard].closed();
    }

    public boolean isAnyClosed() {
        return closed > 0;
    }

    /** The shards whose entries pass the test, ascending. */
    public IntList shards(Predicate<Entry> which) {
        return IntImmutableList.toList(IntStream.range(0, entries.length).filter(shard -> which.test(entries[shard])));
    }

    /** The shards of which one of those nodes has a copy, or is being given one. */
    public BitSet shardsOf(Predicate<Node> which) {
        boolean[] isMeant = new boolean[nodes.length];
        Arrays.stream(nodes).filter(which).forEach(node -> isMeant[node.id()] = true);
        BitSet shards = new BitSet();
        for (int shard = 0; shard < entries.length; shard++) {
            shards.set(shard, entries[shard].keepers().anyMatch(node -> isMeant[node]));
        }
        return shards;
    }

    @Override
    public boolean isRecovering(int shard) {
        Entry entry = entries[shard];
        return entry.closed() || (!entry.serving() && entry.outgoingPrimary() == Node.NONE);
    }

    @Override
    public boolean lacksQuorum(int shard) {
        IntList voters = entries[shard].voters();
        return sound(voters) < Entry.quorum(voters.size())
                || (savesAcrossZones(voters) && count(Domain.ZONE, voters, Node::sound) < 2);
    }

    @Override
    public long witnessed(int shard) {
        return entries[shard].reached();
    }

    @Override
    public int salvagedBefore(int shard) {
        return entries[shard].salvagedBefore();
    }

    @Override
    public boolean wasSalvaged(int shard) {
        return entries[shard].salvagedBefore() > 0;
    }

    @Override
    public boolean isDraining(long incarnation) {
        return Arrays.stream(nodes).anyMatch(node -> node.incarnation() == incarnation && node.leaving());
    }

    @Override
    public LongSet laggingNodes() {
        LongSet lagging = new LongOpenHashSet(0);
        for (Node node : nodes) {
            if (node.speed() != Speed.USUAL && node.live()) {
                lagging.add(node.incarnation());
            }
        }
        return lagging;
    }

    @Override
    public boolean hasLaggingVoter(int shard) {
        return entries[shard].voters().intStream().anyMatch(id -> nodes[id].speed() != Speed.USUAL && nodes[id].live());
    }

    @Override
    public int failedDisks() {
        return (int) Arrays.stream(nodes)
                .filter(node -> node.is(Node.Condition.DISK_FAILED))
                .count();
    }

    /** How many of those nodes can store a write. */
    public int sound(IntList ids) {
        int sound = 0;
        for (int i = 0; i < ids.size(); i++) {
            sound += nodes[ids.getInt(i)].sound() ? 1 : 0;
        }
        return sound;
    }

    /** In how many domains of that kind some of those nodes are. */
    public long count(Domain domain, IntList ids, Predicate<Node> which) {
        // A status asks this of every shard, so it makes no set.
        int count = 0;
        for (int i = 0; i < ids.size(); i++) {
            Node node = nodes[ids.getInt(i)];
            boolean isNew = which.test(node) && !domain.of(node).isEmpty();
            for (int earlier = 0; isNew && earlier < i; earlier++) {
                Node other = nodes[ids.getInt(earlier)];
                isNew = !which.test(other) || !domain.isShared(node, other);
            }
            count += isNew ? 1 : 0;
        }
        return count;
    }

    /** What the two disks of a save by those voters must differ in. A save makes do with one machine, but not with one zone. */
    public Domain savesAcross(IntList voters) {
        if (savesAcrossZones(voters)) {
            return Domain.ZONE;
        }
        return count(Domain.MACHINE, voters, Node::sound) > 1 ? Domain.MACHINE : Domain.NODE;
    }

    private boolean savesAcrossZones(IntList voters) {
        return isZoned() && count(Domain.ZONE, voters, _ -> true) > 1;
    }

    /** See {@link Zones}. */
    public boolean isZoned() {
        return widest == Domain.ZONE;
    }

    /** What copies are kept apart by. */
    Domain widest() {
        return widest;
    }

    /** Not a copy. */
    Entry[] entries() {
        return entries;
    }

    public Node node(int id) {
        return nodes[id];
    }

    public Entry entry(int shard) {
        return entries[shard];
    }

    /** Every node that ever joined, by id. */
    public List<Node> nodes() {
        return Collections.unmodifiableList(Arrays.asList(nodes));
    }

    /** 0 for a node that is not a member, and for {@link Node#NONE}. */
    public long incarnation(int node) {
        return node == Node.NONE ? 0 : nodes[node].incarnation();
    }

    /** By node id. */
    public List<Load> loads() {
        int[] copies = new int[nodes.length];
        int[] primaries = new int[nodes.length];
        for (Entry entry : entries) {
            entry.voters().forEach((int node) -> copies[node]++);
            if (entry.primary() != Node.NONE) {
                primaries[entry.primary()]++;
            }
        }
        return Arrays.stream(nodes)
                .map(node -> new Load(copies[node.id()], primaries[node.id()]))
                .toList();
    }

    /** The latest {@link Entry#servedAt}, or 0. */
    long lastServedAt() {
        return Arrays.stream(entries).mapToLong(Entry::servedAt).max().orElse(0);
    }

    /** Writes what changed after that epoch; with 0, everything. */
    public void writeSince(long epoch, Out out) {
        out.u8(VERSION).varint(nodes.length).varint(entries.length);
        writeChanged(nodes, Node::revision, Node::write, epoch, out);
        writeChanged(entries, Entry::changed, Entry::write, epoch, out);
    }

    /** Reads what {@link #writeSince} wrote for this layout's epoch or an earlier one. */
    public Layout updated(In in) {
        int version = in.u8();
        if (version < 1 || version > VERSION) {
            throw new IllegalArgumentException(
                    "the shard map has format " + version + ", but this Weft reads 1 to " + VERSION);
        }
        int nodeCount = in.count();
        int shards = in.count();
        Entry[] known = entries.length == shards
                ? entries
                : Collections.nCopies(shards, Entry.UNPLACED).toArray(Entry[]::new);
        Node[] newNodes = readChanged(nodes, nodeCount, id -> Node.read(id, in, version), in);
        IntList changed = new IntArrayList();
        IntFunction<Entry> reader = shard -> {
            changed.add(shard);
            return Entry.read(in, version);
        };
        Entry[] newEntries = readChanged(known, shards, reader, in);
        int nowClosed = entries.length == shards ? closed : shards;
        for (int shard : changed) {
            nowClosed += (newEntries[shard].closed() ? 1 : 0) - (known[shard].closed() ? 1 : 0);
        }
        return new Layout(newNodes, newEntries, nowClosed);
    }

    private static <T> void writeChanged(
            T[] lines, ToLongFunction<T> revision, BiConsumer<T, Out> writer, long epoch, Out out) {
        for (int i = 0; i < lines.length; i++) {
            if (revision.applyAsLong(lines[i]) > epoch) {
                writer.accept(lines[i], out.varint(i + 1L));
            }
        }
        out.varint(0);
    }

    private static <T> T[] readChanged(T[] before, int length, IntFunction<T> reader, In in) {
        int next = in.count();
        T[] lines = next == 0 ? before : Arrays.copyOf(before, length);
        for (; next != 0; next = in.count()) {
            lines[next - 1] = reader.apply(next - 1);
        }
        return lines;
    }
}
