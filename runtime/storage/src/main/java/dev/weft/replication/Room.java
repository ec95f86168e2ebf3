package dev.weft.replication;

import dev.weft.store.memory.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Whether memory has room, on this node and on the others that keep a shard's copies. */
public interface Room {
    /** For shards that are in no node's store. */
    Room UNLIMITED = new Room() {
        @Override
        public MemoryBudget budget() {
            return new MemoryBudget(() -> MemoryBudget.Amount.NONE);
        }

        @Override
        public @Nullable String nodeWithout(int shard, long bytes) {
            return null;
        }

        @Override
        public @Nullable String nodeWithoutRoomToLoad(int shard, long bytes) {
            return null;
        }

        @Override
        public @Nullable String nodeWithoutRoomToChange(int shard) {
            return null;
        }
    };

    /** This node's. */
    MemoryBudget budget();

    /** The name of a node that has no room for the shard to grow by that much, or null. Needs no lock. */
    @Nullable
    String nodeWithout(int shard, long bytes);

    /** The same, by {@link MemoryBudget#roomForLoads}. */
    @Nullable
    String nodeWithoutRoomToLoad(int shard, long bytes);

    /** The name of a node that lacks {@linkplain MemoryBudget#hasRoomForChanges room for any change} to the shard, or null. Needs no lock. */
    @Nullable
    String nodeWithoutRoomToChange(int shard);
}
