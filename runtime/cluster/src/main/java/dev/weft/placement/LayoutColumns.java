package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Reorders what {@link Layout#writeSince} has written, so that it compresses well. Shards' lines of one length are alike, so each of their
 * columns is written by itself, as the differences from line to line. Most columns are then all zeros.
 */
public final class LayoutColumns {
    private LayoutColumns() {}

    public static void write(byte[] written, Out out) {
        In in = new In(written);
        int version = in.u8();
        in.count();
        in.count();
        for (int next = in.count(); next != 0; next = in.count()) {
            var _ = Node.read(next - 1, in, version);
        }
        int start = in.position();
        out.varint(written.length).varint(start).raw(written, 0, start);
        Int2ObjectSortedMap<IntList> byLength = new Int2ObjectAVLTreeMap<>();
        for (; in.count() != 0; start = in.position()) {
            var _ = Entry.read(in, version);
            out.varint(note(byLength, start, in.position() - start));
        }
        out.varint(0);
        forEachByte(byLength, (at, above) -> out.u8((written[at] - (above < 0 ? 0 : written[above])) & 0xff));
    }

    /** Gives the bytes that were written. Their last, which ends the lines, is 0. */
    public static byte[] read(In in) {
        byte[] written = new byte[in.count()];
        int start = in.count();
        System.arraycopy(in.raw(start), 0, written, 0, start);
        Int2ObjectSortedMap<IntList> byLength = new Int2ObjectAVLTreeMap<>();
        for (int length = in.count(); length != 0; length = in.count()) {
            start += note(byLength, start, length);
        }
        forEachByte(byLength, (at, above) -> written[at] = (byte) (in.u8() + (above < 0 ? 0 : written[above])));
        return written;
    }

    /** Returns the length. */
    private static int note(Int2ObjectSortedMap<IntList> byLength, int start, int length) {
        byLength.computeIfAbsent(length, _ -> new IntArrayList()).add(start);
        return length;
    }

    private interface Cell {
        /** @param above where the last line of that length has the same column, or -1 */
        void visit(int at, int above);
    }

    private static void forEachByte(Int2ObjectSortedMap<IntList> byLength, Cell cell) {
        byLength.forEach((length, starts) -> {
            for (int column = 0; column < length; column++) {
                int above = -1;
                for (int line = 0; line < starts.size(); line++) {
                    int at = starts.getInt(line) + column;
                    cell.visit(at, above);
                    above = at;
                }
            }
        });
    }
}
