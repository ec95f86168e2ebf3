package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Leaves out of a cell what the entries of one class have in common: the class's name in the key, and in the value the names of
 * classes and fields, and whatever still has its first value. The first entry of a class that a store sees is that class's
 * <em>pattern</em> for good. A <em>packed</em> cell has only those words of a value, of eight bytes each, that differ from the pattern's.
 *
 * <pre>
 * packed = 0 pattern:u8 keyLength:u8 valueLength:u16 restOfKey mask word* restOfValue
 * mask   = a bit for each word that both values have, set if the word follows
 * </pre>
 *
 * No key is empty, so any other cell is a plain entry. Packed cells never leave the process, and so are part of no format.
 * Recovery fills tables on several threads, so any thread may call this.
 */
final class Patterns {
    private static final int HEAD_BYTES = 5;
    private static final int SLOTS = 256;
    private static final int PROBES = 8;

    /** The largest length that takes one byte in an entry. A small value's takes at most two. */
    private static final int SHORT = 127;

    /** @param prefix of its keys, with the zero byte that ends the class's name */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Pattern(byte[] prefix, byte[] value) {
        /** How many bytes of a value of that length the mask covers. */
        int compared(int valueLength) {
            return Math.min(valueLength, value.length) & -Long.BYTES;
        }
    }

    /** By the hash of the prefix. A class that finds no slot has no pattern. */
    private final AtomicReferenceArray<Pattern> slots = new AtomicReferenceArray<>(SLOTS);

    /** Writes the small entry's packed cell into the room behind it, and returns its length, or 0 if that would be no shorter. */
    int pack(Out entry) {
        int end = entry.size();
        int keyLength = entry.array()[0];
        if (keyLength < 0) {
            return 0;
        }
        entry.reserve(HEAD_BYTES + end + end / Long.SIZE);
        byte[] bytes = entry.array();
        int keyEnd = 1 + keyLength;
        int value = keyEnd + (bytes[keyEnd] < 0 ? 2 : 1);
        int slot = find(bytes, keyEnd, value, end);
        if (slot < 0) {
            return 0;
        }
        Pattern pattern = slots.get(slot);
        bytes[end] = 0;
        Bytes.setI32(bytes, end + 1, slot | keyLength << 8 | (end - value) << 16);
        int at = copy(bytes, 1 + pattern.prefix.length, keyEnd, end + HEAD_BYTES);
        int compared = pattern.compared(end - value);
        at = writeWords(pattern.value, compared / Long.BYTES, bytes, value, at);
        int length = copy(bytes, value + compared, end, at) - end;
        return length < end ? length : 0;
    }

    /** Writes the mask and the words, and returns where they end. Which words differ cannot be predicted, so it does not branch on that. */
    private static int writeWords(byte[] pattern, int words, byte[] bytes, int value, int start) {
        int at = start + Math.ceilDiv(words, Byte.SIZE);
        for (int first = 0; first < words; first += Long.SIZE) {
            int count = Math.min(Long.SIZE, words - first);
            int from = first * Long.BYTES;
            long mask = 0;
            for (int i = 0; i < count; i++) {
                int offset = from + i * Long.BYTES;
                long difference = Bytes.i64(bytes, value + offset) ^ Bytes.i64(pattern, offset);
                mask |= (difference | -difference) >>> 63 << i;
            }
            for (int i = 0; i < count; i += Byte.SIZE) {
                bytes[start + (first + i) / Byte.SIZE] = (byte) (mask >>> i);
            }
            for (; mask != 0; mask &= mask - 1, at += Long.BYTES) {
                Bytes.setI64(bytes, at, Bytes.i64(bytes, value + from + Long.BYTES * Long.numberOfTrailingZeros(mask)));
            }
        }
        return at;
    }

    /** The reverse, over a copy of the pattern. */
    private static int readWords(int words, byte[] bytes, int value, int start) {
        int at = start + Math.ceilDiv(words, Byte.SIZE);
        for (int first = 0; first < words; first += Long.SIZE) {
            int from = value + first * Long.BYTES;
            long mask = Bytes.i64(bytes, start + first / Byte.SIZE) & (-1L >>> Math.max(0, first + Long.SIZE - words));
            for (; mask != 0; mask &= mask - 1, at += Long.BYTES) {
                Bytes.setI64(bytes, from + Long.BYTES * Long.numberOfTrailingZeros(mask), Bytes.i64(bytes, at));
            }
        }
        return at;
    }

    /** The buffer ends with a cell, which starts there. If that is packed, its entry takes its place. */
    void unpack(Out buffer, int start) {
        long head = Bytes.i64(buffer.array(), start);
        int length = unpackedLength(head);
        if (length == 0) {
            return;
        }
        buffer.reserve(length + Long.BYTES);
        byte[] bytes = buffer.array();
        int end = start + length;
        var _ = copy(bytes, start + HEAD_BYTES, buffer.size(), end);
        Pattern pattern = slots.get((int) (head >>> 8) & 0xFF);
        int valueLength = valueLength(head);
        int value = end - valueLength;

        bytes[start] = (byte) keyLength(head);
        System.arraycopy(pattern.prefix, 0, bytes, start + 1, pattern.prefix.length);
        int at = end + keyLength(head) - pattern.prefix.length;
        int keyEnd = copy(bytes, end, at, start + 1 + pattern.prefix.length);
        if (valueLength > SHORT) {
            bytes[keyEnd] = (byte) (valueLength | 0x80);
            bytes[keyEnd + 1] = (byte) (valueLength >>> 7);
        } else {
            bytes[keyEnd] = (byte) valueLength;
        }

        int compared = pattern.compared(valueLength);
        System.arraycopy(pattern.value, 0, bytes, value, compared);
        at = readWords(compared / Long.BYTES, bytes, value, at);
        buffer.truncate(copy(bytes, at, at + valueLength - compared, value + compared));
    }

    /** The length of the entry whose cell starts with these eight bytes, or 0 if that is not packed. */
    static int unpackedLength(long head) {
        int valueLength = valueLength(head);
        return (byte) head != 0 ? 0 : 1 + keyLength(head) + (valueLength > SHORT ? 2 : 1) + valueLength;
    }

    private static int keyLength(long head) {
        return (int) (head >>> 16) & 0xFF;
    }

    private static int valueLength(long head) {
        return (int) (head >>> 24) & 0xFFFF;
    }

    /** The slot of the entry's pattern, or -1. The entry becomes the pattern if its class has none yet. */
    private int find(byte[] entry, int keyEnd, int value, int end) {
        int prefixEnd = Bytes.indexOf(entry, 0, 1) + 1;
        if (prefixEnd == 0 || prefixEnd > keyEnd) {
            return -1;
        }
        int hash = (int) (Ref.hash(entry, 1, prefixEnd) >>> Integer.SIZE);
        for (int probe = 0; probe < PROBES; probe++) {
            int slot = (hash + probe) & (SLOTS - 1);
            if (slots.get(slot) == null) {
                var first = new Pattern(Arrays.copyOfRange(entry, 1, prefixEnd), Arrays.copyOfRange(entry, value, end));
                slots.compareAndSet(slot, null, first);
            }
            byte[] prefix = slots.get(slot).prefix;
            if (Arrays.equals(prefix, 0, prefix.length, entry, 1, prefixEnd)) {
                return slot;
            }
        }
        return -1;
    }

    /** Copies a range within the array, and returns where the copy ends. */
    private static int copy(byte[] bytes, int from, int to, int target) {
        System.arraycopy(bytes, from, bytes, target, to - from);
        return target + to - from;
    }
}
