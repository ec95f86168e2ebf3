package dev.weft.thread.message;

import dev.weft.model.Stamp;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Arrays;

/**
 * Records that a thread or an object has seen, and that may not be saved yet. Immutable. A shard saves in order, so one
 * entry, the highest, stands for all of a shard's records in one term.
 */
public final class Deps implements Writable {
    public static final Deps NONE = new Deps(new long[0], 0);

    private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    /** Pairs of a {@linkplain #key(int, int) key} and a stamp, sorted by key. */
    private final long[] pairs;

    private final int size;

    /**
     * A cache for {@code SaveTracker.unsavedOf}: what the save tracker knew when it last found every entry unsaved, or
     * 0.
     */
    private long checkedAt;

    /** Chooses entries. */
    public interface Filter {
        boolean keeps(int shard, long stamp);
    }

    private Deps(long[] pairs, int size) {
        this.pairs = pairs;
        this.size = size;
    }

    public static Deps of(int shard, long stamp) {
        return new Deps(new long[] {key(shard, Stamp.term(stamp)), stamp}, 1);
    }

    /** Entries of one shard and term have the same key. */
    public static long key(int shard, int term) {
        return (long) shard << 32 | term;
    }

    static Deps read(In in) {
        int size = in.count();
        if (size == 0) {
            return NONE;
        }
        int at = in.skip(Math.multiplyExact(size, ENTRY_BYTES));
        long[] pairs = new long[2 * size];
        for (int i = 0; i < pairs.length; i += 2, at += ENTRY_BYTES) {
            pairs[i + 1] = Bytes.i64(in.array(), at + Integer.BYTES);
            pairs[i] = key(Bytes.i32(in.array(), at), Stamp.term(pairs[i + 1]));
        }
        return new Deps(pairs, size);
    }

    /** For messages, where time counts for more than size. */
    @Override
    public void write(Out out) {
        out.varint(size);
        for (int i = 0; i < size; i++) {
            out.i32(shard(i)).i64(stamp(i));
        }
    }

    public static Deps readStored(In in) {
        int size = in.count();
        if (size == 0) {
            return NONE;
        }
        long[] pairs = new long[2 * size];
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = in.count();
            pairs[i + 1] = Stamp.of(in.count(), in.varint());
            pairs[i] = key(shard, Stamp.term(pairs[i + 1]));
        }
        return new Deps(pairs, size);
    }

    /** Part of the stored format. */
    public void writeStored(Out out) {
        out.varint(size);
        for (int i = 0; i < size; i++) {
            out.varint(shard(i)).varint(Stamp.term(stamp(i))).varint(Stamp.index(stamp(i)));
        }
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Whether every entry was found unsaved at that version of the member's knowledge. */
    public boolean wasCheckedAt(long version) {
        return checkedAt == version;
    }

    public void markCheckedAt(long version) {
        checkedAt = version;
    }

    public int shard(int index) {
        return (int) (pairs[2 * index] >>> 32);
    }

    public long stamp(int index) {
        return pairs[2 * index + 1];
    }

    private long key(int index) {
        return index == size ? Long.MAX_VALUE : pairs[2 * index];
    }

    /** Gives one of the two sets if it stands for the other. */
    public Deps union(Deps other) {
        if (other == this || other.size == 0) {
            return this;
        }
        if (size == 0) {
            return other;
        }
        int count = 0;
        boolean needsMine = false;
        boolean needsTheirs = false;
        for (int i = 0, j = 0; i < size || j < other.size; count++) {
            long myKey = key(i);
            long theirKey = other.key(j);
            long mine = myKey <= theirKey ? stamp(i++) : -1;
            long theirs = theirKey <= myKey ? other.stamp(j++) : -1;
            needsMine |= mine > theirs;
            needsTheirs |= theirs > mine;
        }
        return !needsTheirs ? this : !needsMine ? other : merge(other, count);
    }

    private Deps merge(Deps other, int count) {
        long[] merged = new long[2 * count];
        for (int i = 0, j = 0, at = 0; at < merged.length; at += 2) {
            long mine = key(i);
            long theirs = other.key(j);
            merged[at] = Math.min(mine, theirs);
            merged[at + 1] = Math.max(mine <= theirs ? stamp(i++) : 0, theirs <= mine ? other.stamp(j++) : 0);
        }
        Deps union = new Deps(merged, count);
        union.checkedAt = checkedAt == other.checkedAt ? checkedAt : 0;
        return union;
    }

    /** The union with that one record. */
    public Deps with(int shard, long stamp) {
        long key = key(shard, Stamp.term(stamp));
        int index = 0;
        while (key(index) < key) {
            index++;
        }
        boolean replaces = key(index) == key;
        if (replaces && stamp(index) >= stamp) {
            return this;
        }
        int count = replaces ? size : size + 1;
        int after = count - index - 1;
        long[] all = Arrays.copyOf(pairs, 2 * count);
        System.arraycopy(pairs, 2 * (size - after), all, 2 * index + 2, 2 * after);
        all[2 * index] = key;
        all[2 * index + 1] = stamp;
        return new Deps(all, count);
    }

    /** Without the entry for that shard and term. */
    public Deps without(int shard, int term) {
        for (int i = 0; i < size; i++) {
            if (shard(i) == shard && Stamp.term(stamp(i)) == term) {
                long[] kept = Arrays.copyOf(pairs, 2 * size - 2);
                System.arraycopy(pairs, 2 * i + 2, kept, 2 * i, kept.length - 2 * i);
                return new Deps(kept, size - 1);
            }
        }
        return this;
    }

    /** The entries that the other set does not stand for. */
    public Deps beyond(Deps other) {
        int[] at = {0};
        return filter((shard, stamp) -> {
            long key = key(shard, Stamp.term(stamp));
            while (other.key(at[0]) < key) {
                at[0]++;
            }
            return other.key(at[0]) != key || other.stamp(at[0]) < stamp;
        });
    }

    /** Asks about each entry once, in order. Gives this very set if all stay. */
    public Deps filter(Filter filter) {
        long[] kept = pairs;
        int count = 0;
        for (int i = 0; i < size; i++) {
            if (filter.keeps(shard(i), stamp(i))) {
                if (count < i) {
                    kept = kept == pairs ? Arrays.copyOf(pairs, 2 * (count + size - i)) : kept;
                    kept[2 * count] = pairs[2 * i];
                    kept[2 * count + 1] = pairs[2 * i + 1];
                }
                count++;
            }
        }
        return count == size ? this : count == 0 ? NONE : new Deps(kept, count);
    }

    public boolean any(Filter filter) {
        return first(filter, 0) < size;
    }

    /** The index of the first entry from there on that the filter keeps, or the size. */
    public int first(Filter filter, int from) {
        int index = from;
        while (index < size && !filter.keeps(shard(index), stamp(index))) {
            index++;
        }
        return index;
    }
}
