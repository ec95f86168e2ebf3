package dev.weft.thread.resident;

import dev.weft.RefusedError;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.ResidentBody.Making;
import dev.weft.thread.state.ResidentObject;

/** Refuses to let a shard grow while a node that keeps it has no room. Needs no lock. */
public final class Growth {
    /** Numbers are stored in as few bytes as they need, so a write that only counts or sets a time may add this many. */
    private static final int SLIGHT_BYTES = 16;

    private Growth() {}

    /**
     * Throws {@link RefusedError} unless the state may replace the object's last one. It must follow the encoding at once, before any
     * call's changes are marked as saved. What a load adds is never refused, since the object could not be read without it.
     */
    public static void requireRoom(LocalMember local, ResidentObject resident, byte[] state) {
        byte[] last = resident.state();
        long more = last == null ? state.length : state.length - last.length;
        if (more > 0 && resident.making() != Making.LOADING) {
            boolean slight = last != null && more <= SLIGHT_BYTES;
            String node = local.shards()
                    .room()
                    .nodeWithout(resident.shard, slight ? more : more + MemoryBudget.FOR_SLIGHT_GROWTH);
            if (node != null) {
                throw refusal(
                        resident.ref + (last == null ? " cannot be made" : " cannot grow by " + more + " bytes"), node);
            }
        }
    }

    /** The same, for a page of a backup. */
    public static void requireRoomToRestore(LocalMember local, int shard, long bytes) {
        String node = local.shards().room().nodeWithout(shard, bytes);
        if (node != null) {
            throw refusal("the backup cannot be restored", node);
        }
    }

    private static RefusedError refusal(String what, String node) {
        return new RefusedError(what + ", because the memory of " + node
                + " is full. Delete objects, add nodes, or give the nodes more memory.");
    }
}
