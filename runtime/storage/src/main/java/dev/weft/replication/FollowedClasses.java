package dev.weft.replication;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The classes that a feed has lately read in one shard. Only their deletions are noted, since no cursor of another class can be in use.
 *
 * <pre>
 * stored = version:u8(1) oldestHour firstMillis (class keptAfter readHour)* 0:i32
 * </pre>
 */
final class FollowedClasses {
    /**
     * One class.
     *
     * @param keptAfter the shard has a note of each deletion after this stamp
     * @param readHour when a feed last read it
     */
    record Followed(long keptAfter, long readHour) {}

    final SortedMap<String, Followed> byType = new TreeMap<>();

    /** No block of {@link DeletedKeys} is older. It is {@link Long#MAX_VALUE} if there is none. */
    long oldestHour = Long.MAX_VALUE;

    /** See {@link Shards#firstFollowed}. It never changes once it is set. */
    long firstMillis;

    FollowedClasses(@Nullable In stored) {
        if (stored != null) {
            oldestHour = DeletedKeys.afterVersion(stored).varint();
            firstMillis = stored.varint();
            while (stored.remaining() > Integer.BYTES) {
                byType.put(stored.string(), new Followed(stored.varint(), stored.varint()));
            }
        }
    }

    byte[] toBytes() {
        Out out = new Out().u8(DeletedKeys.VERSION).varint(oldestHour).varint(firstMillis);
        byType.forEach((type, each) -> out.string(type).varint(each.keptAfter).varint(each.readHour));
        return out.i32(0).toBytes();
    }
}
