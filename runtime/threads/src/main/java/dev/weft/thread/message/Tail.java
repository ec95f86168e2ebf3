package dev.weft.thread.message;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A frame that has left its object, and waits for the answer of a travelling call.
 *
 * <p>A call's tails are bytes, innermost first, which the members on its way need not read. Tails in a row are mostly of one method.
 * So each but the first leaves out the beginnings of its object's name and of its frame that it shares with the one before.
 *
 * @param frame what the application needs to finish it
 * @param leftNanos when it left, by {@link Travel#elapsedNanos}
 * @param nanos how long it had run by then. The last three are the parts of that which were not its own
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Tail(
        Ref object, byte[] frame, long leftNanos, long nanos, long onwardNanos, long lockNanos, long waitNanos) {
    /** Innermost first. */
    public static List<Tail> readAll(byte[] tails) {
        List<Tail> all = new ArrayList<>();
        byte[] object = Bytes.NONE;
        byte[] frame = Bytes.NONE;
        for (In in = new In(tails); in.remaining() > 0; ) {
            object = readAfter(object, in);
            frame = readAfter(frame, in);
            all.add(new Tail(new Ref(object), frame, in.varint(), in.varint(), in.varint(), in.varint(), in.varint()));
        }
        return all;
    }

    private static byte[] readAfter(byte[] before, In in) {
        int shared = in.count();
        int length = in.count();
        byte[] whole = Arrays.copyOf(before, shared + length);
        System.arraycopy(in.array(), in.skip(length), whole, shared, length);
        return whole;
    }

    /** This one, and then those further out. */
    public byte[] before(byte[] outer) {
        Out out = new Out(outer.length + object.bytes().length + frame.length + 64);
        out.u8(0).bytes(object.bytes()).u8(0).bytes(frame);
        out.varints(leftNanos, nanos, onwardNanos, lockNanos, waitNanos);
        if (outer.length > 0) {
            In in = new In(outer);
            shorten(in, object.bytes(), out);
            shorten(in, frame, out);
            out.raw(outer, in.position(), in.remaining());
        }
        return out.toBytes();
    }

    /** Copies a field that is whole, as that of a first tail is. */
    private static void shorten(In in, byte[] before, Out out) {
        in.skip(1);
        int length = in.count();
        int start = in.skip(length);
        int shared = Bytes.sharedLength(in.array(), start, length, before);
        out.varint(shared).varint(length - shared).raw(in.array(), start + shared, length - shared);
    }
}
