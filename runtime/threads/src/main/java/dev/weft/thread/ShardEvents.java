package dev.weft.thread;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.records.MemberRecords;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.save.Saves;
import dev.weft.thread.submission.Submissions;
import dev.weft.thread.transaction.Sweeper;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes each change in a shard whose primary is this node to the parts that it concerns, in order. */
record ShardEvents(
        LocalMember local,
        MemberRecords sets,
        Loans loans,
        FencingTokens tokens,
        Migration migration,
        WakeUps wakeUps,
        Sweeper sweeper,
        Submissions submissions,
        Saves saves) {

    /** This node has read the shard's log, and found these guests in it. */
    void read(int shard, List<byte[]> guests) {
        sets.read(shard, guests);
    }

    /** This node has begun to serve the shard. */
    void serving(int shard, byte @Nullable [] note) {
        loans.serving(shard, note);
        tokens.serving(shard);
        wakeUps.serving(shard);
        sweeper.serving(shard);
        submissions.serving(shard);
        migration.serving(shard);
        local.wakeStalled();
    }

    /** More of the shard's log is saved. */
    void saved(int shard) {
        sets.saved(shard);
        saves.wakeCongested();
    }

    /** This node gives up the shard. Returns its note for the next primary. */
    byte[] handOver(int shard) {
        submissions.notServing(shard);
        return loans.handOver(shard);
    }

    /** The shard's term is over on this node. */
    void ended(int shard) {
        submissions.notServing(shard);
        sets.ended(shard);
    }
}
