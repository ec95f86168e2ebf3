package dev.weft.store;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys to values, by extendible hashing: the top bits of a key's hash pick a bucket, and a crowded bucket splits alone.
 * So there is no rehash of the whole, and the table can be read in hash order while it changes.
 */
final class Table {
    /** One more than the largest unsigned hash. */
    static final long HASHES = 1L << 32;

    private static final int MAX_DEPTH = 20;

    private Bucket[] directory = {new Bucket(0)};
    private byte[] draft = Bytes.NONE;
    private int depth;
    private int buckets = 1;
    private long size;
    private long bytes;

    /** Part of the stored format. Mixed again because the refs of one shard share the top bits of their own hash. */
    static int hash(Slice key) {
        return hash(Ref.hash(key.array(), key.offset(), key.offset() + key.length()));
    }

    static int hash(long refHash) {
        return (int) (((refHash ^ refHash >>> 32) * 0x9E3779B97F4A7C15L) >>> 32);
    }

    long size() {
        return size;
    }

    long bytes() {
        return bytes;
    }

    /** No less than a scan of the table takes in the log. */
    long imageBytes() {
        return bytes + 4 * size + 128L * buckets;
    }

    Bucket bucket(int hash) {
        return directory[index(hash)];
    }

    /** Valid until the next change. */
    @Nullable
    Slice get(int hash, Slice key) {
        Bucket bucket = bucket(hash);
        int slot = bucket.find(hash, key);
        return slot < 0 ? null : bucket.value(slot);
    }

    /** Room to make a value in, for a {@link #put} that keeps the array. Only a large one needs its own. */
    Slice draft(int length) {
        if (length > Bucket.MAX_INLINE) {
            return Slice.of(new byte[length]);
        }
        draft = draft.length < length ? new byte[2 * length] : draft;
        return new Slice(draft, 0, length);
    }

    /** With {@code keepArray}, the value is a whole array that the caller gives up. */
    void put(int hash, Slice key, Slice value, boolean keepArray) {
        Bucket bucket = bucket(hash);
        int slot = bucket.find(hash, key);
        if (slot < 0) {
            size++;
        }
        bytes += value.length() + (slot < 0 ? key.length() : -bucket.value(slot).length());
        bucket.put(slot, hash, key, value, keepArray);
        if (bucket.crowded()) {
            splitTo(hash, bucket.depth + 1);
        }
    }

    /** As {@link Bucket#resize}. */
    boolean resize(Bucket bucket, int slot, int length) {
        int before = bucket.value(slot).length();
        boolean fits = length == before || bucket.resize(slot, length);
        bytes += fits ? length - before : 0;
        return fits;
    }

    void remove(int hash, Slice key) {
        Bucket bucket = bucket(hash);
        int slot = bucket.find(hash, key);
        if (slot >= 0) {
            size--;
            bytes -= key.length() + bucket.value(slot).length();
            bucket.remove(slot);
        }
    }

    List<Ref> refs(byte[] prefix) {
        List<Ref> refs = new ArrayList<>();
        for (int i = 0; i < directory.length; i += 1 << (depth - directory[i].depth)) {
            directory[i].collect(prefix, refs);
        }
        return refs;
    }

    /** Splits the hash's bucket until it is that deep. */
    void splitTo(int hash, int wanted) {
        for (Bucket bucket = bucket(hash); bucket.depth < Math.min(wanted, MAX_DEPTH); bucket = bucket(hash)) {
            if (bucket.depth == depth) {
                Bucket[] doubled = new Bucket[directory.length * 2];
                Arrays.setAll(doubled, i -> directory[i / 2]);
                directory = doubled;
                depth++;
            }
            int width = 1 << (depth - bucket.depth);
            int first = index(hash) & -width;
            Bucket[] halves = bucket.split();
            Arrays.fill(directory, first, first + width / 2, halves[0]);
            Arrays.fill(directory, first + width / 2, first + width, halves[1]);
            buckets++;
        }
    }

    private int index(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (32 - depth));
    }
}
