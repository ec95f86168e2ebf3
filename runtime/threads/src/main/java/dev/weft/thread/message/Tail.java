package dev.weft.thread.message;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * A frame that has left its object, and waits for the answer of a travelling call.
 *
 * <p>A call's tails are bytes, outermost first, which the members on its way only add to. Each ends in a fixed part, so they are read
 * from the end. Tails in a row are mostly of one method. So only the first of such a row is <em>whole</em>, and the others leave out the
 * beginnings of their object's name and of their frame that they share with it.
 *
 * @param frame what the application needs to finish it
 * @param leftNanos when it left, by {@link Travel#elapsedNanos}
 * @param nanos how long it had run by then. The last three are the parts of that which were not its own
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Tail(
        Ref object, byte[] frame, long leftNanos, long nanos, long onwardNanos, long lockNanos, long waitNanos) {
    // The fixed part, by the distance from its end. Before it come the object's name, the frame, and perhaps the last
    // three times.
    /** See {@link Lengths}. */
    private static final int LENGTHS = 36;

    private static final int HASH = 28;
    private static final int LEFT = 20;
    private static final int NANOS = 12;

    /** Where the row's whole tail ends, doubled, and plus one if this tail has the last three times. */
    private static final int WHOLE = 4;

    private static final int FIXED_BYTES = 36;
    private static final int TIMES_BYTES = 3 * Long.BYTES;

    /** A frame that has fewer bytes in common with the whole one begins a new row. */
    private static final int LEAST_SHARED = 8;

    /** Four numbers of 16 bits: how much of the name is left out and how much is there, and the same for the frame. */
    private static final class Lengths {
        static final int MOST = 0xFFFF;

        static long of(int sharedName, int ownName, int sharedFrame, int ownFrame) {
            return (long) sharedName << 48 | (long) ownName << 32 | (long) sharedFrame << 16 | ownFrame;
        }

        static int sharedName(long lengths) {
            return (int) (lengths >>> 48);
        }

        static int ownName(long lengths) {
            return (int) (lengths >>> 32) & MOST;
        }

        static int sharedFrame(long lengths) {
            return (int) (lengths >>> 16) & MOST;
        }

        static int ownFrame(long lengths) {
            return (int) lengths & MOST;
        }
    }

    /** Innermost first. Neighbours with equal frames mostly get one array. */
    public static List<Tail> readAll(byte[] tails) {
        return readAll(tails, tails.length);
    }

    /** The same, of those that take the first so many bytes. */
    public static List<Tail> readAll(byte[] tails, int length) {
        List<Tail> all = new ArrayList<>(8);
        byte[] frame = Bytes.NONE;
        int lastWhole = 0;
        for (int end = length; end > 0; ) {
            long lengths = Bytes.i64(tails, end - LENGTHS);
            int whole = Bytes.i32(tails, end - WHOLE);
            boolean hasTimes = (whole & 1) != 0;
            int times = end - FIXED_BYTES - (hasTimes ? TIMES_BYTES : 0);
            int frameAt = times - Lengths.ownFrame(lengths);
            int start = frameAt - Lengths.ownName(lengths);
            long ofWhole = Bytes.i64(tails, (whole >>> 1) - LENGTHS);
            int wholeFrame = frameOf(tails, whole >>> 1, ofWhole);
            int wholeName = wholeFrame - Lengths.ownName(ofWhole);
            boolean isAsWhole = end == whole >>> 1
                    || (Lengths.ownFrame(lengths) == 0 && Lengths.sharedFrame(lengths) == Lengths.ownFrame(ofWhole));
            if (!isAsWhole || lastWhole != whole >>> 1) {
                frame = join(tails, wholeFrame, Lengths.sharedFrame(lengths), frameAt, times);
            }
            lastWhole = isAsWhole ? whole >>> 1 : 0;
            all.add(new Tail(
                    new Ref(
                            join(tails, wholeName, Lengths.sharedName(lengths), start, frameAt),
                            Bytes.i64(tails, end - HASH),
                            false),
                    frame,
                    Bytes.i64(tails, end - LEFT),
                    Bytes.i64(tails, end - NANOS),
                    hasTimes ? Bytes.i64(tails, times) : 0,
                    hasTimes ? Bytes.i64(tails, times + Long.BYTES) : 0,
                    hasTimes ? Bytes.i64(tails, times + 2 * Long.BYTES) : 0));
            end = start;
        }
        return all;
    }

    /** Where the frame begins of the tail that ends there. */
    private static int frameOf(byte[] tails, int end, long lengths) {
        return end - FIXED_BYTES - (tails[end - WHOLE] & 1) * TIMES_BYTES - Lengths.ownFrame(lengths);
    }

    private static byte[] join(byte[] tails, int sharedAt, int shared, int from, int to) {
        byte[] whole = new byte[shared + to - from];
        System.arraycopy(tails, sharedAt, whole, 0, shared);
        System.arraycopy(tails, from, whole, shared, to - from);
        return whole;
    }

    /** The room that {@link #putInside} needs. */
    public int mostBytes() {
        return object.bytes().length + frame.length + TIMES_BYTES + FIXED_BYTES;
    }

    /** Writes it after those further out, which take the first so many bytes. Returns where it ends. */
    public int putInside(byte[] outer, int length) {
        byte[] name = object.bytes();
        if ((name.length | frame.length) > Lengths.MOST) {
            throw new IllegalArgumentException("a tail of " + object + " has " + frame.length + " bytes");
        }
        int whole = length == 0 ? 0 : Bytes.i32(outer, length - WHOLE) >>> 1;
        if (whole != 0) {
            long lengths = Bytes.i64(outer, whole - LENGTHS);
            int frameAt = frameOf(outer, whole, lengths);
            int sharedFrame = Bytes.sharedLength(outer, frameAt, Lengths.ownFrame(lengths), frame);
            if (sharedFrame >= LEAST_SHARED) {
                int nameBytes = Lengths.ownName(lengths);
                return append(
                        outer,
                        length,
                        whole,
                        Bytes.sharedLength(outer, frameAt - nameBytes, nameBytes, name),
                        sharedFrame);
            }
        }
        return append(outer, length, 0, 0, 0);
    }

    /** @param whole where the tail ends that it shares those bytes with, or 0 if it is whole itself */
    private int append(byte[] all, int length, int whole, int sharedName, int sharedFrame) {
        byte[] name = object.bytes();
        int ownName = name.length - sharedName;
        int ownFrame = frame.length - sharedFrame;
        boolean hasTimes = (onwardNanos | lockNanos | waitNanos) != 0;
        int times = length + ownName + ownFrame;
        int end = times + (hasTimes ? TIMES_BYTES : 0) + FIXED_BYTES;

        System.arraycopy(name, sharedName, all, length, ownName);
        System.arraycopy(frame, sharedFrame, all, length + ownName, ownFrame);
        if (hasTimes) {
            Bytes.setI64(all, times, onwardNanos);
            Bytes.setI64(all, times + Long.BYTES, lockNanos);
            Bytes.setI64(all, times + 2 * Long.BYTES, waitNanos);
        }
        Bytes.setI64(all, end - LENGTHS, Lengths.of(sharedName, ownName, sharedFrame, ownFrame));
        Bytes.setI64(all, end - HASH, object.hash());
        Bytes.setI64(all, end - LEFT, leftNanos);
        Bytes.setI64(all, end - NANOS, nanos);
        Bytes.setI32(all, end - WHOLE, (whole == 0 ? end : whole) << 1 | (hasTimes ? 1 : 0));
        return end;
    }
}
