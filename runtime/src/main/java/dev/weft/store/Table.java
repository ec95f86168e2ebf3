package dev.weft.store;

import dev.weft.model.Ref;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys to values, by extendible hashing: the top bits of a key's hash pick a bucket, and a crowded bucket splits alone.
 * So there is no rehash of the whole, and the table can be read in hash order while it changes. The buckets hold only
 * numbers, and the entries are in {@link Cells}, so the collector has next to nothing to trace.
 */
final class Table {
    /** One more than the largest unsigned hash. */
    static final long HASHES = 1L << 32;

    private static final int MAX_DEPTH = 20;

    final Cells cells;

    private final Cursor cursor = new Cursor();
    private Bucket[] directory = {new Bucket(0)};
    private int depth;
    private int buckets = 1;
    private long size;
    private long bytes;

    Table(Pages pages) {
        cells = new Cells(pages, (key, from, to) -> {
            int hash = hash(key);
            bucket(hash).moved(hash, from, to);
        });
    }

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

    /** The table's one cursor, moved to the key. It is good for reading, and then for one change. */
    Cursor seek(int hash, Slice key) {
        cursor.moveTo(hash, key);
        return cursor;
    }

    Cursor seek(Ref ref) {
        return seek(hash(ref.hash()), Slice.of(ref.bytes()));
    }

    List<Ref> refs(byte[] prefix) {
        List<Ref> refs = new ArrayList<>();
        Out cell = new Out();
        for (int i = 0; i < directory.length; i += 1 << (depth - directory[i].depth)) {
            for (long entry : directory[i].inHashOrder()) {
                Slice key = key((int) entry, cell);
                if (key.length() >= prefix.length
                        && new Slice(key.array(), key.offset(), prefix.length).sameBytes(Slice.of(prefix))) {
                    refs.add(new Ref(key.toBytes()));
                }
            }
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

    /** Empties the table. The collector would not give its pages back. */
    void clear() {
        cells.clear();
        cursor.large = null;
        directory = new Bucket[] {new Bucket(0)};
        depth = 0;
        buckets = 1;
        size = 0;
        bytes = 0;
    }

    /** A small entry is left in the buffer, with its value after the key. */
    private Slice key(int address, Out cell) {
        if (Cells.isLarge(address)) {
            return cells.large(address).key();
        }
        cell.truncate(0);
        cells.read(address, cell);
        return Slice.read(new In(cell.array()));
    }

    private int index(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (32 - depth));
    }

    /** One key's place, and a copy of its value if that is small. */
    final class Cursor {
        private final Out cell = new Out(0);
        private final Out draft = new Out(0);
        private int hash;
        private int slot;

        /** 0 if the key has no value. */
        private int address;

        private int keyLength;
        private int valueOffset;
        private int valueLength;
        private @Nullable Rope large;

        private void moveTo(int itsHash, Slice key) {
            hash = itsHash;
            keyLength = key.length();
            large = null;
            Bucket bucket = bucket(hash);
            for (slot = bucket.first(hash); slot >= 0; slot = bucket.next(slot)) {
                address = bucket.address(slot);
                Slice found = key(address, cell);
                if (found.sameBytes(key)) {
                    findValue(found.offset() + found.length());
                    return;
                }
            }
            address = 0;
        }

        private void findValue(int keyEnd) {
            if (Cells.isLarge(address)) {
                large = cells.large(address).value();
                valueLength = large.length();
            } else {
                In in = new In(cell.array(), keyEnd, cell.size() - keyEnd);
                valueLength = in.count();
                valueOffset = in.position();
            }
        }

        boolean found() {
            return address != 0;
        }

        int length() {
            return valueLength;
        }

        /** Null if the value is small. */
        @Nullable
        Rope large() {
            return large;
        }

        /** The value, which must not be changed. It is good until the next seek. */
        Slice value() {
            return large == null ? new Slice(cell.array(), valueOffset, valueLength) : large.flat();
        }

        byte[] copyOfValue() {
            return large == null ? value().toBytes() : large.head(valueLength);
        }

        /** Whether a value of that length would be small under this key. */
        boolean isSmall(int length) {
            return length <= Cells.MAX_SMALL - keyLength;
        }

        /** With {@code keep}, a large value is not copied, so it must never change. */
        void put(Slice key, Slice value, boolean keep) {
            if (isSmall(value.length())) {
                draft(key, value.length()).raw(value.array(), value.offset(), value.length());
                putDraft(value.length());
            } else {
                put(key, keep ? Rope.keeping(value) : Rope.copying(value));
            }
        }

        void put(Slice key, Rope value) {
            if (isSmall(value.length())) {
                put(key, value.flat(), false);
            } else {
                Slice own = Cells.isLarge(address) ? cells.large(address).key() : Slice.of(key.toBytes());
                placed(cells.write(address, new Cells.Large(own, value)), value.length());
            }
        }

        /** A buffer to which to append a small value of that length, for {@link #putDraft}. */
        Out draft(Slice key, int length) {
            draft.truncate(0);
            key.write(draft);
            return draft.varint(length);
        }

        void putDraft(int length) {
            placed(cells.write(address, draft), length);
        }

        void remove() {
            if (found()) {
                size--;
                bytes -= keyLength + valueLength;
                bucket(hash).remove(slot);
                cells.free(address);
            }
            large = null;
        }

        private void placed(int newAddress, int length) {
            Bucket bucket = bucket(hash);
            large = null;
            if (!found()) {
                size++;
                bytes += keyLength + length;
                bucket.add(hash, newAddress);
                if (bucket.crowded()) {
                    splitTo(hash, bucket.depth + 1);
                }
                return;
            }
            bytes += length - valueLength;
            if (newAddress != address) {
                bucket.setAddress(slot, newAddress);
                cells.free(address);
            }
        }
    }
}
