package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.data.LogRecord;
import dev.weft.models.keep.data.Pair;
import dev.weft.models.keep.data.Transaction;
import dev.weft.models.keep.data.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Knows what each write truly followed, and throws a {@link Violation} when a promise is broken. The protocol never asks it anything. */
public final class Judge {
    /** The shards whose own logs were salvaged. */
    final BitSet salvaged = new BitSet();

    /** The shards that the controllers say may have lost their last writes with another log (rule 11). */
    final BitSet named = new BitSet();

    /** Whether some disk has gone back, or been given up, and its copies are not yet rebuilt. */
    public boolean diskDamaged;

    private final World world;
    private final boolean withinAssumptions;
    private final List<Write> writes = new ArrayList<>();
    private final BitSet shown = new BitSet();
    private final BitSet kept = new BitSet();
    private final BitSet lost = new BitSet();
    private final BitSet savedAtHome = new BitSet();

    /** The records that their writers have had. A borrower repeats any other, so its loss is no loss of the write. */
    private final List<LogRecord> issued = new ArrayList<>();

    Judge(World world, boolean withinAssumptions) {
        this.world = world;
        this.withinAssumptions = withinAssumptions;
    }

    private void promise(boolean holds, String otherwise) {
        require(holds || !withinAssumptions, otherwise);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Violation(otherwise);
        }
    }

    void saw(Member member, BitSet past, @Nullable Write seen) {
        if (seen != null) {
            past.or(seen.past());
        }
        promise(member.isEvicted() || !past.intersects(lost), "a live thread follows a lost write");
    }

    Write wrote(Head.Visit visit, Write.Kind kind, BitSet past) {
        past.set(writes.size());
        writes.add(new Write(writes.size(), visit.key(), kind, visit.transaction(), (BitSet) past.clone()));
        world.count("writes");
        return writes.getLast();
    }

    void issued(LogRecord record) {
        issued.add(record);
    }

    void savedAtHome(LogRecord record) {
        record.writes().forEach(write -> savedAtHome.set(write.id()));
    }

    /** A log has saved these guests. */
    void kept(List<LogRecord> set) {
        BitSet news = new BitSet();
        set.forEach(record -> news.or(record.value().past()));
        news.andNot(kept);
        requireInTwoZones(news, "a log saved a guest without its past");
        kept.or(news);
    }

    private void requireInTwoZones(BitSet some, String otherwise) {
        if (withinAssumptions && !diskDamaged && !some.isEmpty()) {
            require(without(some, storedInTwoZones()).isEmpty(), otherwise);
        }
    }

    void shown(BitSet past) {
        promise(!past.intersects(lost), "a lost write was shown");
        requireInTwoZones(without(past, shown), "a write was shown before it was in two zones");
        shown.or(past);
        world.count("exposures");
    }

    private BitSet storedInTwoZones() {
        BitSet once = new BitSet();
        BitSet twice = new BitSet();
        for (int zone = 0; zone < world.zones; zone++) {
            BitSet here = new BitSet();
            for (int node : world.nodesIn(zone)) {
                for (Log log : world.disks[node]) {
                    here.or(log.history());
                    log.guests().forEach(guest -> guest.writes().forEach(write -> here.set(write.id())));
                }
            }
            twice.or(without(here, without(here, once)));
            once.or(here);
        }
        return twice;
    }

    /** Not even beyond the assumptions may a delta corrupt a value. */
    void replaying(Log log, Collection<LogRecord> guests, int skipped) {
        promise(skipped == 0, "a record lacked the one before it");
        Log reached = log;
        for (LogRecord guest : guests) {
            require(reached.value(guest.key()) == guest.base(), "a delta met the wrong base");
            promise(!lost.get(guest.value().id()), "a lost write came back");
            reached = reached.apply(guest);
            world.count("records replayed");
        }
    }

    void holds(Member member, Collection<LogRecord> records) {
        promise(
                member.isEvicted()
                        || records.stream()
                                .noneMatch(record -> lost.get(record.value().id())),
                "a node holds a lost record");
    }

    void opened(Leader leader) {
        for (LogRecord record : issued) {
            if (record.home() == leader.shard
                    && Pair.first(record.stamp()) < leader.term
                    && !leader.log().history().get(record.value().id())) {
                lost.set(record.value().id());
            }
        }
        promise(!lost.intersects(shown), "a shown write was lost");
        for (int node = 0; node < world.nodes; node++) {
            Member member = world.running(node);
            if (member != null) {
                holds(member, member.pool.remembered());
            }
        }
        world.count("openings");
    }

    /** What was shown stays in two zones. And a backup's cut, which is any moment with all shards open, lacks no write's past. */
    public void audit() {
        requireInTwoZones(shown, "a shown write is no longer in two zones");
        if (world.allServed()) {
            requireClosed(applied());
            world.count("backup cuts");
        }
    }

    /** Every shard is served, and the cluster is at rest. */
    public void finish() {
        BitSet alive = applied();
        requireClosed(alive);
        writes.stream()
                .filter(write -> alive.get(write.id()) && write.transaction() != null)
                .collect(Collectors.groupingBy(
                        write -> Objects.requireNonNull(write.transaction()),
                        LinkedHashMap::new,
                        Collectors.mapping(Write::kind, Collectors.toList())))
                .forEach(this::requireAtomic);
    }

    private void requireClosed(BitSet alive) {
        promise(without(shown, alive).isEmpty(), "a shown write was lost");
        alive.stream().mapToObj(writes::get).forEach(write -> {
            promise(without(write.past(), alive).isEmpty(), "a write outlived one that it followed");
            Write newest = served(write.key().shard()).value(write.key());
            promise(newest != null && newest.past().get(write.id()), "a write was overwritten unseen");
        });
    }

    private void requireAtomic(Transaction transaction, List<Write.Kind> kinds) {
        boolean committed = kinds.contains(Write.Kind.COMMIT);
        int objects = transaction.objects().size();
        promise(!kinds.contains(committed ? Write.Kind.DROP : Write.Kind.APPLY), "a transaction took effect in part");
        if (committed) {
            promise(Collections.frequency(kinds, Write.Kind.INTENT) == objects, "a commit lacks an intent");
            promise(
                    !kinds.contains(Write.Kind.FORGET) || Collections.frequency(kinds, Write.Kind.APPLY) == objects,
                    "an intent outlived its commit");
        }
        world.count(committed ? "commits" : "transactions without a commit");
    }

    /**
     * What holds beyond the assumptions, for each <em>sound</em> shard: one that had at most one copy on the damaged disks.
     *
     * @param mustBeNamed whether the damage can be seen, so that the controllers must name every shard that lost a write
     * @return whether a sound shard has lost a write that was shown
     */
    public boolean finishAfterLoss(BitSet unsound, boolean mustBeNamed) {
        BitSet gone = new BitSet();
        writes.stream().filter(write -> !unsound.get(write.key().shard())).forEach(write -> gone.set(write.id()));
        gone.andNot(applied());
        require(!gone.intersects(savedAtHome), "a sound shard lost a write that it had saved itself");
        gone.and(shown);
        require(
                !mustBeNamed
                        || gone.stream()
                                .map(id -> writes.get(id).key().shard())
                                .allMatch(shard -> named.get(shard) || salvaged.get(shard)),
                "a shard lost a shown write, and was not named");
        return !gone.isEmpty();
    }

    private Log served(int shard) {
        return Objects.requireNonNull(world.server(shard)).log();
    }

    private BitSet applied() {
        BitSet alive = new BitSet();
        world.allShards().forEach(shard -> alive.or(served(shard).history()));
        return alive;
    }

    private static BitSet without(BitSet some, BitSet others) {
        BitSet rest = (BitSet) some.clone();
        rest.andNot(others);
        return rest;
    }
}
