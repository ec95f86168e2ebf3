package dev.weft.thread;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.VersionSweep;
import dev.weft.thread.save.Saves;
import org.jspecify.annotations.Nullable;

/** Passes each change in a shard that this node serves to the parts that it concerns, in order. */
record ShardEvents(
        LocalMember local,
        SaveTracker saveTracker,
        Loans loans,
        FencingTokens tokens,
        VersionSweep sweep,
        Migration migration,
        Causality causality,
        WakeUps wakeUps,
        Saves saves) {

    /** This node has begun to serve the shard. */
    void serving(int shard, byte @Nullable [] note) {
        causality.serving(shard);
        loans.serving(shard, note);
        saveTracker.advanced(shard);
        tokens.serving(shard);
        wakeUps.serving(shard);
        migration.serving(shard);
        sweep.include(shard);
        local.wakeStalled();
    }

    /** More of a shard that this node serves is saved. */
    void saved(int shard) {
        saveTracker.advanced(shard);
        saves.wakeCongested();
    }

    /** This node gives up the shard. Returns its note for the next primary. */
    byte[] handOver(int shard) {
        return loans.handOver(shard);
    }
}
