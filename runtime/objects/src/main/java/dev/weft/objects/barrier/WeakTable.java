package dev.weft.objects.barrier;

import dev.weft.loop.SpinLock;
import dev.weft.values.identity.IdentityHashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Entries by the identity of the objects that they refer to. It keeps no object alive. A look-up takes no lock and allocates
 * nothing, since woven code makes one for a single store. An entry leaves only some time after its object has been collected.
 */
final class WeakTable<E extends WeakReference<Object>> {
    private static final VarHandle HASHES = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int LEAST_SLOTS = 1 << 10;

    /** Open addressing, at most half full. A slot is filled once, its hash last; a hash of 0 marks it as empty. */
    private static final class Table {
        final int[] hashes;
        final WeakReference<?>[] entries;
        int used;

        Table(int slots) {
            hashes = new int[slots];
            entries = new WeakReference<?>[slots];
        }

        void add(int hash, WeakReference<?> entry) {
            int slot = hash & (hashes.length - 1);
            while (hashes[slot] != 0) {
                slot = (slot + 1) & (hashes.length - 1);
            }
            entries[slot] = entry;
            HASHES.setVolatile(hashes, slot, hash);
            used++;
        }
    }

    private final SpinLock adding = new SpinLock();
    private volatile Table table = new Table(LEAST_SLOTS);

    @Nullable
    E get(Object key) {
        return IdentityHashes.mayHaveOne(key) ? find(key) : null;
    }

    @SuppressWarnings("unchecked") // only such entries are added
    private @Nullable E find(Object key) {
        Table now = table;
        int hash = hash(key);
        int mask = now.hashes.length - 1;
        for (int slot = hash & mask, found; (found = (int) HASHES.getVolatile(now.hashes, slot)) != 0; ) {
            if (found == hash && ((E) now.entries[slot]).refersTo(key)) {
                return (E) now.entries[slot];
            }
            slot = (slot + 1) & mask;
        }
        return null;
    }

    /** Returns the key's entry, which is this one unless another thread was first. */
    E add(Object key, E entry) {
        int hash = hash(key);
        try (var _ = adding.lock()) {
            E first = find(key);
            if (first != null) {
                return first;
            }
            if (2 * table.used >= table.hashes.length) {
                table = withoutCollected(table);
            }
            table.add(hash, entry);
            return entry;
        }
    }

    private static Table withoutCollected(Table old) {
        int live = 0;
        for (WeakReference<?> entry : old.entries) {
            live += entry == null || entry.refersTo(null) ? 0 : 1;
        }
        Table table = new Table(Math.max(LEAST_SLOTS, Integer.highestOneBit(3 * live) << 1));
        for (int slot = 0; slot < old.entries.length; slot++) {
            if (old.hashes[slot] != 0 && !old.entries[slot].refersTo(null)) {
                table.add(old.hashes[slot], old.entries[slot]);
            }
        }
        return table;
    }

    private static int hash(Object key) {
        return System.identityHashCode(key) | Integer.MIN_VALUE;
    }
}
