package dev.weft.store;

import dev.weft.model.Ref;
import dev.weft.placement.Trips;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.Spool;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.store.table.Change;
import dev.weft.store.table.GuestBlocks;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's shard copies. Every method and callback, here and on what it returns, runs under the loop lock and never
 * waits for the disk. The one exception is to read a <em>cold</em> value that is not {@linkplain Copy#isAtHand at hand}.
 *
 * <p>Each change shows in memory at once and is appended to one log. It is on disk once {@link #durable} reaches what
 * {@link #appended} was just after it. A crash keeps a prefix of all the changes, of all shards, in the order made.
 * Changes go to the disk within about half a second, or when a caller asks.
 */
public interface Store {
    /** The shards that have a copy here, ascending. */
    int[] shards();

    @Nullable
    Copy copy(int shard);

    /** Makes an empty copy with stamp 0 and empty metadata, in place of any that the shard has. */
    Copy create(int shard);

    /** Forgets the shard's copy, if it has one. A staged copy stays. */
    void drop(int shard);

    /** Starts to receive a copy, beside the present one and in place of any staged before. A restart discards it. */
    Staged stage(int shard);

    /** The node's own metadata; empty until set. Not a copy. */
    byte[] meta();

    void setMeta(byte[] meta);

    /** Starts to write all changes up to the end of the loop's batch. Listeners may hear of that late, to spare a wake-up. */
    void commit();

    /** As {@link Copy#passOn}, for every copy. */
    void passOn();

    /** Has listeners hear of the commits so far as soon as they are on disk. */
    void awaitCommits();

    /** Commits, and awaits that. */
    default void sync() {
        commit();
        awaitCommits();
    }

    /** Whether changes come so fast that commits are spaced out, and so have to wait for their turn. */
    boolean isBusy();

    /** The log position after the newest change. It {@linkplain Copy#passOn passes} all records on. */
    long appended();

    /** The log position up to which changes are on disk. All that was found at the start is. */
    long durable();

    /** Whether some change is not yet on disk. It passes nothing on, so a {@link Sender} may ask. */
    boolean awaitsDisk();

    /** The commits so far that were too small for their size to matter. Their time shows how quick the disk is. */
    Trips smallCommits();

    /** So much awaits the disk that writers should wait for {@link Listener#durable}. */
    boolean congested();

    /** Far more does, as on a stalled disk. The store never refuses, so callers must stop here to bound memory. */
    boolean full();

    /** Why the disk refuses writes, or null if it does not. The store retries by itself, and loses nothing. */
    @Nullable
    String failure();

    /** What was wrong with the files at the start, other than a torn tail. Null if nothing was. */
    @Nullable
    Damage damage();

    /** What it has taken outside the heap, for its small values. */
    long offHeapBytes();

    /** What the guests of all its copies take. It may leave out the newest few kilobytes. */
    long guestBytes();

    /** The node's budget, in which its copies count. */
    MemoryBudget budget();

    /** Has values that are not used go cold, if the budget asks for that. It looks by itself at each commit. */
    void makeRoom();

    /** Whether memory fills faster than values go cold, so that writers should wait. That never lasts while none can go. */
    boolean isMakingRoom();

    /** The action runs when that may have ended. There is only one. */
    void onRoom(Runnable action);

    ColdUse coldUse();

    /** For what is too much for the heap, and need not outlast the process. */
    Spool spool();

    /**
     * The cold values of all copies.
     *
     * @param reads how many have been read off the loop since the start
     * @param blockingReads how many have been read on it
     * @param damagedFiles how many files have values that are yet to be moved out or mended
     */
    record ColdUse(long values, long fileBytes, long reads, long blockingReads, int damagedFiles) {
        public static final ColdUse NONE = new ColdUse(0, 0, 0, 0, 0);
    }

    /** Listeners are called in the order they were added. */
    void listen(Listener listener);

    /** Never called from inside a call to the store. */
    interface Listener {
        /** {@link Store#durable} has risen to this. */
        void durable(long position);
    }

    /**
     * Changes were lost from the log. Other copies, and the node's metadata, may be missing or old too.
     *
     * @param shortened copies that are as they were at some earlier moment, metadata included
     * @param lost shards that had a copy here and now have none
     */
    record Damage(List<Integer> shortened, List<Integer> lost) {}

    /** One shard's values and guests. Not to be used once it is dropped or replaced. */
    interface Copy {
        /** The stamp of the last change applied. */
        long stamp();

        /** Not a copy. */
        byte[] meta();

        void setMeta(byte[] meta);

        /**
         * Whether the value, if there is one, can be read without the disk. That stays so during this hold of the lock, until several others have been
         * read. Reading any other blocks, and may be an UncheckedIOException. No change, and no question about a key, needs the disk.
         */
        boolean isAtHand(Ref ref);

        /**
         * True if the first is at hand, or there is none. Otherwise it starts to read that and some of the next, and the action runs later, when it is
         * time to ask again. They stay cold.
         */
        boolean fetch(Iterable<Ref> refs, Runnable then);

        /** The same, for a value that is not at hand and that a call needs. It comes first, and turns warm if that happens often. */
        void fetchForCall(Ref ref, Runnable then);

        /** As {@link #fetch}, for a copy that {@linkplain Sender#lacks lacks} the value. So a failure is not passed on at once. */
        boolean fetchToMend(Ref ref, Runnable then);

        /** Takes another copy's value, which must never change, if the key is cold and has had that version since it went cold. */
        void mend(Ref ref, long version, byte[] value);

        /** The value's first byte, or -1 if the key has no value. It needs the disk only just after a cold value has been changed in part. */
        int firstByte(Ref ref);

        /** About the value's length, or 0. */
        int length(Ref ref);

        /** See {@link dev.weft.store.table.Table#count}. */
        long count(byte[] prefix);

        /** A copy of the value. */
        byte @Nullable [] read(Ref ref);

        /** The value, without a copy. It is valid until any value of the store is read or written. */
        @Nullable
        In view(Ref ref);

        /** The stamp of the record that last wrote the value, which is the same in every copy. It is 0 if there is none. */
        long version(Ref ref);

        List<Ref> refs(byte[] prefix);

        /** One of that many shares of {@link #refs}. A key is always in the same share, however the copy changes. */
        List<Ref> refs(byte[] prefix, int part, int parts);

        /** As {@link #refs}, for the values whose last four bytes are not all zero. */
        List<Ref> refsWithTrailer(int part, int parts);

        /**
         * Lists the keys with that prefix whose versions are above {@code since}, in the order of their {@linkplain dev.weft.store.table.Table#place places}.
         * It reads no value, and its cost follows the changes.
         *
         * @param from the first place to look at
         * @param effort it stops once it has looked at about so many entries, but never among those of one place
         * @return the first place that it has not looked at, which is {@link dev.weft.store.table.Table#HASHES} at the end
         */
        long changed(byte[] prefix, long since, long from, int effort, List<Ref> into);

        /** How many values it has. */
        long size();

        /** About how many bytes its keys and warm values take. */
        long bytes();

        /**
         * Sets the value, or with null deletes it, and returns the {@linkplain dev.weft.model.Records record}, which has the next stamp. The
         * value may be kept, so it must never change. If the array is shorter than its record, the value is the rest.
         */
        byte[] write(Ref ref, byte @Nullable [] value, long after, long round);

        /** As {@link #write}, for a value that changes in place. Edits that do not fit are an IllegalArgumentException. */
        byte[] edit(Ref ref, Edits edits, long round);

        /** The same, by a {@link dev.weft.store.delta.Patch}. */
        byte[] patch(Ref ref, byte[] patch, long round);

        /** As {@link #write}, but the record has the whole value. */
        byte[] put(Ref ref, byte[] value, long after, long round);

        /** For reading only. */
        GuestBlocks guests();

        /** Makes a record that adds a copy of the set to the guests. */
        void keep(byte[] set, int length, long highestRound);

        /** Makes the record of a {@link Change#trim}. */
        void trim(long last);

        /** Makes the record of a {@link Change#open}. */
        void open(Change.Replayer replayer);

        /** The sender is given each record that this copy makes from now on, in order, by the end of the loop's batch. */
        void sendTo(Sender sender);

        /** Gives the sender every record so far. So do {@link #apply}, {@link #replay} and each step of a scan, before all else. */
        void passOn();

        /** Says that this value is about to be read or changed. Only speed depends on it. */
        void expect(Ref ref);

        /**
         * Applies a run of another copy's records, each of which has the next stamp or starts a later term. One that does not fit is an
         * IllegalArgumentException, from this call or a later one. One of over {@link dev.weft.wire.Bytes#HUGE} bytes is kept, here and
         * in {@link Staged}, so it must never change.
         */
        void apply(byte[] run, int offset, int length);

        /**
         * Gives the reader every record after that stamp, from the <em>tail</em> of the latest that the copy keeps. False,
         * having given nothing, if the stamp is too old or not in this copy's history.
         */
        boolean replay(long after, RecordReader reader);

        /** Starts to read the whole copy while changes go on. It holds nothing, so it may just be abandoned. */
        default Scan scan() {
            return scan(0);
        }

        /** The same, but it leaves out the cold values up to that version, which the receiver's old copy probably has. */
        Scan scan(long knownUpTo);
    }

    /** Takes records in order. The bytes are valid only during the call. */
    interface RecordReader {
        void record(byte[] bytes, int offset, int length);
    }

    /** Takes the records that a copy has made. */
    interface Sender {
        /**
         * Takes one run.
         *
         * @param run it begins with the records, which end at the copy's stamp. It is valid only during the call
         * @param rest empty, or {@linkplain dev.weft.wire.Bytes#HUGE huge} bytes that complete the last record and never change
         * @param position they are on disk once {@link Store#durable} has reached this
         */
        void send(byte[] run, int length, byte[] rest, long position);

        /** The key's cold value cannot be read. This is said again from time to time, until it is {@linkplain Copy#mend mended}. */
        default void lacks(Ref ref) {}
    }

    /**
     * A copy in chunks. Give a {@link Staged} every chunk, and every change applied to the source after the first
     * chunk, <em>in the one order in which they were taken and applied</em>.
     */
    interface Scan {
        /** Whether {@link #next} needs no disk now. If it does, the action runs later, when it is time to ask again. */
        default boolean isReady(int maxBytes, Runnable then) {
            return true;
        }

        /** Writes the next chunk, of about that size at most, however large the values. False if it was the last. */
        boolean next(Out chunk, int maxBytes);
    }

    /** A copy that is being received. End it with {@link #commit} or {@link #abort}: it holds up compaction. */
    interface Staged {
        /**
         * False if the chunk leaves out a value that the shard's present copy lacks, and then this one must be aborted. A chunk out of order
         * with the others or with the changes is an IllegalArgumentException.
         */
        boolean install(byte[] chunk, int offset, int length);

        /** As {@link Copy#apply}. A change before the first chunk is ignored, as the chunks include it. */
        void apply(byte[] run, int offset, int length);

        /** The source's stamp as of the last chunk or change. */
        long stamp();

        /** Whether the memory has room for another chunk. */
        boolean mayGrow();

        /** Whether the last chunk is in. */
        boolean complete();

        /** Once complete, replaces the shard's copy and its metadata in one step, also across a crash. */
        Copy commit(byte[] meta);

        void abort();
    }
}
