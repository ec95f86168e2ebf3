package dev.weft.thread.call;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Arrays in which {@link BriefVisit}s have had small states. A visit needs two of one length, and most objects of a class have the same.
 * They are not wiped, so whoever takes one must fill all of it. Used under the loop lock.
 */
final class SpareStates implements IntFunction<byte[]> {
    /** It never holds more than 1 MB. */
    static final int MOST_BYTES = 1_000;

    /** Two places for each length. */
    private final byte[] @Nullable [] arrays = new byte[2 * (MOST_BYTES + 1)][];

    /** Gives an array of that length, which is now the caller's. */
    @Override
    public byte[] apply(int length) {
        if (length <= MOST_BYTES) {
            int place = arrays[2 * length] != null ? 2 * length : 2 * length + 1;
            byte[] array = arrays[place];
            if (array != null) {
                arrays[place] = null;
                return array;
            }
        }
        return new byte[length];
    }

    /** Nothing else may refer to the array, which has at most {@link #MOST_BYTES}. */
    void add(byte[] array) {
        int first = 2 * array.length;
        arrays[arrays[first] == null ? first : first + 1] = array;
    }
}
