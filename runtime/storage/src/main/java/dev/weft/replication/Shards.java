package dev.weft.replication;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Patch;
import dev.weft.store.disk.Spool;
import dev.weft.store.table.Table;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated values of the shards that this node is primary of. Everything runs under the loop lock. */
public interface Shards {
    /** A node serves a shard from {@link Listener#serving} until its hand-over, its next generation or expulsion. */
    boolean serves(int shard);

    /**
     * A shard's log is read here from {@link Listener#read} until {@link Listener#ended}, which spans its service. That is
     * enough for {@link #keep}, {@link #term}, {@link #hurry}, {@link #written}, {@link #saved(int)} and {@link #congested}.
     * The methods for values need the shard served.
     */
    boolean isRead(int shard);

    /** The term that writes get now. It may rise during service, and then nothing written before is lost. */
    int term(int shard);

    /** Says that the value will soon be read or written, if its shard is served here. Only speed depends on it. */
    default void expect(Ref ref) {}

    /** See {@link Store.Copy#isAtHand}. Whoever reads an object's value must see to that first. Keys whose class begins {@code weft.} and has a hyphen never go cold. */
    default boolean isAtHand(int shard, Ref ref) {
        return true;
    }

    /** See {@link Store.Copy#fetch}. The shard may no longer be served when the action runs. */
    default boolean fetch(int shard, Iterable<Ref> refs, Runnable then) {
        return true;
    }

    /** See {@link Store.Copy#fetchForCall}. */
    default void fetchForCall(int shard, Ref ref, Runnable then) {
        throw new IllegalStateException(ref + " is at hand");
    }

    /** See {@link Store.Copy#firstByte}. */
    default int firstByte(int shard, Ref ref) {
        In value = view(shard, ref);
        return value == null ? -1 : value.u8();
    }

    /** About the value's length, or 0. It needs no disk. */
    default int length(int shard, Ref ref) {
        In value = view(shard, ref);
        return value == null ? 0 : value.remaining();
    }

    /** No fewer than the refs with that prefix. If that names a class, no other class adds to this, nor to the cost of {@link #refs}. */
    default long count(int shard, byte[] prefix) {
        return size(shard);
    }

    /** Of all the copies here, served or not. */
    default Store.ColdUse coldUse() {
        return Store.ColdUse.NONE;
    }

    /** See {@link Store#spool}. */
    default Spool spool() {
        throw new UnsupportedOperationException("these shards have no disk");
    }

    /** A copy of the newest value written, saved or not. */
    byte @Nullable [] read(int shard, Ref ref);

    /** As {@link #read}, but perhaps without a copy. It is valid until any value is read or written. */
    default @Nullable In view(int shard, Ref ref) {
        byte[] value = read(shard, ref);
        return value == null ? null : new In(value);
    }

    /**
     * Sets the value, or with null deletes it, and returns the {@linkplain Records record} in a new array. Records are saved in stamp
     * order. Their size follows the difference from the value before. The value may be kept, so it must never change. A huge one is not
     * copied: if the array is shorter than its record, the value is the rest.
     *
     * @param after a stamp of this term; see {@link Records#after}
     */
    byte[] write(int shard, Ref ref, byte @Nullable [] value, long after, long round);

    /** As {@link #write}, for a value that changes in place. Its cost follows the edits. */
    default byte[] edit(int shard, Ref ref, Edits edits, long round) {
        byte[] value = Objects.requireNonNull(read(shard, ref)).clone();
        edits.applyTo(value);
        return write(shard, ref, value, saved(shard), round);
    }

    /** As {@link #edit}, by a {@link Patch}. */
    default byte[] patch(int shard, Ref ref, byte[] patch, long round) {
        return write(shard, ref, Patch.apply(Objects.requireNonNull(read(shard, ref)), patch), saved(shard), round);
    }

    /** As {@link #write}, but the change is the whole value, so it fits whatever the key had before. */
    default byte[] put(int shard, Ref ref, byte[] value, long after, long round) {
        return write(shard, ref, value, after, round);
    }

    /** As {@link #write}, for a record that never leaves its own log. */
    default void writePrivately(int shard, Ref ref, byte[] value) {
        var _ = write(shard, ref, value, 0, 0);
    }

    /**
     * Appends a copy of the set's records as <em>guests</em>, which the log stores without applying them, and returns the
     * entry's stamp. The log drops them by itself once the horizon has passed them.
     */
    long keep(int shard, byte[] set, int length, long highestRound);

    /** The highest stamp that is saved. It is of the present term. */
    long saved(int shard);

    /** The last stamp that the log, which must be read, has of an earlier term. It is 0 if the log has none of that term. */
    default long cut(int shard, int term) {
        return 0;
    }

    /** What the guests of all the copies here take, served or not. */
    default long guestBytes() {
        return 0;
    }

    /** Somebody waits for the shard's records so far. Until then they may be held back, to share a batch with later ones. */
    default void hurry(int shard) {}

    /**
     * Has the controllers hear of the shard's records so far, once those are saved. From then on no number of old disks can lose them
     * unnoticed; see {@link dev.weft.placement.ShardMap#witnessed}.
     */
    default void witness(int shard) {}

    /** The stamp of the log's newest entry. The log also makes some itself, to open and to drop guests. */
    long written(int shard);

    /** Whether so much is unsaved, or a copy's memory is so busy making room, that writers should wait for the next {@link Listener#saved}. */
    boolean congested(int shard);

    /** Every ref in the shard that starts with the prefix. */
    List<Ref> refs(int shard, byte[] prefix);

    /** One of that many shares of those. A ref is always in the same share, so other work may come between two. */
    default List<Ref> refs(int shard, byte[] prefix, int part, int parts) {
        return part == 0 ? refs(shard, prefix) : List.of();
    }

    /** The one of those shares that has the ref. */
    static int part(Ref ref, int parts) {
        return Table.part(ref, parts);
    }

    /** See {@link Store.Copy#changed}. */
    long changed(int shard, byte[] prefix, long since, long from, int effort, List<Ref> into);

    /** The stamp of the record that last wrote the value, or 0 if there is none. */
    long version(int shard, Ref ref);

    /**
     * Says that a feed reads that class, so that its {@link DeletedKeys} are kept. This may make a record. Returns the stamp after which
     * the shard has a note of each deletion.
     */
    long follow(int shard, String type);

    /**
     * The time of day at which a feed first read the shard, or 0 if that is unknown. It is only compared for equality. A cluster that begins
     * anew on empty disks has the same ID and the same stamps, so nothing else tells its cursors from the earlier ones.
     */
    default long firstFollowed(int shard) {
        return 0;
    }

    /** No note of a deletion of that class has a higher stamp. */
    default long lastDeletion(int shard, String type) {
        return written(shard);
    }

    /** The number of its keys. */
    long size(int shard);

    /** What all the copies here, served or not, take outside the heap. */
    default long offHeapBytes() {
        return 0;
    }

    default Room room() {
        return Room.UNLIMITED;
    }

    /** While the node is still connecting to the others, it is given no shard that another can lead. */
    default void setMeeting(boolean now) {}

    void listen(Listener listener);

    /** Never called from inside one of the methods above. */
    interface Listener {
        /** The term's start is saved, and so are these sets of guests, which must not be changed. It comes first in a term. */
        void read(int shard, List<byte[]> guests);

        /** A term whose log was read is over here, for any reason. It comes last, and the log is no longer read. */
        void ended(int shard);

        /** Service starts, with all that can be read saved. The note is the one from a clean hand-over, if any. */
        void serving(int shard, byte @Nullable [] note);

        /** {@link Shards#saved(int)} has risen, or congestion has ended, in a log that is read. */
        void saved(int shard);

        /**
         * Service ends here, for a planned move. Unless the generation rises, every write so far survives and the next
         * primary gets the returned note.
         */
        byte[] handOver(int shard);
    }
}
