package dev.weft.thread.transaction;

import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Transaction;

/**
 * Bounds what open transactions keep in this node's heap. A large one is refused its next object while they have all the room that the
 * budget leaves. It cannot wait, since the others may be waiting for its monitors. Small ones go on.
 */
public final class KeptRoom {
    private static final long SMALL_BYTES = 256 << 10;

    private final LocalMember local;
    private final ResidentObjects residents;

    /** How much may be kept before all is counted again. Nothing is given back, so a hold that ends in any way leaves no debt. */
    private long bytesUntilCount;

    public KeptRoom(LocalMember local, ResidentObjects residents) {
        this.local = local;
        this.residents = residents;
    }

    /** Comes before the transaction takes the object's monitor. Without the lock. */
    void require(Transaction transaction, ResidentObject resident) {
        if (transaction.likelyBytes(resident.stateLength()) < SMALL_BYTES) {
            return;
        }
        try (var _ = local.loop.lock()) {
            if (bytesUntilCount <= 0 && !hasRoom()) {
                throw transaction.refuse("The transaction is undone at " + resident.ref + ", because the memory of "
                        + local.nameOf(local.self) + " is full of what open transactions keep. Run fewer large ones at"
                        + " a time, split them, or give the nodes more memory.");
            }
        }
    }

    /** An operation of a transaction has ended in the object. Under the lock. */
    void used(ResidentObject resident) {
        bytesUntilCount -= KeptHold.addedHeapBytes(resident);
    }

    private boolean hasRoom() {
        MemoryBudget budget = local.shards().room().budget();
        long kept = residents.all().stream().mapToLong(KeptHold::heapBytes).sum();
        long left = Math.max(budget.allowance(), budget.roomBelow(100).heap()) - kept;
        bytesUntilCount = Math.min(left / 4, budget.allowance()); // the intents' copies take room meanwhile too
        return left > 0;
    }
}
