package dev.weft.replication;

import dev.weft.link.Links;
import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.placement.Report;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Gathers a batch's items into one message for each peer and lane, and its reports into one for the placer. */
final class Outbox {
    /** A larger message goes at once, so that the receiver never works on one for long. */
    private static final int MESSAGE_BYTES = 192 << 10;

    private final Loop loop;
    private final Links links;
    private final Membership membership;
    private final Long2ObjectOpenHashMap<Peer> peers = new Long2ObjectOpenHashMap<>();
    private final List<Batch> waiting = new ArrayList<>();
    private final Out reports = new Out();
    private final Runnable flush = this::flush;
    private boolean flushDue;

    /** The two ways to another node. */
    record Peer(long incarnation, Batch live, Batch bulk) {}

    Outbox(Loop loop, Links links, Membership membership) {
        this.loop = loop;
        this.links = links;
        this.membership = membership;
    }

    Peer peer(long incarnation) {
        return peers.computeIfAbsent(
                incarnation,
                _ -> new Peer(
                        incarnation, new Batch(incarnation, Lane.REPLICATION), new Batch(incarnation, Lane.BULK)));
    }

    void report(Report report) {
        report.write(reports);
        flushLater();
    }

    void forgetEvicted(View view) {
        peers.values().removeIf(peer -> view.member(peer.incarnation) == null);
    }

    /** Nothing of one incarnation may leave under the next. */
    void clear() {
        peers.clear();
        waiting.clear();
        reports.truncate(0);
    }

    private void flushLater() {
        if (!flushDue) {
            flushDue = true;
            loop.atBatchEnd(flush);
        }
    }

    private void flush() {
        flushDue = false;
        for (int i = 0; i < waiting.size(); i++) {
            waiting.get(i).send();
        }
        waiting.clear();
        if (reports.size() > 0) {
            byte[] bytes = reports.toBytes();
            reports.truncate(0);
            membership.place(bytes);
        }
    }

    /** The next message to one peer on one lane. */
    final class Batch implements Writable {
        private final long to;
        private final Lane lane;
        private Out items = new Out();
        private long backlog;

        private Batch(long to, Lane lane) {
            this.to = to;
            this.lane = lane;
        }

        void add(Item item, int shard, long session, long number) {
            add(item, shard, session, number, Item.NO_BODY, 0, 0);
        }

        void add(Item item, int shard, long session, long number, byte[] body, int offset, int length) {
            begin(item, shard, session, number, length).raw(body, offset, length);
            if (items.size() > MESSAGE_BYTES) {
                send();
            }
        }

        /** A huge body is kept, not copied. */
        void add(Item item, int shard, long session, long number, Out body) {
            if (body.size() <= Bytes.HUGE) {
                add(item, shard, session, number, body.array(), 0, body.size());
            } else {
                begin(item, shard, session, number, body.size());
                links.sendHuge(to, lane, this, body);
                sent();
            }
        }

        private Out begin(Item item, int shard, long session, long number, int length) {
            if (items.size() == 0) {
                waiting.add(this);
                flushLater();
            }
            item.write(items);
            return items.varint(shard).varint(session).i64(number).varint(length);
        }

        /** Bytes that the peer has not taken, as of the last message: cheap enough to ask for each record. */
        long lastBacklog() {
            return backlog;
        }

        long backlog() {
            backlog = links.backlog(to, lane);
            return backlog;
        }

        private void send() {
            if (items.size() > 0) {
                links.send(to, lane, this);
                sent();
            }
        }

        private void sent() {
            backlog();
            items = Tail.emptied(items, 4 * MESSAGE_BYTES);
        }

        @Override
        public void write(Out out) {
            out.raw(items.array(), 0, items.size());
        }
    }
}
