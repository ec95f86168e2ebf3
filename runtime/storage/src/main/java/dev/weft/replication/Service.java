package dev.weft.replication;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one term of a {@link Leader} offers to the node's {@link Shards.Listener}, which it keeps told.
 *
 * <pre>
 * UNREAD   --the term's start is saved--&gt;                   CLOSED
 * UNREAD   --likewise, and no term has ever opened it--&gt;    SETTLING  see {@link OldVersions}
 * UNREAD   --likewise, and its giver was serving--&gt;         OPENING   there is nothing to replay
 * SETTLING --no value has a version--&gt;                      CLOSED
 * CLOSED   --the controllers have cleared it--&gt;             OPENING   it writes its {@link Opening}
 * OPENING  --that is saved, and the fence is stable--&gt;      SERVING
 * any      --the term is over--&gt;                            ENDING    unless it is unread
 * </pre>
 */
final class Service {
    private enum Stage {
        UNREAD,
        SETTLING,
        CLOSED,
        OPENING,
        SERVING,
        ENDING
    }

    final DeletionLog deletions;

    private final Site site;
    private final Replica replica;
    private final Leader leader;

    private Stage stage = Stage.UNREAD;

    /** From a giver that was serving. */
    private byte @Nullable [] note;

    private long openingStamp;

    Service(Site site, Replica replica, Leader leader) {
        this.site = site;
        this.replica = replica;
        this.leader = leader;
        deletions = new DeletionLog(site, replica, leader);
    }

    boolean isRead() {
        return stage != Stage.UNREAD;
    }

    boolean isSettling() {
        return stage == Stage.SETTLING;
    }

    boolean isServing() {
        return stage == Stage.SERVING;
    }

    /** Goes as far as it can. The term's start is saved, and {@code rose} says whether more is saved than the last time. */
    void advance(boolean rose, boolean cleared, boolean stable) {
        if (stage == Stage.UNREAD) {
            read();
        } else if (rose) {
            announceSaved();
        }
        if (stage == Stage.CLOSED && cleared) {
            open();
        }
        if (stage == Stage.OPENING && leader.saved() >= openingStamp && stable) {
            stage = Stage.SERVING;
            site.serving[replica.shard] = leader;
            byte[] giversNote = note;
            note = null;
            site.listener().serving(replica.shard, giversNote);
        }
    }

    private void read() {
        site.read[replica.shard] = leader;
        if (note != null) {
            stage = Stage.OPENING;
        } else if (replica.copy().guests().mark() == 0 && replica.copy().size() > 0) {
            stage = Stage.SETTLING;
            site.oldVersions.settle(replica, leader);
        } else {
            stage = Stage.CLOSED;
        }
        site.listener().read(replica.shard, List.of(replica.copy().guests().toSet()));
    }

    void settled() {
        stage = Stage.CLOSED;
        leader.advance();
    }

    private void open() {
        deletions.noteRescued();
        stage = Stage.OPENING;
        Opening opening = new Opening(replica.shard, replica.copy().guests().mark(), replica.cuts());
        openingStamp = leader.open(opening);
        leader.hurry();
    }

    void announceSaved() {
        if (isRead()) {
            site.listener().saved(replica.shard);
        }
    }

    /** What the successor's {@link #takeOver} needs: whether the shard was served here, and if so the listener's note. */
    byte[] handOver() {
        byte[] listeners = isServing() ? site.listener().handOver(replica.shard) : Item.NO_BODY;
        return new Out().bool(isServing()).raw(listeners, 0, listeners.length).toBytes();
    }

    void takeOver(In givers) {
        boolean wasServing = givers.bool();
        note = wasServing ? givers.raw(givers.remaining()) : null;
    }

    /** The log takes guests until {@link #ended}, since the listener may choose it while it hears of another's end. */
    void stopServing() {
        stage = isRead() ? Stage.ENDING : stage;
        site.serving[replica.shard] = null;
    }

    void ended() {
        if (isRead()) {
            stopServing();
            site.read[replica.shard] = null;
            site.listener().ended(replica.shard);
        }
    }
}
