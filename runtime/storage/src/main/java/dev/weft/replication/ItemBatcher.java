package dev.weft.replication;

import dev.weft.link.Links;
import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.placement.Report;
import dev.weft.store.Store;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers items into one message for each peer and lane, and reports into one for the placer. Records and
 * acknowledgements are lazy: they leave with the next item that is not, when they fill a message, or after one to two
 * {@link #LAZY_NANOS}. All else leaves at the end of the loop's batch.
 */
final class ItemBatcher {
    private static final long LAZY_NANOS = 200_000_000;

    /** A larger message goes at once, so that the receiver never works on one for long, nor lags by more. */
    private static final int MESSAGE_BYTES = 32 << 10;

    private static final int KEPT_BYTES = 512 << 10;

    private final Loop loop;
    private final Links links;
    private final Membership membership;
    private final Store store;
    private final Long2ObjectOpenHashMap<Peer> peers = new Long2ObjectOpenHashMap<>();
    private final List<Batch> due = new ArrayList<>();
    private final Out reports = new Out();
    private final Runnable flush = this::flush;
    private final Runnable sendOld = this::sendOld;
    private boolean flushDue;
    private boolean timerSet;

    /** The two ways to another node. */
    record Peer(long incarnation, Batch live, Batch bulk, BackupSpeed speed) {}

    ItemBatcher(Loop loop, Links links, Membership membership, Store store) {
        this.store = store;
        this.loop = loop;
        this.links = links;
        this.membership = membership;
    }

    Peer peer(long incarnation) {
        Peer peer = peers.get(incarnation);
        if (peer == null) {
            peer = new Peer(
                    incarnation,
                    new Batch(incarnation, Lane.REPLICATION),
                    new Batch(incarnation, Lane.BULK),
                    new BackupSpeed());
            peers.put(incarnation, peer);
        }
        return peer;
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
        due.clear();
        reports.truncate(0);
    }

    private void flushLater() {
        if (!flushDue) {
            flushDue = true;
            loop.atBatchEnd(flush);
        }
    }

    private void flush() {
        store.passOn(); // so that a sync covers the whole batch's records
        flushDue = false;
        for (int i = 0; i < due.size(); i++) {
            due.get(i).flush();
        }
        due.clear();
        if (reports.size() > 0) {
            byte[] bytes = reports.toBytes();
            reports.truncate(0);
            membership.place(bytes);
        }
    }

    private void setTimer() {
        if (!timerSet) {
            timerSet = true;
            loop.schedule(LAZY_NANOS, sendOld);
        }
    }

    private void sendOld() {
        timerSet = false;
        for (Peer peer : peers.values()) {
            peer.live.sendIfOld();
            peer.bulk.sendIfOld();
        }
    }

    /** The next message to one peer on one lane. */
    final class Batch implements Writable {
        /** Sends it at the end of the loop's batch. */
        final Runnable sendSoon = this::sendSoon;

        private final long to;
        private final long from = membership.self();
        private final Lane lane;
        private Out items = new Out();
        private long backlog;
        private boolean isDue;
        private boolean asksForSync;

        /** The timer has seen the first of the items. */
        private boolean old;

        private Batch(long to, Lane lane) {
            this.to = to;
            this.lane = lane;
        }

        void add(Item item, int shard, long session, long number) {
            add(item, shard, session, number, Item.NO_BODY, 0, 0);
        }

        void add(Item item, int shard, long session, long number, byte[] body, int offset, int length) {
            begin(item, shard, session, number, length);
            if (length > 0) {
                items.raw(body, offset, length);
            }
            if (items.size() > MESSAGE_BYTES) {
                send();
            }
        }

        /** A huge value is kept, not copied. */
        void addRecords(int shard, long session, byte[] run, int length, byte[] rest) {
            setTimer();
            Item.RECORDS
                    .writeHead(items, shard, session, 0, length + rest.length)
                    .raw(run, 0, length);
            if (rest.length > 0) {
                links.sendHuge(to, lane, this, Out.holding(rest));
                sent();
            } else if (items.size() > MESSAGE_BYTES) {
                send();
            }
        }

        /** Has the peer sync and acknowledge, at once, all that it was given up to the end of the loop's batch. */
        void askForSync() {
            asksForSync = true;
            sendSoon();
        }

        private void sendSoon() {
            if (!isDue && from == membership.self()) {
                isDue = true;
                due.add(this);
                flushLater();
            }
        }

        private Out begin(Item item, int shard, long session, long number, int length) {
            if (item.isLazy()) {
                setTimer();
            } else {
                sendSoon();
            }
            return item.writeHead(items, shard, session, number, length);
        }

        /** Bytes that the peer has not taken, as of the last message: cheap enough to ask for each record. */
        long lastBacklog() {
            return backlog;
        }

        long backlog() {
            backlog = links.backlog(to, lane);
            return backlog;
        }

        private void flush() {
            if (asksForSync) {
                Item.SYNC.writeHead(items, 0, 0, 0, 0);
            }
            isDue = false;
            asksForSync = false;
            send();
        }

        private void sendIfOld() {
            if (old) {
                sendSoon();
            } else if (items.size() > 0) {
                old = true;
                setTimer();
            }
        }

        private void send() {
            if (items.size() > 0) {
                links.send(to, lane, this);
                sent();
            }
        }

        private void sent() {
            backlog();
            old = false;
            items = items.array().length > KEPT_BYTES ? new Out(0) : items;
            items.truncate(0);
        }

        @Override
        public void write(Out out) {
            out.raw(items.array(), 0, items.size());
        }
    }
}
