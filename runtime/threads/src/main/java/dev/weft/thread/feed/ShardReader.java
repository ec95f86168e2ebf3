package dev.weft.thread.feed;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.DeletedKeys;
import dev.weft.replication.Shards;
import dev.weft.store.table.Table;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.feed.Position.Moment;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's changes for one page, within one term and one pass. Call it under the loop lock. It reads the primary's table, which has
 * every acknowledged write, also of an object that is on loan.
 *
 * <p>Nothing that it has read may be used until the shard's own log has saved {@link #mustBeSaved}. Every later primary then has all of it, so no
 * fault takes it back, and every later write has a higher version. That also holds for what it has <em>not</em> found, such as a deleted key.
 */
final class ShardReader {
    /** About how many entries are looked at under one hold of the lock. */
    private static final int EFFORT = 1_024;

    /**
     * One change.
     *
     * @param state null for a deletion
     * @param place see {@link Position#place}
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Found(Ref ref, long version, byte @Nullable [] state, long place) {}

    final int shard;
    final String type;
    final Position from;
    final List<Found> found = new ArrayList<>();

    private final LocalMember local;
    private final byte[] prefix;
    private final long since;
    private final Set<Ref> deleted = new HashSet<>();

    /** It is 0 until it has begun. */
    private int term;

    private Moment pass = Moment.NONE;
    private long place;
    private long origin;
    private long savedAtFirst;
    private long mustBeSaved;

    /** The key whose value is on disk, if the last {@link #readSome} has stopped at one. */
    private @Nullable Ref awaited;

    private boolean hasFetched;

    /** Whether the class may have been written after {@link #since}. */
    private boolean hasNews;

    ShardReader(LocalMember local, String type, int shard, Position from) {
        this.local = local;
        this.type = type;
        this.prefix = Ref.prefix(type);
        this.shard = shard;
        this.from = from;
        this.since = from.since().stamp();
    }

    /** It may begin and read only while this holds. */
    boolean isServed() {
        return local.serves(shard) && (term == 0 || term == local.shards().term(shard));
    }

    boolean hasBegun() {
        return term != 0;
    }

    boolean isAtEnd() {
        return place == Position.END;
    }

    /** Returns why the reader's position is refused, or null if it has begun. */
    @Nullable
    String begin(long hour) {
        Shards shards = local.shards();
        long keptAfter = shards.follow(shard, type);
        Moment oldest = from.oldest();
        if (!isOfThisHistory(from.since()) || !isOfThisHistory(from.pass())) {
            return "shard " + shard + " has lost saved data after it was made";
        }
        if (!oldest.isNone() && (hour - oldest.hour() > DeletedKeys.KEPT_HOURS || oldest.stamp() < keptAfter)) {
            return "it is over 7 days behind, and deletions are kept no longer";
        }
        origin = shard == 0 ? shards.firstFollowed(shard) : 0;
        if (from.origin() != 0 && from.origin() != origin) {
            return "the cluster has begun anew on empty disks after it was made";
        }
        term = shards.term(shard);
        savedAtFirst = shards.saved(shard);
        mustBeSaved = shards.written(shard);
        pass = from.isInPass() ? from.pass() : new Moment(shards.written(shard), hour);
        hasNews = from.isInPass() || since == 0;
        if (from.isInPass()) {
            place = from.place();
        } else if (since == shards.written(shard)) {
            place = Position.END;
        } else {
            place = since != 0 && shards.lastDeletion(shard, type) > since ? 0 : Position.STATES;
        }
        return null;
    }

    private boolean isOfThisHistory(Moment moment) {
        Shards shards = local.shards();
        int itsTerm = Stamp.term(moment.stamp());
        long last = itsTerm == shards.term(shard) ? shards.written(shard) : shards.cut(shard, itsTerm);
        return moment.isNone()
                || (moment.stamp() <= last && itsTerm >= local.view().shards().salvagedBefore(shard));
    }

    /** Whether the last {@link #readSome} has stopped at a value that is on disk. */
    boolean awaitsDisk() {
        return awaited != null;
    }

    /** Whether the value that it has waited for could not be read. Ask before each {@link #readSome}. */
    boolean hasFetchFailed() {
        return hasFetched && awaited != null && !local.shards().isAtHand(shard, awaited);
    }

    /** The place at which it is reading. */
    long place() {
        return place;
    }

    /**
     * Reads a little, or about that many bytes if those are fewer. Returns how many it has read. It never stops among the keys of one place.
     *
     * @param fetched runs later if it {@link #awaitsDisk}, when it is time to go on
     */
    int readSome(int room, Runnable fetched) {
        Shards shards = local.shards();
        boolean inDeletions = place < Position.STATES;
        long first = inDeletions ? 0 : Position.STATES;
        List<Ref> keys = new ArrayList<>();
        long next = first
                + shards.changed(
                        shard, inDeletions ? DeletedKeys.prefix(type) : prefix, since, place - first, EFFORT, keys);
        int bytes = 0;
        awaited = null;
        hasFetched = false;
        Runnable goOn = () -> {
            hasFetched = true;
            fetched.run();
        };
        for (int i = 0; i < keys.size(); i++) {
            Ref key = keys.get(i);
            long at = first + Table.place(key);
            if (i == 0 || at != place) {
                boolean isFull = i > 0 && bytes >= room;
                boolean awaitsDisk = !isFull
                        && !shards.isAtHand(shard, key)
                        && !shards.fetch(shard, keys.subList(i, keys.size()), goOn);
                if (isFull || awaitsDisk) {
                    awaited = awaitsDisk ? key : null;
                    next = at;
                    break;
                }
            }
            place = at;
            bytes += inDeletions ? readBlock(key) : readState(key);
        }
        place = next;
        mustBeSaved = shards.written(shard);
        hasNews |= !keys.isEmpty() || shards.lastDeletion(shard, type) > since;
        return bytes;
    }

    /**
     * An intent stands for the last committed state, which it also holds. That is given a version just below the intent's, and so below that of
     * whatever replaces it. Every committed intent is replaced in the end, so its outcome is a later change.
     */
    private int readState(Ref key) {
        byte[] stored = StoredValue.state(stored(key));
        long version = local.shards().version(shard, key);
        boolean isIntent = Intent.isOne(stored);
        byte[] committed = isIntent ? Intent.before(stored) : stored;
        if (committed != null) {
            found.add(new Found(key, isIntent ? Math.max(Table.OLD_VERSION, version - 1) : version, committed, place));
        }
        return key.bytes().length + stored.length;
    }

    /**
     * A key that has a state again is left to the objects' part of the pass. A deletion has the log's newest stamp as its version, since the key
     * may have been made and deleted again after its note. That is above all its earlier states and below all later ones.
     */
    private int readBlock(Ref block) {
        Shards shards = local.shards();
        List<Ref> noted = new ArrayList<>();
        long version = shards.version(shard, block);
        DeletedKeys.forEachAfter(since, stored(block), version, prefix, noted::add);
        int bytes = 0;
        for (Ref key : noted) {
            if (isGone(key) && deleted.add(key)) {
                found.add(new Found(key, shards.written(shard), null, place));
            }
            bytes += key.bytes().length;
        }
        return bytes;
    }

    /** An entry with no state is a transaction's that makes the object, and has not ended. */
    private boolean isGone(Ref key) {
        int first = local.shards().firstByte(shard, key);
        return first < 0 || (Intent.beginsWith(first) && Intent.before(StoredValue.state(stored(key))) == null);
    }

    private In stored(Ref key) {
        return Objects.requireNonNull(local.shards().view(shard, key));
    }

    /** It is 0 if nothing need be waited for. */
    long mustBeSaved() {
        return hasFoundNoNews() ? 0 : mustBeSaved;
    }

    /** Only a whole pass shows that. One that is cut short must keep its place, or a search that outlasts a page would never end. */
    private boolean hasFoundNoNews() {
        return isAtEnd() && !hasNews;
    }

    /** The position after all that it has found. */
    Position end() {
        Moment shown = hasFoundNoNews() ? new Moment(Math.max(since, savedAtFirst), pass.hour()) : pass;
        return isAtEnd() ? Position.after(shown).withOrigin(origin) : before(place);
    }

    /** The position from which what it has found at that place, and after it, is read again. */
    Position before(long next) {
        return new Position(from.since(), pass, next, origin);
    }
}
