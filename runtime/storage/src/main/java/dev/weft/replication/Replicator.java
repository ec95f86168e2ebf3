package dev.weft.replication;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.placement.Entry;
import dev.weft.placement.JoinHistory;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.placement.Report;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.Spool;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's {@link Shards}. It gives each local copy the role that the view asks for, and routes items to it. */
public final class Replicator implements Shards {
    /** A hand-over is a pause for its callers, so one that hangs is ended well inside their five seconds. */
    private static final long HAND_OVER_NANOS = 3_000_000_000L;

    private static final int WANTED_COPIES = 3;

    private final Membership membership;
    private final StoredMemory memory;
    private final Site site;

    /** By shard; null where there is no copy. Empty until the first join. */
    private @Nullable Replica[] replicas = new Replica[0];

    private final List<Replica> held = new ArrayList<>();
    private final List<Giving> givings = new ArrayList<>();
    private Layout layout = Layout.EMPTY;
    private int self = Node.NONE;
    private boolean writersAwaitDisk;

    /** A hand-over from this node into that term. */
    private record Giving(int shard, int term, long deadlineNanos) {}

    /** To be made under the loop lock, before the first join. */
    public Replicator(Loop loop, Links links, Membership membership, Store store, StoredMemory memory) {
        this.membership = membership;
        this.memory = memory;
        site = new Site(loop, store, membership, new ItemBatcher(loop, links, membership, store), this::tick);

        store.budget().count("guests", store::guestBytes);
        links.handle(Links.Lane.REPLICATION, this::receive);
        links.handle(Links.Lane.BULK, this::receive);
        store.listen(this::durable);
        membership.commitsFrom(store::smallCommits);
        membership.listen(new Membership.Listener() {
            @Override
            public void joined() {
                join(membership.view());
            }

            @Override
            public void viewChanged(View before, View now) {
                if (self != Node.NONE) {
                    follow(now);
                }
            }

            @Override
            public void horizonMoved() {
                held.forEach(Replicator.this::trim);
            }

            @Override
            public void expelled(String reason) {
                leave();
            }
        });
    }

    @Override
    public boolean serves(int shard) {
        return shard < site.serving.length && site.serving[shard] != null;
    }

    @Override
    public void setMeeting(boolean now) {
        site.condition.setMeeting(now);
    }

    @Override
    public boolean isRead(int shard) {
        return shard < site.read.length && site.read[shard] != null;
    }

    @Override
    public int term(int shard) {
        return leader(shard).term;
    }

    @Override
    public void expect(Ref ref) {
        Replica replica = replicas.length == 0 ? null : replicas[ref.shard(replicas.length)];
        if (replica != null) {
            replica.copy().expect(ref);
        }
    }

    @Override
    public byte @Nullable [] read(int shard, Ref ref) {
        return serving(shard).replica.copy().read(ref);
    }

    @Override
    public @Nullable In view(int shard, Ref ref) {
        return serving(shard).replica.copy().view(ref);
    }

    @Override
    public boolean isAtHand(int shard, Ref ref) {
        return serving(shard).replica.copy().isAtHand(ref);
    }

    @Override
    public boolean fetch(int shard, Iterable<Ref> refs, Runnable then) {
        return serving(shard).replica.copy().fetch(refs, then);
    }

    @Override
    public void fetchForCall(int shard, Ref ref, Runnable then) {
        serving(shard).replica.copy().fetchForCall(ref, then);
    }

    @Override
    public int firstByte(int shard, Ref ref) {
        return serving(shard).replica.copy().firstByte(ref);
    }

    @Override
    public int length(int shard, Ref ref) {
        return serving(shard).replica.copy().length(ref);
    }

    @Override
    public long count(int shard, byte[] prefix) {
        return serving(shard).replica.copy().count(prefix);
    }

    @Override
    public byte[] write(int shard, Ref ref, byte @Nullable [] value, long after, long round) {
        Leader leader = serving(shard);
        if (value == null) {
            leader.service.deletions.note(ref);
        }
        return leader.wrote(ref, leader.replica.copy().write(ref, value, after, round));
    }

    @Override
    public byte[] edit(int shard, Ref ref, Edits edits, long round) {
        Leader leader = serving(shard);
        return leader.wrote(ref, leader.replica.copy().edit(ref, edits, round));
    }

    @Override
    public byte[] patch(int shard, Ref ref, byte[] patch, long round) {
        Leader leader = serving(shard);
        return leader.wrote(ref, leader.replica.copy().patch(ref, patch, round));
    }

    @Override
    public byte[] put(int shard, Ref ref, byte[] value, long after, long round) {
        Leader leader = serving(shard);
        return leader.wrote(ref, leader.replica.copy().put(ref, value, after, round));
    }

    @Override
    public long keep(int shard, byte[] set, int length, long highestRound) {
        return leader(shard).keep(set, length, highestRound);
    }

    @Override
    public void hurry(int shard) {
        Replica replica = shard < replicas.length ? replicas[shard] : null;
        if (replica != null && replica.leader != null) {
            replica.leader.hurry();
        }
    }

    @Override
    public void witness(int shard) {
        leader(shard).witness();
    }

    @Override
    public long written(int shard) {
        return leader(shard).written();
    }

    @Override
    public long saved(int shard) {
        return leader(shard).saved();
    }

    @Override
    public long cut(int shard, int term) {
        return leader(shard).cut(term);
    }

    @Override
    public long guestBytes() {
        return site.store.guestBytes();
    }

    @Override
    public boolean congested(int shard) {
        if (site.store.full()) {
            writersAwaitDisk = true;
            site.tickSoon();
            return true;
        }
        return leader(shard).congested() || site.crowding.holdsBack(shard);
    }

    @Override
    public List<Ref> refs(int shard, byte[] prefix) {
        return serving(shard).replica.copy().refs(prefix);
    }

    @Override
    public List<Ref> refs(int shard, byte[] prefix, int part, int parts) {
        return serving(shard).replica.copy().refs(prefix, part, parts);
    }

    @Override
    public long changed(int shard, byte[] prefix, long since, long from, int effort, List<Ref> into) {
        return serving(shard).recentKeys.changed(prefix, since, from, effort, into);
    }

    @Override
    public long version(int shard, Ref ref) {
        return serving(shard).replica.copy().version(ref);
    }

    @Override
    public long follow(int shard, String type) {
        serving(shard).recentKeys.watch(Ref.prefix(type));
        return serving(shard).service.deletions.follow(type);
    }

    @Override
    public long firstFollowed(int shard) {
        return serving(shard).service.deletions.firstFollowed();
    }

    @Override
    public long lastDeletion(int shard, String type) {
        return serving(shard).service.deletions.lastNote(type);
    }

    @Override
    public long size(int shard) {
        return serving(shard).replica.copy().size();
    }

    @Override
    public Room room() {
        return site.room;
    }

    @Override
    public long offHeapBytes() {
        return site.store.offHeapBytes();
    }

    @Override
    public Spool spool() {
        return site.store.spool();
    }

    @Override
    public Store.ColdUse coldUse() {
        return site.store.coldUse();
    }

    @Override
    public void listen(Listener listener) {
        site.listen(listener);
    }

    private Leader serving(int shard) {
        return leaderIn(site.serving, shard, "served");
    }

    private Leader leader(int shard) {
        return leaderIn(site.read, shard, "read");
    }

    private static Leader leaderIn(@Nullable Leader[] leaders, int shard, String state) {
        Leader leader = shard < leaders.length ? leaders[shard] : null;
        if (leader == null) {
            throw isNot(shard, state);
        }
        return leader;
    }

    private static IllegalStateException isNot(int shard, String state) {
        return new IllegalStateException("shard " + shard + " is not " + state + " here");
    }

    private void trim(Replica replica) {
        if (isRead(replica.shard)) {
            Trimming.run(leader(replica.shard), replica.copy().guests(), membership.horizon());
        }
        if (serves(replica.shard)) {
            serving(replica.shard).service.deletions.dropSomeExpired();
        }
    }

    private void join(View view) {
        Layout first = (Layout) view.shards();
        Node node = first.nodes().stream()
                .filter(each -> each.incarnation() == membership.self())
                .findAny()
                .orElseThrow();
        self = node.id();
        if (!memory.joined(node)) {
            held.forEach(replica -> replica.intact = false);
        }
        if (replicas.length == 0) {
            replicas = new Replica[first.count()];
            site.read = new Leader[first.count()];
            site.serving = new Leader[first.count()];
            Arrays.stream(site.store.shards()).forEach(this::hold);
        }
        follow(view);
    }

    private void leave() {
        self = Node.NONE;
        layout = Layout.EMPTY;
        forEachLeader(leader -> leader.service.stopServing());
        for (Replica replica : held) {
            replica.resign();
            replica.seal();
        }
        givings.clear();
        site.condition.mapSays(null);
        site.outbox.clear();
        site.follow(layout, self);
    }

    private void hold(int shard) {
        Replica replica = new Replica(shard, site);
        replicas[shard] = replica;
        held.add(replica);
    }

    @SuppressWarnings("ReferenceEquality") // layouts share their unchanged entries
    private void follow(View view) {
        Layout before = layout;
        layout = (Layout) view.shards();
        for (int shard = 0; shard < replicas.length; shard++) {
            Entry entry = layout.entry(shard);
            if (before.count() > 0 && entry == before.entry(shard)) {
                continue;
            }
            if (replicas[shard] == null && entry.involves(self)) {
                hold(shard);
            }
            if (replicas[shard] != null) {
                memory.note(JoinHistory.Line.of(shard, layout));
            }
        }
        memory.noted(view.epoch());
        site.outbox.forgetEvicted(view);
        site.follow(layout, self);
        // Old roles all end first, so that no listener hears of one shard while another is still wrongly served.
        for (Replica replica : held) {
            if (replica.leader != null && leadsABrokenTerm(replica)) {
                replica.leader.service.stopServing();
            }
        }
        held.forEach(this::endBrokenRoles);
        held.forEach(this::handOverIfAsked);
        held.removeIf(this::dropIfMoved);
        for (Replica replica : held) {
            if (layout.entry(replica.shard).primary() == self) {
                if (replica.leader == null) {
                    replica.leader = new Leader(site, replica, layout.entry(replica.shard));
                }
                replica.leader.update(layout, view);
            }
        }
        held.forEach(this::offerIfSpare);
        site.condition.mapSays(layout.node(self).condition());
    }

    /** Should the voters' disks turn out to be lost, this copy may be the best that is left. */
    private void offerIfSpare(Replica replica) {
        Entry entry = layout.entry(replica.shard);
        if (!entry.serving()
                && entry.outgoingPrimary() == Node.NONE
                && !entry.voters().contains(self)
                && replica.stamp() > entry.spareStamp()) {
            site.outbox.report(new Report(replica.shard, 0, Report.Kind.SPARE_COPY, Node.NONE, replica.stamp()));
        }
    }

    private boolean leadsABrokenTerm(Replica replica) {
        Entry entry = layout.entry(replica.shard);
        return replica.leader != null && replica.leader.term != entry.term() && entry.outgoingPrimary() != self;
    }

    /** Applying a view with a later term is what seals a copy against the earlier ones. */
    private void endBrokenRoles(Replica replica) {
        Entry entry = layout.entry(replica.shard);
        if (leadsABrokenTerm(replica)) {
            replica.resign();
        }
        boolean takingOver = entry.primary() == self && entry.outgoingPrimary() != Node.NONE;
        int followed = takingOver ? entry.term() - 1 : entry.term();
        if (replica.follower != null && (replica.follower.term() != followed || !entry.involves(self))) {
            replica.seal();
        }
    }

    private void handOverIfAsked(Replica replica) {
        Entry entry = layout.entry(replica.shard);
        if (entry.outgoingPrimary() == self && replica.leader != null) {
            boolean sent = replica.leader.handOver(entry.primary());
            replica.resign();
            givings.add(new Giving(replica.shard, entry.term(), site.loop.nanoTime() + (sent ? HAND_OVER_NANOS : 0)));
            site.tickSoon();
        }
    }

    /** A copy that no longer counts is kept until the shard is whole without it, in case an operator needs it. */
    private boolean dropIfMoved(Replica replica) {
        Entry entry = layout.entry(replica.shard);
        boolean moved = !entry.involves(self) && entry.serving() && entry.whole() && !layout.lacksQuorum(replica.shard);
        moved &= !mayComeBack(entry);
        if (moved) {
            replicas[replica.shard] = null;
            site.store.drop(replica.shard);
        }
        return moved;
    }

    /** A node that returns is mostly given its shards again, and need not be sent the cold values that it has kept. */
    private boolean mayComeBack(Entry entry) {
        Node node = layout.node(self);
        return Math.max(entry.voters().size(), entry.target().size()) < WANTED_COPIES
                && !node.leaving()
                && node.condition() != Node.Condition.NO_ROOM;
    }

    private void receive(long from, In message) {
        int bytes = message.remaining();
        deliver(from, message);
        site.applied(bytes);
    }

    private void deliver(long from, In message) {
        while (message.remaining() > 0) {
            byte[] items = message.array();
            int at = message.skip(Item.HEAD_BYTES);
            Item item = Item.kind(items, at);
            int shard = Item.shard(items, at);
            Replica replica = replicas[shard];
            long session = Item.session(items, at);
            long number = Item.number(items, at);
            int length = Item.bodyLength(items, at);
            int offset = message.skip(length);
            if (item == Item.ROOM) {
                site.room.reported(from, number);
            } else if (item == Item.CROWDED) {
                site.crowding.reported(from, number != 0);
            } else if (item == Item.SYNC) {
                // Records on disk have put their acknowledgements in the batch by the time that this runs.
                site.whenDurable(site.outbox.peer(from).live().sendSoon);
            } else if (item == Item.CUT) {
                site.oldVersions.learnCut(shard, number);
            } else if (replica != null) {
                deliver(replica, from, session, item, number, items, offset, length);
            }
        }
    }

    private void deliver(
            Replica replica, long from, long session, Item item, long number, byte[] body, int offset, int length) {
        if (item == Item.PROBE) {
            probed(replica, from, session, (int) number, new In(body, offset, length));
        } else if (item == Item.ASK_CUT) {
            if (isRead(replica.shard)) {
                long cut = leader(replica.shard).oldCut((int) number);
                site.outbox.peer(from).live().add(Item.CUT, replica.shard, 0, cut);
            }
        } else if (item == Item.ASK_VALUE) {
            site.mending.asked(replica, from, new Ref(Arrays.copyOfRange(body, offset, offset + length)));
        } else if (item == Item.VALUE) {
            site.mending.answered(replica, number, new In(body, offset, length));
        } else if (item.isForLeader()) {
            if (replica.leader != null) {
                replica.leader.receive(from, session, item, number, body, offset, length);
            }
        } else if (replica.follower != null && replica.follower.isSession(from, session)) {
            replica.follower.receive(item, number, body, offset, length);
        }
    }

    /** This view is as new as the sender's, so a probe that does not match it is out of date. */
    private void probed(Replica replica, long from, long session, int term, In probe) {
        Entry entry = layout.entry(replica.shard);
        if (entry.term() == term && layout.primary(replica.shard) == from && entry.involves(self)) {
            replica.seal();
            replica.follower = new Follower(site, replica, from, session, term, probe);
        }
    }

    private void durable(long position) {
        site.diskQueue.durable(position);
        if (writersAwaitDisk && !site.store.full()) {
            writersAwaitDisk = false;
            forEachLeader(leader -> leader.service.announceSaved());
        }
    }

    private void tick() {
        forEachLeader(Leader::tick);
        site.oldVersions.tick();
        givings.removeIf(giving -> {
            Entry entry = layout.entry(giving.shard);
            return entry.term() != giving.term || entry.outgoingPrimary() != self;
        });
        for (Giving giving : givings) {
            if (site.loop.nanoTime() - giving.deadlineNanos >= 0) {
                long revision = layout.entry(giving.shard).revision();
                site.outbox.report(new Report(giving.shard, revision, Report.Kind.HAND_OVER_STUCK, Node.NONE));
            }
        }
        if (!givings.isEmpty() || writersAwaitDisk) {
            site.tickSoon();
        }
    }

    private void forEachLeader(Consumer<Leader> action) {
        for (Replica replica : held) {
            if (replica.leader != null) {
                action.accept(replica.leader);
            }
        }
    }
}
