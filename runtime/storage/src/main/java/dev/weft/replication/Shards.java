package dev.weft.replication;

import dev.weft.model.Ref;
import dev.weft.store.delta.Patch;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated values of the shards that this node is primary of. Everything runs under the loop lock. */
public interface Shards {
    /** A node serves a shard from {@link Listener#serving} until its hand-over, its next generation or expulsion. */
    boolean serves(int shard);

    /** The term that writes get now. It may rise during service, and then nothing written before is lost. */
    int term(int shard);

    /** Says that the value will soon be read or written, if its shard is served here. Only speed depends on it. */
    default void expect(Ref ref) {}

    /** A copy of the newest value written, saved or not. */
    byte @Nullable [] read(int shard, Ref ref);

    /** As {@link #read}, but perhaps without a copy. It is valid until any value is read or written. */
    default @Nullable In view(int shard, Ref ref) {
        byte[] value = read(shard, ref);
        return value == null ? null : new In(value);
    }

    /**
     * Sets the value, or with null deletes it, and returns the record's stamp. Records are saved in stamp order.
     * The bytes sent and written follow the difference from the value before. The value may be kept, so it must never change.
     */
    long write(int shard, Ref ref, byte @Nullable [] value);

    /** As {@link #write}, for the value that a {@link Patch} makes of the present one. Its cost follows the patch. */
    default long patch(int shard, Ref ref, byte[] patch) {
        return write(shard, ref, Patch.apply(Objects.requireNonNull(read(shard, ref)), patch));
    }

    /** Somebody waits for the shard's records so far. Until then they may be held back, to share a batch with later ones. */
    default void hurry(int shard) {}

    /** The stamp of the shard's newest record. */
    long written(int shard);

    /**
     * The highest stamp of that term that is saved, or the term's index 0 if none is. For a term before the present one
     * this is final: the term's later records are lost for good. Every term is remembered for ever.
     */
    long saved(int shard, int term);

    /** Whether so much is unsaved that writers should wait for the next {@link Listener#saved}. */
    boolean congested(int shard);

    /** Every ref in the shard that starts with the prefix. */
    List<Ref> refs(int shard, byte[] prefix);

    /** One of that many shares of those. A ref is always in the same share, so other work may come between two. */
    default List<Ref> refs(int shard, byte[] prefix, int part, int parts) {
        return part == 0 ? refs(shard, prefix) : List.of();
    }

    /** As {@link #refs}, for the values whose last four bytes are not all zero. */
    default List<Ref> refsWithTrailer(int shard, int part, int parts) {
        return List.of();
    }

    /** The number of its keys. */
    long size(int shard);

    /** What all the copies here, served or not, take outside the heap. */
    default long offHeapBytes() {
        return 0;
    }

    void listen(Listener listener);

    /** Never called from inside one of the methods above. */
    interface Listener {
        /** Service starts, with all that can be read saved. The note is the one from a clean hand-over, if any. */
        void serving(int shard, byte @Nullable [] note);

        /** {@link Shards#saved} has risen. */
        void saved(int shard);

        /**
         * Service ends here, for a planned move. Unless the generation rises, every write so far survives and the next
         * primary gets the returned note.
         */
        byte[] handOver(int shard);
    }
}
