package dev.weft.thread.resident;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.state.ResidentBody.Making;
import dev.weft.thread.state.ResidentObject;
import java.util.Arrays;

/** Refuses to let a shard grow while a node that keeps it has no room. Needs no lock. */
public final class Growth {
    /** Numbers are stored in as few bytes as they need, so a write that only counts or sets a time may add this many. */
    private static final int SLIGHT_BYTES = 16;

    /** A transaction's ID or a call's outcome of up to this size may use the reserve. */
    private static final int RECORD_BYTES = 1 << 10;

    private static final byte[] CLAIMS = Ref.prefix(Ref.CLAIM_TYPE);

    private Growth() {}

    /**
     * Throws {@link RefusedError} unless the state may replace the object's last one. It must follow the encoding at once, before any
     * call's changes are marked as saved. What a load adds is refused last, since the object cannot be read without it.
     */
    public static void requireRoom(LocalMember local, ResidentObject resident, byte[] state) {
        boolean isNew = !resident.hasState();
        long more = (long) state.length - resident.stateLength();
        if (more > 0 && resident.making() == Making.LOADING) {
            String node = local.shards().room().nodeWithoutRoomToLoad(resident.shard, more);
            if (node != null) {
                throw refusal(
                        resident.ref + " cannot be loaded with the " + more + " bytes that its added fields take",
                        node);
            }
        } else if (more > 0) {
            String node = local.shards().room().nodeWithout(resident.shard, more + toLeave(resident.ref, isNew, more));
            if (node != null) {
                throw refusal(resident.ref + (isNew ? " cannot be made" : " cannot grow by " + more + " bytes"), node);
            }
        } else {
            String node = local.shards().room().nodeWithoutRoomToChange(resident.shard);
            if (node != null && !Arrays.equals(state, resident.state())) {
                throw refusal(resident.ref + " cannot be changed", node);
            }
        }
    }

    /** Whether {@link #requireRoom} would let one state of a loaded object replace the other. */
    public static boolean hasRoom(LocalMember local, Ref ref, int shard, byte[] last, byte[] state) {
        return hasRoom(local, ref, shard, (long) state.length - last.length);
    }

    /** The same, for a state that grows by so many bytes. */
    public static boolean hasRoom(LocalMember local, Ref ref, int shard, long more) {
        return more <= 0
                ? local.shards().room().nodeWithoutRoomToChange(shard) == null
                : local.shards().room().nodeWithout(shard, more + toLeave(ref, false, more)) == null;
    }

    /** How much of the reserve that growth must leave to others. Records of work that has been let in may use half of it. */
    private static long toLeave(Ref ref, boolean isNew, long more) {
        if (!isNew && more <= SLIGHT_BYTES) {
            return 0;
        }
        boolean isRecord = isNew ? TransactionKeys.isId(ref) : ref.startsWith(CLAIMS);
        return isRecord && more <= RECORD_BYTES ? MemoryBudget.FOR_SLIGHT_GROWTH / 2 : MemoryBudget.FOR_SLIGHT_GROWTH;
    }

    /** The same, for a page of a backup. */
    public static void requireRoomToRestore(LocalMember local, int shard, long bytes) {
        String node = local.shards().room().nodeWithout(shard, bytes);
        if (node != null) {
            throw refusal("the backup cannot be restored", node);
        }
    }

    private static RefusedError refusal(String what, String node) {
        return new RefusedError(
                what + ", because the memory of " + node
                        + " is full, and it can move no more to its disk. Delete objects, add nodes, or give the nodes more memory or disk.");
    }
}
