package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keys to values, by extendible hashing: the top bits of a key's hash pick a bucket, and a crowded bucket splits alone.
 * So there is no rehash of the whole, and the table can be read in hash order while it changes. The buckets hold only
 * numbers, and the entries are in {@link CellHeap}, so the collector has next to nothing to trace.
 */
public final class Table {
    /** The version of every entry that was last written in an older format of the log. It is below the stamp of any write since. */
    public static final long OLD_VERSION = 1;

    /** One more than the largest unsigned hash. */
    public static final long HASHES = 1L << 32;

    private static final int MAX_DEPTH = 20;

    final CellHeap cells;

    /** For whoever has no cursor of its own. */
    public final Cursor cursor = new Cursor();

    /** They are no keys, but are changed, scanned and rebuilt together with the keys. */
    public final GuestBlocks guests;

    public final ColdPart cold = new ColdPart(this);

    final KeysByClass classes = new KeysByClass();

    private Bucket[] directory = {new Bucket(0)};
    private int depth;
    private int buckets = 1;
    /** Rises with every change, any of which may move another entry. */
    long changes;

    private long size;
    private long bytes;

    public Table(Pages pages) {
        cells = new CellHeap(pages, (hash, from, to) -> bucket(hash).moved(hash, from, to));
        guests = new GuestBlocks(pages);
    }

    /** Part of the stored format. Mixed again because the refs of one shard share the top bits of their own hash. */
    static int hash(byte[] key, int offset, int length) {
        return hash(Ref.hash(key, offset, offset + length));
    }

    public static int hash(long refHash) {
        return (int) (((refHash ^ refHash >>> 32) * 0x9E3779B97F4A7C15L) >>> 32);
    }

    public long size() {
        return size;
    }

    /** About what its keys and its warm values take. */
    public long bytes() {
        return bytes;
    }

    /** What its large entries and its buckets take. */
    public long heapBytes() {
        return cells.heapBytes();
    }

    /** No less than a scan of the table takes in the log. */
    public long imageBytes() {
        return bytes + TableScan.ENTRY_OVERHEAD * size + 128L * (buckets + 1) + guests.bytes();
    }

    Bucket bucket(int hash) {
        return directory[index(hash)];
    }

    /** For the cursor, as is {@link #count}. */
    void add(int hash, int address) {
        Bucket bucket = bucket(hash);
        bucket.add(hash, address);
        if (bucket.crowded()) {
            splitTo(hash, bucket.depth + 1);
        }
    }

    void count(int moreEntries, int moreBytes) {
        size += moreEntries;
        bytes += moreBytes;
    }

    public List<Ref> refs(byte[] prefix) {
        return refs(prefix, 0, 1);
    }

    /** No fewer than the keys with that prefix, and no more than those of its class if it names one. */
    public long count(byte[] prefix) {
        return KeysByClass.namesAClass(prefix) ? classes.count(prefix) : size;
    }

    /** Those whose hashes lie in one of that many equal ranges. If the prefix names a class, no other class adds to the cost. */
    public List<Ref> refs(byte[] prefix, int part, int parts) {
        Out key = new Out();
        Predicate<Cursor> hasPrefix = entry -> {
            key.truncate(0);
            return entry.appendKey(key).size() >= prefix.length
                    && Arrays.equals(key.array(), 0, prefix.length, prefix, 0, prefix.length);
        };
        if (!KeysByClass.namesAClass(prefix)) {
            return refs(part, parts, hasPrefix);
        }
        List<Ref> refs = new ArrayList<>();
        Consumer<Cursor> lister = entry -> {
            if (hasPrefix.test(entry)) {
                refs.add(new Ref(key.toBytes()));
            }
        };
        Cursor reader = new Cursor();
        IntList hashes = classes.between(prefix, HASHES * part / parts, HASHES * (part + 1) / parts);
        for (int i = 0; i < hashes.size(); i++) {
            if (i == 0 || hashes.getInt(i) != hashes.getInt(i - 1)) {
                reader.forEach(this, hashes.getInt(i), lister);
            }
        }
        return refs;
    }

    /** The part of {@link #refs} that has the key. */
    public static int part(Ref key, int parts) {
        return (int) (((place(key) + 1) * parts - 1) / HASHES);
    }

    /** Of all keys in that part, the ones whose values' last four bytes are not all zero. No large value is copied, and no cold one read. */
    public List<Ref> refsWithTrailer(int part, int parts) {
        return refs(part, parts, entry -> Summary.hasTrailer(entry.summary()));
    }

    private List<Ref> refs(int part, int parts, Predicate<Cursor> keeps) {
        long from = HASHES * part / parts;
        long to = HASHES * (part + 1) / parts;
        List<Ref> refs = new ArrayList<>();
        Cursor reader = new Cursor();
        for (long next = from; next < to; ) {
            Bucket bucket = bucket((int) next);
            for (long entry : bucket.inHashOrder()) {
                long hash = entry >>> Integer.SIZE;
                if (hash >= from && hash < to && keeps.test(reader.at(this, (int) entry))) {
                    refs.add(new Ref(reader.copyOfKey()));
                }
            }
            next = (next | ((HASHES >>> bucket.depth) - 1)) + 1;
        }
        return refs;
    }

    /** A key's place in the order of {@link #changed}, which is the same in every copy. */
    public static long place(Ref ref) {
        return Integer.toUnsignedLong(hash(ref.hash()));
    }

    /** See {@link dev.weft.store.Store.Copy#changed}. */
    public long changed(byte[] prefix, long since, long from, int effort, List<Ref> into) {
        Cursor reader = new Cursor();
        Out key = new Out();
        long next = from;
        for (int left = effort; next < HASHES && left > 0; left--) {
            Bucket bucket = bucket((int) next);
            long groups = bucket.recency.groupsAbove(since);
            if (groups != 0) {
                for (long entry : bucket.inHashOrder(groups)) {
                    left--;
                    if (entry >>> Integer.SIZE >= from
                            && reader.at(this, (int) entry).version() > since) {
                        key.truncate(0);
                        if (reader.appendKey(key).size() >= prefix.length
                                && Arrays.equals(key.array(), 0, prefix.length, prefix, 0, prefix.length)) {
                            into.add(new Ref(key.toBytes()));
                        }
                    }
                }
            }
            next = (next | ((HASHES >>> bucket.depth) - 1)) + 1;
        }
        return next;
    }

    /** Splits the hash's bucket until it is that deep. */
    void splitTo(int hash, int wanted) {
        changes++;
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
            cells.countInHeap(Bucket.FULL_BYTES + KeysByClass.BYTES_FOR_A_BUCKET);
        }
    }

    /** Empties the table. The collector would not give its pages back. */
    public void clear() {
        changes++;
        cells.clear();
        guests.clear();
        cold.clear();
        classes.clear();
        directory = new Bucket[] {new Bucket(0)};
        depth = 0;
        buckets = 1;
        size = 0;
        bytes = 0;
    }

    private int index(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (32 - depth));
    }
}
