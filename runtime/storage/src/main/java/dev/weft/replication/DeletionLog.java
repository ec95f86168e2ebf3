package dev.weft.replication;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.FollowedClasses.Followed;
import dev.weft.store.Store;
import dev.weft.store.delta.Patch;
import dev.weft.store.table.Change;
import dev.weft.store.table.GuestBlocks.Guest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard's {@link DeletedKeys} and {@link FollowedClasses} during one term, and drops what has expired.
 *
 * <p>A note comes before its deletion in the log, and a log survives as a prefix. A deletion that the log has lost may be rescued without its
 * note, so it is noted again before the opening. So no copy has a deletion of a followed class without a note.
 *
 * <p>A class's {@code keptAfter} rises before its notes are dropped. So a reader that would miss one is refused, whatever the clocks say.
 */
final class DeletionLog {
    /** A block is closed once it has so many bytes. Each note costs a copy of its block. */
    private static final int BLOCK_BYTES = 3_500;

    /** About so many keys are gone through in one hold of the loop lock. */
    private static final int KEYS_OF_A_PART = 2_048;

    private record OpenBlock(Ref key, long hour, int length, long lastStamp) {}

    private final Site site;
    private final Replica replica;
    private final Leader leader;

    /** By class. */
    private final Map<String, OpenBlock> open = new HashMap<>();

    /** It is read on its first use, when the copy has been adopted. */
    private @Nullable FollowedClasses followed;

    // The search for expired blocks. There is none while it has no parts.
    private int parts;
    private int nextPart;
    private long oldestLeft;

    DeletionLog(Site site, Replica replica, Leader leader) {
        this.site = site;
        this.replica = replica;
        this.leader = leader;
    }

    /** See {@link Shards#follow}. */
    long follow(String type) {
        long hour = hourNow();
        Followed known = followed().byType.get(type);
        if (known == null || known.readHour() < hour) {
            if (followed().firstMillis == 0) {
                followed().firstMillis = Math.max(1, site.timeOfDayMillis());
            }
            known = new Followed(known == null ? replica.stamp() + 1 : known.keptAfter(), hour);
            followed().byType.put(type, known);
            storeFollowed();
        }
        return known.keptAfter();
    }

    /** See {@link Shards#firstFollowed}. */
    long firstFollowed() {
        return followed().firstMillis;
    }

    /** See {@link Shards#lastDeletion}. */
    long lastNote(String type) {
        OpenBlock block = open.get(type);
        return block == null ? Stamp.of(leader.term, 0) : block.lastStamp;
    }

    /** The key is about to be deleted. */
    void note(Ref ref) {
        if (!followed().byType.isEmpty() && followed().byType.containsKey(ref.type())) {
            append(ref);
        }
    }

    /** The shard is about to open. */
    void noteRescued() {
        if (!followed().byType.isEmpty()) {
            for (Guest guest : replica.copy().guests().of(replica.shard).values()) {
                Ref ref =
                        Change.deletedKey(guest.record().array(), guest.record().offset());
                if (ref != null && guest.stamp() > leader.cut(Stamp.term(guest.stamp()))) {
                    note(ref);
                }
            }
        }
    }

    private void append(Ref ref) {
        long hour = hourNow();
        oldestLeft = Math.min(oldestLeft, hour);
        if (hour < followed().oldestHour) {
            followed().oldestHour = hour;
            storeFollowed();
        }
        Store.Copy copy = replica.copy();
        long stamp = copy.stamp() + 1;
        String type = ref.type();
        OpenBlock block = open.get(type);
        if (block == null || block.hour != hour || block.length >= BLOCK_BYTES) {
            Ref key = DeletedKeys.blockKey(type, hour, stamp);
            byte[] first = DeletedKeys.block(stamp, ref);
            open.put(type, new OpenBlock(key, hour, first.length, stamp));
            var _ = leader.wrote(key, copy.put(key, first, 0, 0));
        } else {
            byte[] end = DeletedKeys.nextNote(stamp, ref);
            int kept = block.length - Integer.BYTES;
            open.put(type, new OpenBlock(block.key, hour, kept + end.length, stamp));
            var _ = leader.wrote(block.key, copy.patch(block.key, Patch.ofEnds(DeletedKeys.VERSION, kept, end), 0));
        }
    }

    /** Does one step of that work, if there is any. It is called a few times a second while the shard is served. */
    void dropSomeExpired() {
        FollowedClasses known = followed();
        if ((known.byType.isEmpty() && known.oldestHour == Long.MAX_VALUE) || leader.congested()) {
            return;
        }
        long hour = hourNow();
        if (known.byType.values().removeIf(each -> hasExpired(each.readHour(), hour))) {
            storeFollowed();
        }
        if (parts == 0 && hasExpired(known.oldestHour, hour)) {
            parts = Math.toIntExact(replica.copy().size() / KEYS_OF_A_PART + 1);
            nextPart = 0;
            oldestLeft = Long.MAX_VALUE;
        }
        if (parts > 0) {
            searchNextPart(hour);
        }
    }

    private void searchNextPart(long hour) {
        for (Ref block : replica.copy().refs(DeletedKeys.prefix(), nextPart++, parts)) {
            if (hasExpired(DeletedKeys.hourOf(block), hour)) {
                drop(block);
            } else {
                oldestLeft = Math.min(oldestLeft, DeletedKeys.hourOf(block));
            }
        }
        if (nextPart == parts) {
            parts = 0;
            followed().oldestHour = oldestLeft;
            storeFollowed();
        }
    }

    private void drop(Ref block) {
        String type = DeletedKeys.typeOf(block);
        long newestNote = replica.copy().version(block);
        Followed known = followed().byType.get(type);
        if (known != null && known.keptAfter() < newestNote) {
            followed().byType.put(type, new Followed(newestNote, known.readHour()));
            storeFollowed();
        }
        open.values().removeIf(each -> each.key.equals(block));
        var _ = leader.wrote(block, replica.copy().write(block, null, 0, 0));
    }

    /** A cursor's age is counted in whole hours too, so one more is allowed. */
    private static boolean hasExpired(long thenHour, long hour) {
        return hour - thenHour > DeletedKeys.KEPT_HOURS + 1;
    }

    private long hourNow() {
        return DeletedKeys.hour(Math.max(0, site.timeOfDayMillis()));
    }

    private FollowedClasses followed() {
        if (followed == null) {
            followed = new FollowedClasses(replica.copy().view(DeletedKeys.MARK));
        }
        return followed;
    }

    private void storeFollowed() {
        var _ = leader.wrote(
                DeletedKeys.MARK,
                replica.copy().put(DeletedKeys.MARK, followed().toBytes(), 0, 0));
    }
}
