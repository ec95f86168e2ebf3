package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the entries of one class have in common, which their {@link Cell}s leave out: the class's name in the key, and in the value the
 * names of classes and fields, and whatever still has its first value. The first entry of a class that a store sees is that class's
 * <em>pattern</em> for good.
 *
 * <p>Recovery fills tables on several threads, so any thread may call this. A pattern never changes, so reading one needs no lock.
 */
final class Patterns {
    private static final int SLOTS = 256;
    private static final int PROBES = 8;

    /** For a key that names no class, and for a class that finds no slot. */
    private static final Pattern NONE = new Pattern(0, Bytes.NONE, new byte[Cell.MAX_ENTRY]);

    /**
     * @param prefix of its keys, with the zero byte that ends the class's name
     * @param value with zeros after it, so that it is as long as any value in a cell
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Pattern(int number, byte[] prefix, byte[] value) {}

    /** By the hash of the prefix. */
    private final @Nullable Pattern[] slots = new Pattern[SLOTS];

    Patterns() {
        slots[0] = NONE;
    }

    @SuppressWarnings("NullAway") // a cell names only a pattern that it was made with
    Pattern get(int number) {
        return slots[number];
    }

    /** The entry becomes the pattern if its class has none yet. */
    synchronized Pattern find(byte[] key, int keyAt, int keyLength, byte[] value, int valueAt, int valueLength) {
        int prefixEnd = Bytes.indexOf(key, 0, keyAt) + 1;
        if (prefixEnd == 0 || prefixEnd > keyAt + keyLength) {
            return NONE;
        }
        int hash = (int) (Ref.hash(key, keyAt, prefixEnd) >>> Integer.SIZE);
        for (int probe = 0; probe < PROBES; probe++) {
            int slot = (hash + probe) & (SLOTS - 1);
            Pattern pattern = slots[slot];
            if (pattern == null) {
                pattern = new Pattern(slot, Arrays.copyOfRange(key, keyAt, prefixEnd), new byte[Cell.MAX_ENTRY]);
                System.arraycopy(value, valueAt, pattern.value, 0, valueLength);
                slots[slot] = pattern;
            }
            if (Arrays.equals(pattern.prefix, 0, pattern.prefix.length, key, keyAt, prefixEnd)) {
                return pattern;
            }
        }
        return NONE;
    }
}
