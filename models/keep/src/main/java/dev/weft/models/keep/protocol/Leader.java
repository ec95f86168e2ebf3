package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.data.Pair;
import dev.weft.models.keep.data.View;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A log's primary for one term, as the product's {@code replication.Leader}. To it, guests are entries like any other. */
final class Leader {
    private static final long NOT_YET = Long.MAX_VALUE;

    private record Waiter(long stamp, Consumer<Boolean> saved) {}

    final Member member;
    final int shard;
    final int term;
    final Service service;

    private final World world;
    private final Replica replica;
    private final Feed own;
    private final Map<Integer, Feed> feeds = new TreeMap<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private boolean adopted;
    private long saved;

    /** What all of the target must have. Once it is set, a save needs the target's quorum too. */
    private long moveFloor = NOT_YET;

    Leader(Member member, int shard) {
        this.member = member;
        this.shard = shard;
        world = member.world;
        term = member.view.entry(shard).term;
        replica = member.replicas.get(shard);
        service = new Service(this);
        own = new Feed(this, member.id);
        feeds.put(member.id, own);
    }

    Entry entry() {
        return member.view.entry(shard);
    }

    Log log() {
        return replica.log;
    }

    long saved() {
        return saved;
    }

    void append(Log longer) {
        replica.log = longer;
    }

    /** Gives true once all entries so far are saved, or false if the term ends first. */
    void whenSaved(Consumer<Boolean> then) {
        waiters.add(new Waiter(log().stamp(), then));
    }

    void viewChanged(View before) {
        Entry entry = entry();
        boolean revised = entry.revision != before.entry(shard).revision;
        moveFloor = revised ? NOT_YET : moveFloor;
        feeds.keySet()
                .removeIf(node -> before.members()[node] != member.view.members()[node]
                        || (revised && !entry.voters.contains(node)));
        for (int node = 0; node < world.nodes; node++) {
            if (entry.involves(node) && member.view.isLive(node) && !feeds.containsKey(node)) {
                Feed feed = new Feed(this, node);
                if (world.has(Flaw.COPIES_WITHOUT_GUESTS) && !entry.voters.contains(node)) {
                    feed.leftOut = log().guests();
                }
                feeds.put(node, feed);
            }
        }
    }

    /** A giver sends its note after its last record. */
    void resign(Entry next) {
        Service.Note note = service.end();
        Log last = log();
        if (next.giver == member.id && next.term == term + 1) {
            member.send(next.primary, peer -> {
                Leader successor = peer.leader(shard);
                if (successor != null && successor.term == next.term) {
                    successor.adopt(last, note);
                    world.count(note.wasOpen() ? "hand-overs" : "hand-overs before opening");
                }
            });
        }
        waiters.forEach(waiter -> waiter.saved.accept(false));
        waiters.clear();
    }

    void flush() {
        Feed feed = world.pick(List.copyOf(feeds.values()));
        if (!adopted) {
            if (entry().giver == Entry.NONE) {
                probe(feed);
            }
        } else if (feed != own && feed.stored < log().stamp() && !(service.isOpen() && world.putsOffFlush(shard))) {
            Log sent = feed.leftOut.isEmpty() ? log() : log().lacking(feed.leftOut);
            member.send(feed.node, peer -> peer.replicas.get(shard).take(feed, sent));
        }
    }

    private void probe(Feed feed) {
        member.send(feed.node, peer -> {
            Log position = peer.replicas.get(shard).log;
            boolean intact = peer.replicas.get(shard).intact || world.has(Flaw.TRUSTS_RESTARTED_COPIES);
            peer.reply(member, () -> {
                feed.position = position;
                feed.intact = intact;
                if (!adopted && member.leader(shard) == this) {
                    poll(entry());
                }
            });
        });
    }

    /** Every saved entry is on one of any {@code voters - 1} intact copies, and on one of all the copies. */
    private void poll(Entry entry) {
        List<Feed> heard = feeds.values().stream()
                .filter(feed -> feed.position != null && entry.voters.contains(feed.node))
                .toList();
        long intact = heard.stream().filter(feed -> feed.intact).count();
        if (heard.size() < entry.voters.size() && (entry.doubted || intact < entry.voters.size() - 1)) {
            return;
        }
        Feed best = Collections.max(heard, Comparator.comparingLong(Feed::positionStamp));
        if (best.positionStamp() < Pair.of(entry.settled, 0)) {
            return; // A known loss waits for an operator.
        }
        List<Integer> empty = heard.stream()
                .filter(feed -> feed.positionStamp() == 0)
                .map(feed -> feed.node)
                .toList();
        boolean emptyQuorum = empty.size() > 1 && (world.zonesOf(empty) > 1 || !needsTwoZones(entry.voters));
        if (emptyQuorum && entry.settled >= Math.max(1, entry.salvagedBefore)) {
            world.controllers.quorumEmpty(shard, entry);
        } else if (best.positionStamp() > log().stamp() && world.chance(.2)) {
            world.controllers.betterCopy(shard, entry, best.node);
        } else {
            adopt(Objects.requireNonNull(best.position), null);
        }
    }

    private void adopt(Log best, Service.@Nullable Note note) {
        adopted = true;
        replica.take(own, best.start(term));
        whenSaved(started -> {
            if (started) {
                service.read(note);
            }
        });
    }

    void acknowledged(Feed feed, long stamp) {
        feed.stored = Math.max(feed.stored, stamp);
        if (member.leader(shard) == this) {
            advance(entry());
        }
    }

    private void advance(Entry entry) {
        long reached = onQuorum(entry.voters);
        if (moveFloor != NOT_YET && !world.has(Flaw.MOVES_UNDER_ONE_QUORUM)) {
            reached = Math.min(reached, onQuorum(entry.target));
        }
        if (world.has(Flaw.SAVES_ON_ONE_DISK) && service.isOpen()) {
            reached = own.stored;
        }
        saved = Math.max(saved, reached);
        while (!waiters.isEmpty() && waiters.getFirst().stamp <= saved) {
            waiters.removeFirst().saved.accept(true);
        }
    }

    private long onQuorum(List<Integer> nodes) {
        boolean apart = needsTwoZones(nodes);
        long best = 0;
        for (int one : nodes) {
            for (int other : nodes) {
                if (one < other && (!apart || world.zone(one) != world.zone(other))) {
                    best = Math.max(best, Math.min(stored(one), stored(other)));
                }
            }
        }
        return best;
    }

    /** Rule 10: a zone counts whether it is up or not. */
    private boolean needsTwoZones(List<Integer> nodes) {
        return !(world.makesDo || world.has(Flaw.SAVES_IN_ONE_ZONE))
                || world.zonesOf(nodes.stream().filter(member.view::isLive).toList()) > 1;
    }

    private long stored(int node) {
        Feed feed = feeds.get(node);
        return feed == null ? 0 : feed.stored;
    }

    /** Tells the controllers of its progress, and goes on with opening. */
    void step() {
        Entry entry = entry();
        advance(entry);
        if (saved > 0 && !entry.isSettled()) {
            world.controllers.started(shard, entry);
        } else if (!entry.target.isEmpty() && entry.target.stream().allMatch(node -> stored(node) > 0)) {
            moveFloor = Math.min(moveFloor, log().stamp());
            if (entry.target.stream().allMatch(node -> stored(node) >= moveFloor)) {
                world.controllers.moveReady(shard, entry);
            }
        }
        service.openIfCleared();
    }
}
