package dev.weft.thread.fencing;

import dev.weft.placement.ShardMap;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import java.util.stream.IntStream;

/**
 * Decides what becomes of this node's objects when their shard gets a new primary without a hand-over. Those in use
 * stay here on loan, unless the shard's history is in doubt: then their threads fail.
 */
public final class Failovers {
    private final LocalMember local;
    private final ResidentObjects residents;
    private final Loans loans;
    private final Fencing fencing;

    public Failovers(LocalMember local, ResidentObjects residents, Loans loans, Fencing fencing) {
        this.local = local;
        this.residents = residents;
        this.loans = loans;
        this.fencing = fencing;
    }

    public void viewChanged(ShardMap before, ShardMap now) {
        if (before.count() == 0
                || IntStream.range(0, now.count())
                        .allMatch(shard ->
                                before.generation(shard) == now.generation(shard) || !residents.hasAnyOf(shard))) {
            return;
        }
        for (ResidentObject resident : residents.all()) {
            if (before.generation(resident.shard) == now.generation(resident.shard)) {
                continue;
            }
            if (now.doubted(resident.shard)) {
                residents.forget(resident); // the barrier keeps newcomers out
                String reason =
                        "the service of " + resident.ref + " on " + local.nameOf(local.self) + " was broken off";
                resident.occupants().forEach(segment -> fencing.killBeforeFailover(segment, resident.shard, reason));
                residents.discard(resident, reason);
            } else if (residents.keepOnLoan(resident)) {
                loans.reclaim(resident.shard);
            }
        }
    }
}
