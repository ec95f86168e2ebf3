package dev.weft.replication;

import dev.weft.model.Stamp;
import dev.weft.store.Store;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * A leader's stream to one other copy, in one incarnation of its node.
 *
 * <pre>
 * PROBING --it answers--&gt;                            PROBED
 * PROBED  --the tail reaches back to it--&gt;           LIVE      once the leader has adopted
 * PROBED  --it has diverged or is far behind--&gt;      COPYING   likewise
 * COPYING --the last chunk is sent--&gt;                LIVE
 * any     --it lags and takes nothing, or is full--&gt; PAUSED
 * PAUSED  --a tick finds the link clear--&gt;           PROBING   in a new session
 * </pre>
 */
final class Feed extends Quorum.Disk {
    private static final int CHUNK_BYTES = 128 << 10;

    /** Runs of chunks, each of about that size, that are not yet on the receiver's disk. This paces a copy by that disk, and keeps its group commits short. */
    private static final int CHUNKS_IN_FLIGHT = 2;

    private static final int BACKLOG_BYTES = 16 << 20;

    private enum State {
        PROBING,
        PROBED,
        COPYING,
        LIVE,
        PAUSED
    }

    final int node;

    private final Site site;
    private final Replica replica;
    private final int term;
    private final ItemBatcher.Peer peer;

    private State state = State.PROBING;
    private long session;
    private ItemBatcher.Batch lane;
    private Store.@Nullable Scan scan;

    /** How many runs of chunks may be sent now, and what has been sent of the next. */
    private int runsOwed;

    private int runBytes;

    /** The scan waits for cold values. */
    private boolean isReading;

    /** The answer to the probe. */
    private long position;

    private long lastWrite;
    private boolean intact;
    private boolean hasRoom;
    private boolean needsEveryValue;

    /** The leader's stamp when this copy had been sent everything. */
    private long syncedAt;

    /** The newest record of the flush that is being timed, or 0; and when that began. */
    private long timedStamp;

    private long timedAtNanos;

    /** The replica-set version that its node has yet to store, or 0. */
    private int versionOwed;

    Feed(Site site, Replica replica, int term, int node, long incarnation) {
        this.site = site;
        this.replica = replica;
        this.term = term;
        this.node = node;
        peer = site.outbox.peer(incarnation);
        lane = peer.live();
        probe();
    }

    long incarnation() {
        return peer.incarnation();
    }

    boolean isSession(long from, long itsSession) {
        return from == peer.incarnation() && itsSession == session;
    }

    boolean probed() {
        return state == State.PROBED;
    }

    /** Whether its full copy waits for cold values. */
    boolean awaitsValues() {
        return state == State.COPYING && isReading;
    }

    long position() {
        return position;
    }

    boolean intact() {
        return intact;
    }

    /** The stamp up to which the copy has this term on disk; 0 if it has none of it. */
    long acked() {
        return durable;
    }

    /** Whether the copy is intact on disk, and gets each new record. */
    boolean caughtUp() {
        return state == State.LIVE && durable >= syncedAt;
    }

    private void probe() {
        state = State.PROBING;
        timedStamp = 0;
        session = site.newSession();
        lane = peer.live();
        Out body = new Out().i64(replica.stamp()).i64(replica.cuts().lastWrite(replica.stamp()));
        lane.add(Item.PROBE, replica.shard, session, term, body.array(), 0, body.size());
        if (owesReplicaSetVersion()) {
            askToStore(versionOwed);
        }
    }

    void askToStore(int replicaSetVersion) {
        versionOwed = replicaSetVersion;
        peer.live().add(Item.REPLICA_SET, replica.shard, session, replicaSetVersion);
    }

    boolean owesReplicaSetVersion() {
        return versionOwed != 0;
    }

    void receive(Item item, long number, In body) {
        switch (item) {
            case POSITION -> {
                state = State.PROBED;
                position = number;
                intact = body.bool();
                hasRoom = body.bool();
                lastWrite = body.i64();
                needsEveryValue = body.bool();
            }
            case REPLICA_SET_STORED -> versionOwed = number >= versionOwed ? 0 : versionOwed;
            case NO_ROOM -> pause();
            default -> throw new IllegalArgumentException("a leader was sent " + item);
        }
    }

    void acknowledged(long stamp) {
        // Only this leader writes in this term, so a copy with such a stamp has a prefix of this one.
        if (Stamp.term(stamp) != term) {
            return;
        }
        durable = Math.max(durable, stamp);
        if (timedStamp != 0 && stamp >= timedStamp) {
            timedStamp = 0;
            long now = site.loop.heldNanos();
            peer.speed().took(now - timedAtNanos, now);
        }
        if (state == State.LIVE && lane != peer.live() && stamp >= syncedAt && replayLive(stamp)) {
            lane = peer.live();
        }
    }

    /** Brings a probed copy up to the leader's. */
    void start() {
        replica.copy().passOn();
        // Controllers that forgot may have given out a term again that was started but never served.
        boolean sameValues = lastWrite == replica.cuts().lastWrite(position);
        if (!hasRoom) {
            pause();
        } else if (sameValues && replayLive(position)) {
            lane.add(Item.CAUGHT_UP, replica.shard, session, 0);
            synced();
        } else {
            // Records must stay in order with the chunks, so they take the slow lane until the copy is on disk.
            state = State.COPYING;
            lane = peer.bulk();
            lane.backlog();
            lane.add(Item.COPY_START, replica.shard, session, 0);
            scan = replica.copy().scan(needsEveryValue ? 0 : sharedUpTo());
            runsOwed = CHUNKS_IN_FLIGHT;
            runBytes = 0;
            isReading = false;
            sendChunks();
        }
    }

    /** The stamp up to which the two copies probably have one history. The receiver checks each value that it keeps. */
    private long sharedUpTo() {
        int itsTerm = Stamp.term(position);
        return itsTerm >= term
                ? position
                : Math.min(
                        position, Math.max(Stamp.of(itsTerm, 0), replica.cuts().last(itsTerm)));
    }

    private boolean replayLive(long after) {
        return replica.copy()
                .replay(
                        after,
                        (record, offset, length) ->
                                peer.live().add(Item.RECORDS, replica.shard, session, 0, record, offset, length));
    }

    /** Sends another run of chunks. Does nothing once the last has gone. */
    void sendChunk() {
        runsOwed++;
        sendChunks();
    }

    private void sendChunks() {
        replica.copy().passOn(); // that may pause this feed
        while (scan != null && runsOwed > 0 && !isReading) {
            Store.Scan running = scan;
            isReading = !running.isReady(CHUNK_BYTES, () -> hasRead(running));
            if (!isReading) {
                sendNext(running);
            }
        }
    }

    private void hasRead(Store.Scan running) {
        Leader leader = replica.leader;
        if (running.equals(scan) && leader != null && leader.feeds(this)) {
            isReading = false;
            sendChunks();
            leader.advance();
        }
    }

    private void sendNext(Store.Scan running) {
        Out chunk = new Out((int) Math.min(CHUNK_BYTES, replica.copy().bytes()) + 1024);
        boolean more = running.next(chunk, CHUNK_BYTES);
        runBytes += chunk.size();
        boolean endsRun = !more || runBytes >= CHUNK_BYTES / 2;
        lane.add(Item.CHUNK, replica.shard, session, endsRun ? 0 : 1, chunk.array(), 0, chunk.size());
        if (endsRun) {
            runsOwed--;
            runBytes = 0;
        }
        if (!more) {
            scan = null;
            byte[] cuts = replica.cuts().toBytes();
            lane.add(Item.COPY_END, replica.shard, session, 0, cuts, 0, cuts.length);
            synced();
        }
    }

    private void synced() {
        state = State.LIVE;
        syncedAt = replica.stamp();
        flush();
    }

    /** Has the copy sync and acknowledge what it has been sent, without delay. */
    void flush() {
        if (state == State.LIVE && durable < replica.stamp()) {
            lane.askForSync();
            if (timedStamp == 0 && caughtUp()) {
                timedStamp = replica.stamp();
                timedAtNanos = site.loop.heldNanos();
            }
        }
    }

    /** How long a flush would probably take. */
    long expectedNanos(long now) {
        return Math.max(peer.speed().recalledNanos(now), timedStamp == 0 ? 0 : now - timedAtNanos);
    }

    /**
     * A copy that saves depend on is never given up: the leader's congestion bounds what is queued for it. Nor is one
     * given up for the bytes that are still unsaved, as a huge value's are for a while.
     */
    void send(byte[] run, int length, byte[] rest, long saved, long unsavedBytes) {
        if (state != State.LIVE && state != State.COPYING) {
            return;
        }
        long limit = BACKLOG_BYTES + unsavedBytes;
        if (lane.lastBacklog() > limit && durable < saved && lane.backlog() > limit) {
            pause();
        } else {
            lane.addRecords(replica.shard, session, run, length, rest);
        }
    }

    /** False if the copy has not been sent every record. */
    boolean sendNote(byte[] note) {
        replica.copy().passOn();
        if (state == State.LIVE) {
            lane.add(Item.NOTE, replica.shard, session, replica.stamp(), note, 0, note.length);
        }
        return state == State.LIVE;
    }

    private void pause() {
        state = State.PAUSED;
        scan = null;
        site.tickSoon();
    }

    void tick() {
        if (state != State.PAUSED) {
            return;
        }
        if (peer.live().backlog() + peer.bulk().backlog() < BACKLOG_BYTES / 4) {
            probe();
        } else {
            site.tickSoon();
        }
    }
}
