package dev.weft.store;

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
final class Delta {
    private static final int MIN_RUN = 8;
    private static final int SURE_RUN = 32;
    private static final int MISSES_BEFORE_INDEX = 64;
    private static final int MIN_INDEXED_BYTES = 512;
    private static final int MAX_SAMPLES = 4096;
    private static final int SPARE_BYTES = 4096;

    private final byte[] old;
    private final int oldStart;
    private final int oldLength;
    private final byte[] value;
    private @Nullable Long2IntOpenHashMap samples;

    /** The longest run found at the present place, and its old offset minus its new one. */
    private int run;

    private int shift;

    private Delta(Slice old, byte[] value) {
        this.old = old.array();
        this.oldStart = old.offset();
        this.oldLength = old.length();
        this.value = value;
    }

    static void write(Slice old, byte[] value, Out out) {
        new Delta(old, value).write(out);
    }

    private void write(Out out) {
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
                at += (misses++ >> 8) | 1;
                continue;
            }
            int from = at;
            while (from > covered && from + shift > 0 && value[from - 1] == old[oldStart + from + shift - 1]) {
                from--;
            }
            at += run;
            literal(out, covered, from).varint(at - from).varint(from + shift);
            covered = at;
            misses = run >= SURE_RUN ? 0 : misses + 1;
        }
        if (covered < value.length) {
            literal(out, covered, value.length).varint(0);
        }
    }

    /** Steps that become huge get room for the whole value at once, which is cheaper than doubling. */
    private Out literal(Out out, int from, int to) {
        if (out.size() <= Bytes.HUGE && out.size() + to - from > Bytes.HUGE) {
            out.reserve(value.length + SPARE_BYTES);
        }
        return out.varint(to - from).raw(value, from, to - from);
    }

    private void consider(int at, int candidate) {
        int from = at + candidate;
        if (from < 0 || from > oldLength - MIN_RUN || Bytes.i64(old, oldStart + from) != Bytes.i64(value, at)) {
            return;
        }
        int same = Arrays.mismatch(old, oldStart + from, oldStart + oldLength, value, at, value.length);
        int length = same < 0 ? value.length - at : same;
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

    /** Checks the steps against both lengths. True if they leave every run where it is. */
    static boolean check(Slice steps, int oldLength, int newLength) {
        In in = steps.in();
        boolean inPlace = true;
        long at = 0;
        while (in.remaining() > 0) {
            at += Slice.read(in).length();
            int run = in.count();
            if (run > 0) {
                int from = in.count();
                if (from > oldLength - run) {
                    throw new IllegalArgumentException("malformed change: it copies from past the old value's end");
                }
                inPlace &= from == at;
                at += run;
            }
        }
        if (at != newLength) {
            throw new IllegalArgumentException("malformed change: it makes " + at + " bytes, not " + newLength);
        }
        return inPlace;
    }

    /** Follows checked steps. With no old value, the target is the old value and the steps are in place. */
    static void apply(Slice steps, @Nullable Slice old, Slice target) {
        In in = steps.in();
        int at = target.offset();
        while (in.remaining() > 0) {
            Slice literal = Slice.read(in);
            literal.copyTo(target.array(), at);
            at += literal.length();
            int run = in.count();
            int from = run > 0 ? in.count() : 0;
            if (old != null) {
                System.arraycopy(old.array(), old.offset() + from, target.array(), at, run);
            }
            at += run;
        }
    }
}
