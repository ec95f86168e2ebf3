package dev.weft.link;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The links of one member: a {@link Peer} for each incarnation that it has talked with, and messages to itself. */
public final class ReliableLinks implements Links {
    private static final Lane[] LANES = Lane.values();
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Unwatched messages are watched in the end, on a link that has had no frame for one whole round of this. */
    private static final long SWEEP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int LARGEST_KEPT_BYTES = 1 << 20;

    private final Network network;
    private final Loop loop;
    private final Membership membership;
    private final @Nullable Handler[] handlers = new Handler[LANES.length];
    private final Long2ObjectOpenHashMap<Peer> peers = new Long2ObjectOpenHashMap<>();
    private final ArrayDeque<Peer> due = new ArrayDeque<>();
    private final ArrayDeque<Peer> watched = new ArrayDeque<>();
    private final Out frame = new Out();
    private final Runnable endBatch = this::endBatch;

    /** The incarnation that all of this state belongs to. */
    private long self;

    /** Each message to this member, followed by its lane. The two buffers swap, since handlers send too. */
    private Out toSelf = new Out();

    private Out toSelfSpare = new Out();
    private boolean batchEndAsked;
    private boolean ticking;
    private long lastTick;
    private boolean sweeping;
    private Patience patience;

    /** Becomes the network's acceptor and a listener of the membership. */
    public ReliableLinks(Network network, Loop loop, Membership membership) {
        this.network = network;
        this.loop = loop;
        this.membership = membership;
        try (var _ = loop.lock()) {
            patience = Patience.of(membership.view());
            network.accept(connection -> new Arrival(this, connection));
            membership.listen(new Changes());
        }
    }

    @Override
    public void send(long to, Lane lane, Writable message) {
        send(to, lane, message, true);
    }

    @Override
    public void sendUnwatched(long to, Lane lane, Writable message) {
        boolean watchedAnyway = patience == Patience.FEW_MEMBERS;
        send(to, lane, message, watchedAnyway);
        if (!watchedAnyway) {
            sweepLater();
        }
    }

    @Override
    public void sendHuge(long to, Lane lane, Writable start, Out rest) {
        Peer peer = to == self() || rest.size() <= Bytes.HUGE ? null : peerIfMember(to);
        if (peer == null) {
            Links.super.sendHuge(to, lane, start, rest);
        } else {
            peer.outbox(lane).add(membership.view().epoch(), start, rest);
            flushLater(peer);
        }
    }

    private void send(long to, Lane lane, Writable message, boolean watchedMessage) {
        if (to == self() && to != 0) {
            Wire.writeMessage(toSelf, 0, message, 0);
            toSelf.u8(lane.ordinal());
            askBatchEnd();
            return;
        }
        Peer peer = peerIfMember(to);
        if (peer != null) {
            peer.outbox(lane).add(membership.view().epoch(), message, watchedMessage);
            flushLater(peer);
        }
    }

    @Override
    public void handle(Lane lane, Handler handler) {
        handlers[lane.ordinal()] = handler;
    }

    @Override
    public long backlog(long id, Lane lane) {
        Peer peer = peers.get(id);
        return peer == null ? 0 : peer.outbox(lane).backlog();
    }

    @Override
    public void expect(long id, int change) {
        Peer peer = id == self() ? null : peerIfMember(id);
        if (peer != null) {
            peer.expect(change);
            watch(peer);
        }
    }

    @Override
    public long silenceNanos(long id) {
        Peer peer = peers.get(id);
        return peer == null ? 0 : peer.silenceNanos();
    }

    @Override
    public long overdueNanos(long id) {
        Peer peer = peers.get(id);
        return peer == null ? 0 : peer.overdueNanos();
    }

    Patience patience() {
        return patience;
    }

    Network.Connection connect(Address address, Network.Receiver receiver) {
        return network.connect(address, receiver);
    }

    /** The link that a HELLO belongs to; null if it is meant for another incarnation, or is from an evicted one. */
    @Nullable
    Peer greet(long from, long to, long epoch) {
        if (to != self() || to == 0 || from == to) {
            return null;
        }
        Peer peer = peerIfMember(from);
        if (peer == null && epoch > membership.view().epoch()) {
            // It may have joined since. Its messages are from that epoch or later, so they wait for the view that
            // tells.
            peer = addPeer(from, epoch);
        }
        return peer;
    }

    /** False if the message must wait for a newer view. */
    boolean deliver(long from, Lane lane, long epoch, In content) {
        if (epoch > membership.view().epoch()) {
            membership.catchUp(epoch);
            // Views come late just when much is failing, and an interrupt needs only that its sender can be answered.
            if (lane != Lane.URGENT || membership.view().member(from) == null) {
                return false;
            }
        }
        handler(lane).receive(from, content);
        return true;
    }

    void flushLater(Peer peer) {
        if (!peer.due) {
            peer.due = true;
            due.add(peer);
            askBatchEnd();
            watch(peer);
        }
    }

    /** Ticks the link until it has no more need. With no such link there is no timer. */
    void watch(Peer peer) {
        if (!peer.watched) {
            peer.watched = true;
            watched.add(peer);
            if (!ticking) {
                ticking = true;
                scheduleTick();
            }
        }
    }

    /** Notices a new incarnation even when another listener hears of it first, and sends. */
    private long self() {
        if (self != membership.self()) {
            dropAll();
            self = membership.self();
        }
        return self;
    }

    private @Nullable Peer peerIfMember(long id) {
        Peer peer = peers.get(id);
        if (peer != null || self == 0) {
            return peer;
        }
        View view = membership.view();
        return view.member(id) == null ? null : addPeer(id, view.epoch());
    }

    private Peer addPeer(long id, long memberAtEpoch) {
        Peer peer = new Peer(this, loop, membership, id, memberAtEpoch);
        peers.put(id, peer);
        return peer;
    }

    private Handler handler(Lane lane) {
        Handler handler = handlers[lane.ordinal()];
        if (handler == null) {
            throw new IllegalStateException("a message arrived on " + lane + ", which has no handler");
        }
        return handler;
    }

    private void askBatchEnd() {
        if (!batchEndAsked) {
            batchEndAsked = true;
            loop.atBatchEnd(endBatch);
        }
    }

    private void endBatch() {
        batchEndAsked = false;
        if (toSelf.size() > 0) {
            deliverToSelf();
        }
        for (Peer peer = due.poll(); peer != null; peer = due.poll()) {
            peer.flush(frame);
            peer.due = false;
        }
    }

    private void deliverToSelf() {
        Out messages = toSelf;
        toSelf = toSelfSpare;
        long sender = self;
        In stream = new In(messages.array(), 0, messages.size());
        while (stream.remaining() > 0 && sender == self()) {
            int size = stream.i32();
            In message = new In(stream.array(), stream.skip(size), size);
            deliver(sender, LANES[stream.u8()], message.varint(), message);
        }
        messages.truncate(0);
        toSelfSpare = messages.array().length <= LARGEST_KEPT_BYTES ? messages : new Out();
    }

    private void scheduleTick() {
        lastTick = loop.nanoTime();
        loop.schedule(TICK_NANOS, this::tick);
    }

    private void tick() {
        long step = loop.nanoTime() - lastTick;
        for (int left = watched.size(); left > 0; left--) {
            Peer peer = watched.remove();
            if (peer.tick(step)) {
                watched.add(peer);
            } else {
                peer.watched = false;
            }
        }
        ticking = !watched.isEmpty();
        if (ticking) {
            scheduleTick();
        }
    }

    private void sweepLater() {
        if (!sweeping) {
            sweeping = true;
            loop.schedule(SWEEP_NANOS, this::sweep);
        }
    }

    private void sweep() {
        sweeping = false;
        for (Peer peer : peers.values()) {
            if (peer.sweep()) {
                sweepLater();
            }
        }
    }

    private void dropAll() {
        peers.values().forEach(Peer::drop);
        peers.clear();
        toSelf.truncate(0);
    }

    private final class Changes implements Membership.Listener {
        @Override
        public void joined() {
            View view = membership.view();
            patience = Patience.of(view);
            View.Member me = view.member(self());
            // A cluster's first nodes have no calls to spare each other, and would all connect to all at once.
            if (view.isLarge() && view.shards().isPlaced() && me != null && me.isNode()) {
                List<Peer> others = view.members().stream()
                        .filter(member -> member.incarnation() < self)
                        .map(member -> Objects.requireNonNull(peerIfMember(member.incarnation())))
                        .toList();
                new Introductions(loop, others.iterator()).step();
            }
        }

        @Override
        public void viewChanged(View before, View now) {
            patience = Patience.of(now);
            for (Peer peer : new ArrayList<>(peers.values())) {
                if (now.epoch() >= peer.memberAtEpoch && now.member(peer.id) == null) {
                    peers.remove(peer.id);
                    peer.drop();
                }
            }
            // Not now: the listeners after this one must see the view before any message that needs it.
            loop.atBatchEnd(() -> new ArrayList<>(peers.values()).forEach(Peer::resumeDelivery));
        }

        @Override
        public void expelled(String reason) {
            dropAll();
        }
    }
}
