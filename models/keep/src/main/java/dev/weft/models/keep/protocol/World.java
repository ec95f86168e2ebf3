package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.data.Transaction;
import dev.weft.models.keep.data.View;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seed's cluster: its shape, its disks and its processes. Members below {@link #nodes} are nodes, and the last is a client. */
public final class World {
    public final Random random;
    public final int nodes;
    public final int shards;

    /** The units that fail together, which are machines in a cluster without zones. */
    public final int zones;

    /** Whether a save makes do with one machine while a log's live voters are all there, as it does without zones. */
    final boolean makesDo;

    /** By node and shard. */
    public final Log[][] disks;

    public final Controllers controllers;
    public final Clearing clearing;
    public final Judge judge;
    public final Map<String, Long> counts = new TreeMap<>();

    /** While it is set, nothing fails and no flush is put off. */
    public boolean calm;

    /** Whether faults are aimed at the moments when they hurt most. */
    public boolean aiming;

    /** The transactions whose own threads will not try to commit them any more. */
    final Set<Transaction> fenced = new HashSet<>();

    /** How many transactions have begun. */
    int transactions;

    final AimedFaults aimed = new AimedFaults(this);
    private final Flaw flaw;
    private final @Nullable Member[] running;
    private final double[] laziness;

    public World(long seed, Flaw flaw, boolean withinAssumptions) {
        this.flaw = flaw;
        random = new Random(new SplittableRandom(seed).nextLong());
        zones = 3 + random.nextInt(4);
        nodes = zones * (chance(zones == 3 ? .6 : .15) ? 2 : 1);
        shards = 3 + random.nextInt(nodes);
        makesDo = !withinAssumptions && chance(.5);
        laziness = random.doubles(shards).map(x -> x < .5 ? .97 : .3).toArray();
        disks = new Log[nodes + 1][shards];
        Arrays.stream(disks).forEach(disk -> Arrays.fill(disk, Log.EMPTY));
        running = new Member[nodes + 1];
        judge = new Judge(this, withinAssumptions);
        clearing = new Clearing(this);
        controllers = new Controllers(this);
    }

    boolean has(Flaw which) {
        return flaw == which;
    }

    public boolean chance(double odds) {
        return random.nextDouble() < odds;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public void count(String event) {
        counts.merge(event, 1L, Long::sum);
    }

    /** Some shards flush late, so that their records live long as guests. */
    boolean putsOffFlush(int shard) {
        return !calm && chance(laziness[shard]);
    }

    public int client() {
        return nodes;
    }

    public int zone(int node) {
        return node % zones;
    }

    long zonesOf(List<Integer> some) {
        return some.stream().map(this::zone).distinct().count();
    }

    public List<Integer> nodesIn(int zone) {
        return IntStream.range(0, nodes)
                .filter(node -> zone(node) == zone)
                .boxed()
                .toList();
    }

    public IntStream allShards() {
        return IntStream.range(0, shards);
    }

    /** The newest view. */
    public View view() {
        return controllers.views.getLast();
    }

    public @Nullable Member running(int id) {
        return id == Entry.NONE ? null : running[id];
    }

    public void start(int id) {
        controllers.join(id);
        running[id] = new Member(this, id);
    }

    /** What it had not synced is lost. */
    public void kill(int id) {
        running[id] = null;
    }

    /** The shard's primary in the newest view, if it serves. */
    @Nullable
    Leader server(int shard) {
        Entry entry = view().entry(shard);
        Member member = running(entry.primary);
        Leader leader = member == null ? null : member.leader(shard);
        return leader != null && leader.term == entry.term && leader.service.isOpen() ? leader : null;
    }

    public boolean allServed() {
        return allShards().allMatch(shard -> server(shard) != null);
    }

    /** Whether every shard is served, is not moving, and has voters in three zones, each with all that is saved. */
    public boolean fullyCopied() {
        return allShards().allMatch(shard -> {
            Leader leader = server(shard);
            Entry entry = view().entry(shard);
            return leader != null
                    && entry.isSettled()
                    && entry.target.isEmpty()
                    && zonesOf(entry.voters) == Controllers.COPIES
                    && entry.voters.stream().allMatch(node -> {
                        Member voter = running(node);
                        return voter != null
                                && voter.replicas.get(shard).intact
                                && disks[node][shard].stamp() >= leader.saved();
                    });
        });
    }

    /** Whether no thread, remembered record or guest is left. */
    public boolean atRest() {
        return Arrays.stream(running).allMatch(member -> member != null && member.isAtRest());
    }
}
