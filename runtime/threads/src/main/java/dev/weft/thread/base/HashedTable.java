package dev.weft.thread.base;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds values by keys that they hold themselves, with linear probing. The keys' hashes lie in one array, so a search reads no object
 * but the one that it finds, and an entry is no object for the collector to trace.
 */
public abstract class HashedTable<K, V> {
    private static final int FEWEST_SLOTS = 64;

    /** For each slot, 32 bits of its key's hash, or 0 if it is free. The low bits say where a search for the key begins. */
    private int[] tags = new int[FEWEST_SLOTS];

    private @Nullable Object[] values = new Object[FEWEST_SLOTS];
    private int size;

    protected abstract long hash(K key);

    protected abstract K keyOf(V value);

    public final @Nullable V get(K key) {
        int slot = find(tag(key), key);
        return tags[slot] == 0 ? null : valueAt(slot);
    }

    /**
     * Null if no key has that hash. Otherwise it is nearly always the value of the one that has, and the caller must check. Unlike
     * {@link #get}, it makes no virtual call and reads both arrays at once.
     */
    @SuppressWarnings("unchecked") // only put brings values
    public final @Nullable V likely(long hash) {
        int tag = tagOf(hash);
        int slot = home(tag);
        while (values[slot] != null && tags[slot] != tag) {
            slot = next(slot);
        }
        return (V) values[slot];
    }

    /** Replaces the value that has the same key, if there is one. */
    public final void put(V value) {
        K key = keyOf(value);
        int tag = tag(key);
        int slot = find(tag, key);
        size += tags[slot] == 0 ? 1 : 0;
        tags[slot] = tag;
        values[slot] = value;
        if (size > tags.length / 8 * 5) {
            resize(2 * tags.length);
        }
    }

    /** Returns false, and changes nothing, unless this is the value that its key has. */
    public final boolean remove(V value) {
        int tag = tag(keyOf(value));
        int slot = probe(tag, home(tag));
        while (tags[slot] != 0 && !value.equals(values[slot])) {
            slot = probe(tag, next(slot));
        }
        if (tags[slot] == 0) {
            return false;
        }
        free(slot);
        if (--size < tags.length / 16 && tags.length > FEWEST_SLOTS) {
            resize(tags.length / 2);
        }
        return true;
    }

    public final int size() {
        return size;
    }

    /** A copy. */
    public final List<V> values() {
        List<V> all = new ArrayList<>(size);
        for (int slot = 0; slot < tags.length; slot++) {
            if (tags[slot] != 0) {
                all.add(valueAt(slot));
            }
        }
        return all;
    }

    private int tag(K key) {
        return tagOf(hash(key));
    }

    private static int tagOf(long hash) {
        return (int) HashCommon.mix(hash) | Integer.MIN_VALUE;
    }

    private int home(int tag) {
        return tag & (tags.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (tags.length - 1);
    }

    @SuppressWarnings("unchecked") // only put brings values
    private V valueAt(int slot) {
        return (V) Objects.requireNonNull(values[slot]);
    }

    /** The key's slot, or else the free one that it would get. */
    private int find(int tag, K key) {
        int slot = probe(tag, home(tag));
        while (tags[slot] != 0 && !keyOf(valueAt(slot)).equals(key)) {
            slot = probe(tag, next(slot));
        }
        return slot;
    }

    /** The first slot from that one on that has the tag or is free. */
    private int probe(int tag, int from) {
        int slot = from;
        while (tags[slot] != tag && tags[slot] != 0) {
            slot = next(slot);
        }
        return slot;
    }

    /** Moves later entries back, so that no free slot lies between any entry and its home. */
    private void free(int slot) {
        int mask = tags.length - 1;
        int gap = slot;
        for (int later = next(gap); tags[later] != 0; later = next(later)) {
            if (((later - home(tags[later])) & mask) >= ((later - gap) & mask)) {
                tags[gap] = tags[later];
                values[gap] = values[later];
                gap = later;
            }
        }
        tags[gap] = 0;
        values[gap] = null;
    }

    private void resize(int slots) {
        int[] oldTags = tags;
        @Nullable Object[] oldValues = values;
        tags = new int[slots];
        values = new Object[slots];
        for (int old = 0; old < oldTags.length; old++) {
            if (oldTags[old] != 0) {
                int slot = probe(0, home(oldTags[old]));
                tags[slot] = oldTags[old];
                values[slot] = oldValues[old];
            }
        }
    }
}
