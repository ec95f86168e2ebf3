package dev.weft.store;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The entries whose hashes share their top {@link #depth} bits, packed in one array.
 *
 * <p>An entry is its key's length (4 bytes), its room and its value's length (2 bytes each), the key, and the room,
 * which holds the value. A value that outgrows its room moves to the end of the array, and a full array is repacked. So
 * memory is reused without an allocator, and no step copies more than one bucket.
 */
final class Bucket {
    /** A longer value gets an array of its own. */
    static final int MAX_INLINE = 4096;

    /** A full-grown bucket's array. It is kept through repacks and splits, so that a growing table leaves no old garbage. */
    static final int PAGE_BYTES = 64 << 10;

    /** A bucket splits when its entries take more than this. */
    static final int MAX_BYTES = PAGE_BYTES / 8 * 7;

    private static final int HEADER = 8;
    private static final int CACHE_LINE = 64;
    private static final int TOUCHED_BYTES = 7 * CACHE_LINE;
    private static final int MAX_ENTRIES = 352;

    final int depth;

    /** Open addressing. A slot is 0, or an entry's hash above its offset plus one. At most three quarters are used. */
    private long[] slots = new long[4];

    /** Beside each slot, its value if that is not inline. */
    private @Nullable Large @Nullable [] large;

    private byte[] data = Bytes.NONE;
    private int end;
    private int liveBytes;
    private int count;

    Bucket(int depth) {
        this.depth = depth;
    }

    /** What its entries take, without the large values. */
    int bytes() {
        return liveBytes;
    }

    boolean crowded() {
        return count >= MAX_ENTRIES || (liveBytes > MAX_BYTES && count > 8);
    }

    /** The key's slot, or -1. */
    int find(int hash, Slice key) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (hash(slot) == hash) {
                int from = entry(slot) + HEADER;
                int to = from + keyLength(entry(slot));
                if (Arrays.equals(data, from, to, key.array(), key.offset(), key.offset() + key.length())) {
                    return slot;
                }
            }
        }
        return -1;
    }

    Slice key(int slot) {
        return new Slice(data, entry(slot) + HEADER, keyLength(entry(slot)));
    }

    Slice value(int slot) {
        Large own = large(slot);
        int entry = entry(slot);
        byte[] array = own == null ? data : own.bytes;
        int offset = own == null ? entry + HEADER + keyLength(entry) : 0;
        return new Slice(array, offset, own == null ? Bytes.i32(data, entry + 4) >>> 16 : array.length);
    }

    /** The value, for changing in place. */
    Slice writableValue(int slot) {
        Large own = large(slot);
        if (own != null && own.lent) {
            setLarge(slot, new Large(own.bytes.clone()));
        }
        return value(slot);
    }

    /** A large value's own array, which from now on never changes; null if the value is inline. */
    byte @Nullable [] lend(int slot) {
        Large own = large(slot);
        if (own == null) {
            return null;
        }
        own.lent = true;
        return own.bytes;
    }

    /** Sets the value in the key's slot, or in a new one if that is -1. A whole large array is kept, not copied. */
    void put(int slot, int hash, Slice key, Slice value, boolean keepArray) {
        if (value.length() <= MAX_INLINE) {
            put(slot, hash, key, value, null);
        } else {
            put(slot, hash, key, Slice.of(Bytes.NONE), new Large(keepArray ? value.array() : value.toBytes()));
        }
    }

    private void put(int found, int hash, Slice key, Slice inline, @Nullable Large own) {
        int slot = found;
        int room = inline.length();
        if (slot >= 0 && !suits(slot, inline.length())) {
            room = Math.min(MAX_INLINE, room + room / 8); // a value whose length has changed will change again
            remove(slot);
            slot = -1;
        }
        if (slot < 0) {
            slot = insert(hash, key, roomFor(room));
        }
        int entry = entry(slot);
        Bytes.setI32(data, entry + 4, inline.length() << 16 | room(entry));
        inline.copyTo(data, entry + HEADER + key.length());
        setLarge(slot, own);
    }

    /** Changes an inline value's length and keeps its bytes, if its room suits that length. */
    boolean resize(int slot, int length) {
        boolean fits = large(slot) == null && suits(slot, length);
        if (fits) {
            Bytes.setI32(data, entry(slot) + 4, length << 16 | room(entry(slot)));
        }
        return fits;
    }

    private boolean suits(int slot, int length) {
        int room = room(entry(slot));
        return length <= room && length + 64 >= room / 2;
    }

    /** The first step of a search, for {@link Lookahead}. */
    long firstSlot(int hash) {
        return slots[hash & (slots.length - 1)];
    }

    /** Reads the memory in which the entry with that hash probably lies, without waiting for any of it. */
    int touch(int hash) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        while (slots[slot] != 0 && hash(slot) != hash) {
            slot = (slot + 1) & mask;
        }
        int sum = 0;
        int from = Math.max(0, entry(slot));
        for (int at = from; at < Math.min(end, from + TOUCHED_BYTES); at += CACHE_LINE) {
            sum += data[at];
        }
        return sum;
    }

    void remove(int slot) {
        liveBytes -= span(entry(slot));
        count--;
        int mask = slots.length - 1;
        int hole = slot;
        for (int next = (hole + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - hash(next)) & mask) >= ((next - hole) & mask)) {
                slots[hole] = slots[next];
                setLarge(hole, large(next));
                hole = next;
            }
        }
        slots[hole] = 0;
        setLarge(hole, null);
        if (liveBytes < data.length / 4) {
            repack(0);
        }
    }

    /** Two buckets that take this one's place, by the next bit of the hash. */
    Bucket[] split() {
        Bucket[] halves = {new Bucket(depth + 1), new Bucket(depth + 1)};
        halves[0].data = data;
        halves[1].data = new byte[data.length];
        data = Arrays.copyOf(data, end);
        for (int slot = 0; slot < slots.length; slot++) {
            if (slots[slot] != 0) {
                Bucket half = halves[hash(slot) >>> (31 - depth) & 1];
                Large own = large(slot);
                half.put(-1, hash(slot), key(slot), own == null ? value(slot) : Slice.of(Bytes.NONE), own);
            }
        }
        return halves;
    }

    /** Each entry's unsigned hash, shifted left by 31, with its slot in the low bits; ascending. */
    long[] inHashOrder() {
        return inOrderOf(this::hash);
    }

    private long[] inOrderOf(IntUnaryOperator rank) {
        long[] order = new long[count];
        for (int slot = 0, next = 0; slot < slots.length; slot++) {
            if (slots[slot] != 0) {
                order[next++] = Integer.toUnsignedLong(rank.applyAsInt(slot)) << 31 | slot;
            }
        }
        Arrays.sort(order);
        return order;
    }

    void collect(byte[] prefix, List<Ref> refs) {
        for (int slot = 0; slot < slots.length; slot++) {
            if (slots[slot] != 0 && keyLength(entry(slot)) >= prefix.length) {
                int from = entry(slot) + HEADER;
                if (Arrays.equals(data, from, from + prefix.length, prefix, 0, prefix.length)) {
                    refs.add(new Ref(key(slot).toBytes()));
                }
            }
        }
    }

    void reserve(int bytes) {
        if (bytes > data.length - end) {
            repack(bytes);
        }
    }

    private int insert(int hash, Slice key, int room) {
        int span = HEADER + key.length() + room;
        reserve(span);
        if (++count * 4 > slots.length * 3) {
            growSlots();
        }
        int slot = freeSlot(hash);
        slots[slot] = (long) hash << 32 | (end + 1);
        Bytes.setI32(data, end, key.length());
        Bytes.setI32(data, end + 4, room);
        key.copyTo(data, end + HEADER);
        end += span;
        liveBytes += span;
        return slot;
    }

    private int freeSlot(int hash) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void growSlots() {
        long[] oldSlots = slots;
        @Nullable Large[] oldLarge = large;
        slots = new long[oldSlots.length * 2];
        large = null;
        for (int old = 0; old < oldSlots.length; old++) {
            if (oldSlots[old] != 0) {
                int slot = freeSlot((int) (oldSlots[old] >>> 32));
                slots[slot] = oldSlots[old];
                setLarge(slot, oldLarge == null ? null : oldLarge[old]);
            }
        }
    }

    /** Closes the gaps and leaves room for that many bytes. The array stays if it suits, as it is old to the collector. */
    private void repack(int more) {
        int needed = liveBytes + more;
        int roomy = needed + needed / 16;
        int wanted = roomy > PAGE_BYTES || roomy == 0 ? roomy : Math.min(PAGE_BYTES, Integer.highestOneBit(roomy) * 2);
        boolean suits = roomy <= data.length && data.length <= wanted;
        byte[] old = data;
        if (!suits) {
            data = new byte[wanted];
        }
        end = 0;
        // In the order in which they lie, so that an entry never lands on one that has yet to move.
        for (long next : inOrderOf(this::entry)) {
            int slot = (int) (next & Integer.MAX_VALUE);
            int span = span(old, entry(slot));
            if (old != data || entry(slot) != end) {
                System.arraycopy(old, entry(slot), data, end, span);
                slots[slot] = (long) hash(slot) << 32 | (end + 1);
            }
            end += span;
        }
    }

    private @Nullable Large large(int slot) {
        return large == null ? null : large[slot];
    }

    private void setLarge(int slot, @Nullable Large own) {
        if (large == null && own != null) {
            large = new Large[slots.length];
        }
        if (large != null) {
            large[slot] = own;
        }
    }

    private static int roomFor(int length) {
        return (length + 15) & ~15;
    }

    private int hash(int slot) {
        return (int) (slots[slot] >>> 32);
    }

    private int entry(int slot) {
        return (int) slots[slot] - 1;
    }

    private int keyLength(int entry) {
        return Bytes.i32(data, entry);
    }

    private int room(int entry) {
        return Bytes.i32(data, entry + 4) & 0xFFFF;
    }

    private int span(int entry) {
        return span(data, entry);
    }

    private static int span(byte[] data, int entry) {
        return HEADER + Bytes.i32(data, entry) + (Bytes.i32(data, entry + 4) & 0xFFFF);
    }

    private static final class Large {
        final byte[] bytes;

        /** A scan may be reading it. */
        boolean lent;

        Large(byte[] bytes) {
            this.bytes = bytes;
        }
    }
}
