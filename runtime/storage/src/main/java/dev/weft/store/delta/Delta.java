package dev.weft.store.delta;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs that a new value shares with the old one. The output is a list of steps: literal bytes, then the
 * length and (unless that is 0) the old offset of a run to copy.
 *
 * <p>A run is looked for at the shift of the run before, which finds changes in place, and at the shift that lines up
 * the two ends, which finds one insertion or removal. Only if those keep failing is a sample of the old value indexed.
 */
public final class Delta {
    private static final int MIN_RUN = 8;
    private static final int SURE_RUN = 32;
    private static final int MISSES_BEFORE_INDEX = 16;
    private static final int MIN_INDEXED_BYTES = 512;
    private static final int MAX_SAMPLES = 4096;

    /** From this length on the JDK compares sooner. */
    private static final int LONG_RUN = 256;

    private byte[] old = Bytes.NONE;
    private int oldStart;
    private int oldLength;
    private byte[] value = Bytes.NONE;
    private @Nullable Long2IntOpenHashMap samples;

    /** The longest run found at the present place, and its old offset minus its new one. */
    private int run;

    private int shift;

    /** Appends the steps from that range to the new value. False if it gave up, as the buffer would pass the limit. */
    public boolean write(byte[] from, int offset, int length, byte[] to, Out out, int limit) {
        old = from;
        oldStart = offset;
        oldLength = length;
        value = to;
        shift = 0;
        boolean whole = write(out, limit);
        old = Bytes.NONE;
        value = Bytes.NONE;
        samples = null;
        return whole;
    }

    private boolean write(Out out, int limit) {
        int endShift = oldLength - value.length;
        int covered = 0;
        int misses = 0;
        for (int at = 0; at <= value.length - MIN_RUN; ) {
            run = 0;
            consider(at, shift);
            if (endShift != shift) {
                consider(at, endShift);
            }
            if (misses >= MISSES_BEFORE_INDEX && oldLength >= MIN_INDEXED_BYTES && at <= value.length - SURE_RUN) {
                consider(at, samples().get(fingerprint(value, at)) - at);
            }
            if (run == 0) {
                // Ever longer strides through new content. Odd, so that they still meet the samples.
                at += 4 + ((misses++ >> 8) | 1);
                continue;
            }
            int from = at;
            while (from > covered && from + shift > 0 && value[from - 1] == old[oldStart + from + shift - 1]) {
                from--;
            }
            if (from - covered > limit - out.size()) {
                return false;
            }
            at += run;
            literal(out, covered, from).varint(at - from).varint(from + shift);
            covered = at;
            misses = run >= SURE_RUN ? 0 : misses + 1;
        }
        if (value.length - covered > limit - out.size()) {
            return false;
        }
        if (covered < value.length) {
            literal(out, covered, value.length).varint(0);
        }
        return true;
    }

    private Out literal(Out out, int from, int to) {
        return out.varint(to - from).raw(value, from, to - from);
    }

    private void consider(int at, int candidate) {
        int from = at + candidate;
        if (from < 0 || from > oldLength - MIN_RUN || Bytes.i64(old, oldStart + from) != Bytes.i64(value, at)) {
            return;
        }
        int most = Math.min(oldLength - from, value.length - at);
        int length = Bytes.sharedLength(old, oldStart + from, value, at, Math.min(most, LONG_RUN));
        if (length == LONG_RUN) {
            int same = Arrays.mismatch(old, oldStart + from, oldStart + oldLength, value, at, value.length);
            length = same < 0 ? most : same;
        }
        if (length > run) {
            run = length;
            shift = candidate;
        }
    }

    private Long2IntOpenHashMap samples() {
        if (samples == null) {
            int stride = Math.max(SURE_RUN, Integer.highestOneBit(oldLength / MAX_SAMPLES) * 2);
            samples = new Long2IntOpenHashMap(oldLength / stride);
            samples.defaultReturnValue(-1);
            for (int at = 0; at <= oldLength - SURE_RUN; at += stride) {
                samples.put(fingerprint(old, oldStart + at), at);
            }
        }
        return samples;
    }

    private static long fingerprint(byte[] bytes, int at) {
        long print = 0;
        for (int i = 0; i < SURE_RUN; i += 8) {
            print = Long.rotateLeft(print * 0x9E3779B97F4A7C15L, 23) ^ Bytes.i64(bytes, at + i);
        }
        return print;
    }

    /** Takes the parts of a new value, in order. */
    public interface Follower {
        void literal(byte[] bytes, int offset, int length);

        void run(int from, int length);
    }

    /** Reads steps to the end of the input. Those that do not fit both lengths are an IllegalArgumentException. */
    public static void follow(In steps, int oldLength, int newLength, Follower follower) {
        int left = newLength;
        while (steps.remaining() > 0) {
            int literal = steps.count();
            int offset = steps.skip(literal);
            int run = steps.count();
            int from = run > 0 ? steps.count() : 0;
            if (from > oldLength - run || run > left - literal) {
                throw new IllegalArgumentException("malformed change: it goes past the end of a value");
            }
            left -= literal + run;
            follower.literal(steps.array(), offset, literal);
            if (run > 0) {
                follower.run(from, run);
            }
        }
        if (left != 0) {
            throw new IllegalArgumentException("malformed change: it makes " + left + " bytes too few");
        }
    }
}
