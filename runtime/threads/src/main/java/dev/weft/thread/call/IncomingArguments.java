package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.LocalMember;

/**
 * Counts the sizeable arguments of the calls that have come to this node, and refuses a call for which the budget has no room. Each
 * caller bounds its own, but there may be many callers, or one with a far larger heap.
 */
final class IncomingArguments {
    /** This much is always taken, so that a full node can still be read. */
    private static final long LEAST_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final LocalMember local;

    /** Guarded by the loop lock. */
    private long bytes;

    IncomingArguments(LocalMember local) {
        this.local = local;
        if (local.hasShards()) {
            budget().count("incoming arguments", () -> 2 * bytes); // a running call has them as objects too
        }
    }

    private MemoryBudget budget() {
        return local.shards().room().budget();
    }

    /** Returns what to give back once the call has ended. Without the lock. */
    long take(Route call, byte[] payload) {
        if (call.isTurnedAway) {
            throw new RefusedError("A call to " + call.ref + " was not run, because the memory of "
                    + local.nameOf(local.self)
                    + " is full of calls that wait for its cores. Make fewer calls at a time, "
                    + "spread them over more objects, or give the nodes more cores.");
        }
        long size = LargeTransfers.countedBytes(payload);
        if (size == 0 || !local.hasShards()) {
            return 0;
        }
        try (var _ = local.loop.lock()) {
            if (bytes > LEAST_BYTES
                    && !Resumption.isOne(payload)
                    && budget().roomBelow(100).heap() < 2L * size) {
                throw new RefusedError("A call to " + call.ref + " was not run, because the memory of "
                        + local.nameOf(local.self) + " is full. Its open calls have " + (bytes >> 20)
                        + " MB of arguments. Make fewer such calls at a time, or give the nodes more memory.");
            }
            bytes += size;
        }
        return size;
    }

    void giveBack(long taken) {
        if (taken > 0) {
            try (var _ = local.loop.lock()) {
                bytes -= taken;
            }
        }
    }
}
