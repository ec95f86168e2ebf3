package dev.weft.store.table;

import static dev.weft.jdk.RawBytes.FIRST_BYTE;

import dev.weft.jdk.RawBytes;
import dev.weft.store.table.Patterns.Pattern;

/**
 * The layout of what a <em>cold</em> entry keeps in memory: all but its value, which is in a file. It begins as a {@link Cell} does, and
 * a cell's view reads its version and its key.
 *
 * <pre>
 * stub  = version:i64 hash:i32 shape:i32 restOfKey location:i64 length:i32 lastRead:u8
 * shape = from the lowest bit: the pattern's number (8), the length of the rest of the key (13), and the value's {@link Summary} (9)
 * </pre>
 *
 * The methods for the fields after the key take the raw address at which that ends.
 */
final class Stub {
    static final int MAX_BYTES = 8192;

    private static final int LENGTH = 8;
    private static final int LAST_READ = 12;
    private static final int FIXED_BYTES = Cell.KEY + LAST_READ + 1;

    static final int MAX_KEY = MAX_BYTES - FIXED_BYTES;

    /** What stands for the value in a table's bytes. A scan writes no more than this in its place. */
    static final int COUNTED_BYTES = 16;

    private static final int KEY_SHIFT = 8;
    private static final int KEY_MASK = 0x1FFF;
    private static final int SUMMARY_SHIFT = 21;

    private Stub() {}

    static int size(Pattern pattern, int keyLength) {
        return FIXED_BYTES + keyLength - pattern.prefix().length;
    }

    /** Fills a raw address that has room for it. */
    static void write(long place, int hash, Pattern pattern, ColdEntry entry) {
        byte[] key = entry.key().bytes();
        int rest = key.length - pattern.prefix().length;
        RawBytes.put64(null, place, entry.version());
        RawBytes.put32(null, place + Cell.HASH, hash);
        RawBytes.put32(
                null, place + Cell.SHAPE, pattern.number() | rest << KEY_SHIFT | entry.summary() << SUMMARY_SHIFT);
        RawBytes.copy(key, FIRST_BYTE + key.length - rest, null, place + Cell.KEY, rest);
        long afterKey = place + Cell.KEY + rest;
        RawBytes.put64(null, afterKey, entry.location());
        RawBytes.put32(null, afterKey + LENGTH, entry.length());
        setLastRead(afterKey, 0);
    }

    static int restOfKey(int shape) {
        return (shape >>> KEY_SHIFT) & KEY_MASK;
    }

    static int summary(int shape) {
        return shape >>> SUMMARY_SHIFT;
    }

    static long location(long afterKey) {
        return RawBytes.get64(null, afterKey);
    }

    static int length(long afterKey) {
        return (int) RawBytes.get32(null, afterKey + LENGTH);
    }

    static int lastRead(long afterKey) {
        return (int) RawBytes.get8(null, afterKey + LAST_READ) & 0xFF;
    }

    static void setLastRead(long afterKey, int tick) {
        RawBytes.put8(null, afterKey + LAST_READ, tick);
    }
}
