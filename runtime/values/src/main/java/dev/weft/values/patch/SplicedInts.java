package dev.weft.values.patch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** A row of ints in pieces, so that a splice anywhere in a long one moves only a few. */
final class SplicedInts {
    private static final int PIECE = 2048;

    private final List<IntArrayList> pieces = new ArrayList<>(1);
    private int size;

    SplicedInts(int[] values, int from, int to) {
        size = to - from;
        pieces.addAll(cut(values, from, to));
    }

    /** Gives at least one piece. */
    private static List<IntArrayList> cut(int[] values, int from, int to) {
        List<IntArrayList> cut = new ArrayList<>(1);
        for (int at = from; at < to || cut.isEmpty(); at += PIECE) {
            cut.add(new IntArrayList(values, at, Math.min(PIECE, to - at)));
        }
        return cut;
    }

    void splice(int at, int gone, int[] added) {
        if (gone > size - at) {
            throw PatchedGraph.malformed("a change goes past the end of an object's parts");
        }
        size += added.length - gone;
        int index = 0;
        int offset = at;
        while (offset > pieces.get(index).size()) {
            offset -= pieces.get(index++).size();
        }
        IntArrayList piece = pieces.get(index);
        int left = gone - remove(piece, offset, gone);
        while (left > 0) {
            left -= remove(pieces.get(index + 1), 0, left);
            if (pieces.get(index + 1).isEmpty()) {
                pieces.remove(index + 1);
            }
        }
        piece.addElements(offset, added);
        if (piece.size() > 2 * PIECE) {
            pieces.remove(index);
            pieces.addAll(index, cut(piece.elements(), 0, piece.size()));
        }
    }

    private static int remove(IntArrayList piece, int at, int most) {
        int count = Math.min(most, piece.size() - at);
        piece.removeElements(at, at + count);
        return count;
    }

    int[] toArray() {
        IntArrayList all = new IntArrayList(size);
        pieces.forEach(all::addAll);
        return all.toIntArray();
    }
}
