package dev.weft.store.table;

import dev.weft.store.delta.Slice;
import java.util.List;

/**
 * What a walk through many keys may ask of each value, and so must not need the disk for: its first byte, and whether its last four
 * are not all zero. It is a number of nine bits.
 */
final class Summary {
    private static final int TRAILER = 1 << Byte.SIZE;

    private Summary() {}

    static int of(List<Slice> pieces) {
        int first = pieces.stream()
                .filter(piece -> piece.length() > 0)
                .mapToInt(piece -> piece.array()[piece.offset()] & 0xFF)
                .findFirst()
                .orElse(0);
        return first | (endsInNonZero(pieces) ? TRAILER : 0);
    }

    static int firstByte(int summary) {
        return summary & 0xFF;
    }

    static boolean hasTrailer(int summary) {
        return (summary & TRAILER) != 0;
    }

    private static boolean endsInNonZero(List<Slice> pieces) {
        int left = Integer.BYTES;
        for (Slice piece : pieces.reversed()) {
            for (int at = piece.length() - 1; at >= 0; at--) {
                if (left-- == 0 || piece.array()[piece.offset() + at] != 0) {
                    return left >= 0;
                }
            }
        }
        return false;
    }
}
