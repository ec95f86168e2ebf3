package dev.weft.replication;

import dev.weft.model.Records;
import dev.weft.store.Store;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A copy's end of one session: it applies what the leader sends, and says how much is on disk. */
final class Follower {
    /** No history has this last write, so a copy that claims it is sent a full one. */
    private static final long NO_HISTORY = -1;

    private final Site site;
    private final Replica replica;
    private final ItemBatcher.Peer leader;
    private final long session;
    private final int term;
    private Store.@Nullable Staged staged;

    /** Answers the probe that opens the session. */
    Follower(Site site, Replica replica, long leader, long session, int term, In probe) {
        this.site = site;
        this.replica = replica;
        this.leader = site.outbox.peer(leader);
        this.session = session;
        this.term = term;
        boolean isWithheld = replica.withheldInTerm == term;
        if (!isWithheld) {
            offerMissed(probe.i64(), probe.i64());
        }
        Out body = new Out()
                .bool(replica.intact && !isWithheld)
                .bool(!site.store.full())
                .i64(isWithheld ? NO_HISTORY : replica.cuts().lastWrite(replica.stamp()))
                .bool(replica.needsEveryValue);
        long position = isWithheld ? 0 : replica.stamp();
        this.leader.live().add(Item.POSITION, replica.shard, session, position, body.array(), 0, body.size());
    }

    /** A third copy usually lags, so a new primary is sent what it lacks, which spares the controllers naming another. */
    private void offerMissed(long leadersStamp, long leadersLastWrite) {
        if (leadersStamp < replica.stamp() && leadersLastWrite == replica.cuts().lastWrite(leadersStamp)) {
            replica.copy()
                    .replay(
                            leadersStamp,
                            (record, offset, length) ->
                                    leader.live().add(Item.MISSED, replica.shard, session, 0, record, offset, length));
        }
    }

    int term() {
        return term;
    }

    boolean isSession(long from, long itsSession) {
        return from == leader.incarnation() && itsSession == session;
    }

    void receive(Item item, long number, byte[] body, int offset, int length) {
        boolean outgrowsMemory =
                item == Item.CHUNK && !Objects.requireNonNull(staged).mayGrow();
        if (outgrowsMemory) {
            site.condition.refusedACopy();
        }
        if (outgrowsMemory || (length > 0 && item != Item.NOTE && site.store.full())) {
            giveUp();
            return;
        }
        switch (item) {
            case RECORDS -> take(body, offset, length);
            case CAUGHT_UP -> {
                replica.intact = true;
                acknowledge();
            }
            case COPY_START -> staged = site.store.stage(replica.shard);
            case CHUNK -> install(body, offset, length, number == 0);
            case REPLICA_SET -> site.whenDurable(() -> answer(Item.REPLICA_SET_STORED, number));
            case COPY_END -> {
                replica.replace(Objects.requireNonNull(staged), Arrays.copyOfRange(body, offset, offset + length));
                replica.intact = true;
                staged = null;
            }
            case NOTE -> {
                replica.seal();
                if (replica.leader != null && number == replica.stamp()) {
                    replica.leader.takeOver(Arrays.copyOfRange(body, offset, offset + length));
                }
            }
            default -> throw new IllegalArgumentException("a follower was sent " + item);
        }
    }

    /** The leader begins a new session. */
    private void giveUp() {
        answer(Item.NO_ROOM, 0);
        replica.seal();
    }

    private void install(byte[] chunk, int offset, int length, boolean isAwaited) {
        if (!Objects.requireNonNull(staged).install(chunk, offset, length)) {
            replica.needsEveryValue = true;
            giveUp();
        } else if (isAwaited) {
            site.crowding.look();
            site.whenDurable(
                    () -> site.crowding.whenRoomy(() -> answer(Item.CHUNK_TAKEN, site.isShortOfCores() ? 1 : 0)));
        }
    }

    private void take(byte[] run, int offset, int length) {
        if (staged != null) {
            staged.apply(run, offset, length);
            return;
        }
        // Records come twice while a feed changes lanes.
        int at = offset;
        int end = offset + length;
        while (at < end && Records.stamp(run, at) <= replica.stamp()) {
            at = Records.end(run, at, end);
        }
        if (at < end) {
            replica.append(run, at, end - at);
        }
    }

    void acknowledge() {
        if (staged == null) {
            answer(Item.ACK, replica.durable());
        }
    }

    void close() {
        if (staged != null) {
            staged.abort();
            staged = null;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void answer(Item item, long number) {
        if (replica.follower == this) {
            leader.live().add(item, replica.shard, session, number);
        }
    }
}
