package dev.weft.objects;

import dev.weft.thread.state.SavedLocals;
import dev.weft.values.Values;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a waiting frame in a form that is not tied to its process. To all other code the bytes are opaque.
 *
 * <pre>
 * flags     1 byte: 1 if it has extras, and otherwise 0
 * place     8 bytes: the hash of its name
 * name      a {@link FramePlace}, with its length. A reader that knows the place skips it
 * extras    with their length, for a frame that needs its object; see {@link MovingFrames}
 * numbers   two for each site of the place, as zigzag varints
 * objects   two for each site, as one graph, so that two variables which are one object stay one. Empty if all are null
 * </pre>
 */
final class FrameBytes {
    private static final byte HAS_EXTRAS = 1;

    private final Values values;
    private final Scratch scratch = new Scratch();

    FrameBytes(Values values) {
        this.values = values;
    }

    /** What all frames at the place begin with. */
    static byte[] startOf(FramePlace place) {
        return new Out().u8(0).i64(place.hash()).bytes(place.toBytes()).toBytes();
    }

    /** @param start see {@link #startOf} */
    static byte[] withExtras(byte[] start, byte[] extras) {
        return new Out()
                .u8(HAS_EXTRAS)
                .raw(start, 1, start.length - 1)
                .bytes(extras)
                .toBytes();
    }

    static In extrasOf(byte[] frame) {
        if (frame[0] != HAS_EXTRAS) {
            throw new IllegalArgumentException("a tail needs no object");
        }
        In in = afterHash(frame);
        in.skip(in.count());
        return new In(in.bytes());
    }

    /** Two for each site, outermost first. */
    static @Nullable Object[] objectsOf(SavedLocals locals) {
        return Stream.iterate(locals, Objects::nonNull, SavedLocals::next)
                .flatMap(next -> Stream.of(next.object0(), next.object1()))
                .toArray();
    }

    /** The same numbers, with those in place of its {@linkplain #objectsOf objects}. */
    static SavedLocals withObjects(SavedLocals locals, @Nullable Object[] objects) {
        List<SavedLocals> all =
                Stream.iterate(locals, Objects::nonNull, SavedLocals::next).toList();
        SavedLocals made = null;
        for (int i = all.size() - 1; i >= 0; i--) {
            SavedLocals old = all.get(i);
            int at = SavedLocals.WIDTH * i;
            made = new SavedLocals(old.site(), old.number0(), old.number1(), objects[at], objects[at + 1], made);
        }
        return Objects.requireNonNull(made);
    }

    /**
     * @param start see {@link #startOf}
     * @param what names the values in a refusal
     */
    byte[] write(byte[] start, int sites, SavedLocals locals, String what) {
        Out out = scratch.take().raw(start, 0, start.length);
        @Nullable Object[] objects = null;
        int index = 0;
        for (SavedLocals next = locals; next != null; next = next.next(), index += SavedLocals.WIDTH) {
            out.varint(zigzag(next.number0())).varint(zigzag(next.number1()));
            if (next.object0() != null || next.object1() != null) {
                objects = objects == null ? new Object[SavedLocals.WIDTH * sites] : objects;
                objects[index] = next.object0();
                objects[index + 1] = next.object1();
            }
        }
        if (objects != null) {
            values.write(out, objects, what);
        }
        return scratch.finish(out);
    }

    static long hashOfPlace(byte[] frame) {
        if ((frame[0] & ~HAS_EXTRAS) != 0) {
            throw new IllegalArgumentException("a frame has the unknown flags " + frame[0]);
        }
        return Bytes.i64(frame, 1);
    }

    static FramePlace placeOf(byte[] frame) {
        In in = afterHash(frame);
        in.count();
        return FramePlace.read(in);
    }

    /** @param place the frame's own */
    SavedLocals localsOf(byte[] frame, FramePlace place) {
        In in = afterHash(frame);
        in.skip(in.count());
        if (frame[0] == HAS_EXTRAS) {
            in.skip(in.count());
        }
        long[] numbers = new long[SavedLocals.WIDTH * place.sites().size()];
        for (int i = 0; i < numbers.length; i++) {
            long word = in.varint();
            numbers[i] = (word >>> 1) ^ -(word & 1);
        }
        @Nullable Object[] objects = in.remaining() == 0 ? null : values.read(in);
        SavedLocals locals = null;
        for (int i = numbers.length - SavedLocals.WIDTH; i >= 0; i -= SavedLocals.WIDTH) {
            locals = new SavedLocals(
                    place.sites().get(i / SavedLocals.WIDTH),
                    numbers[i],
                    numbers[i + 1],
                    objects == null ? null : objects[i],
                    objects == null ? null : objects[i + 1],
                    locals);
        }
        return Objects.requireNonNull(locals);
    }

    private static In afterHash(byte[] frame) {
        In in = new In(frame);
        in.skip(1 + Long.BYTES);
        return in;
    }

    private static long zigzag(long number) {
        return (number << 1) ^ (number >> 63);
    }
}
