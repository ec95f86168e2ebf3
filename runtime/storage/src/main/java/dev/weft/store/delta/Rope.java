package dev.weft.store.delta;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A large value, as pieces that never change. An edited value shares all the pieces that the edit leaves whole, so its
 * cost follows the change, and a scan may go on reading the old one.
 *
 * <p>A value keeps hardly more bytes alive than its length, which is what the memory budget counts. A whole value lies in one array, and any
 * piece of that would keep all of it. So the first edit gives each piece an array of its own.
 */
public final class Rope {
    private static final int PIECE_BYTES = 16 << 10;

    /** An array may be longer than its value by this part, as when it also has a message's head. */
    private static final int WASTE_ONE_IN = 64;

    private final Slice[] pieces;

    /** Where each piece starts in the value, and last the value's length. */
    private final int[] starts;

    private Rope(List<Slice> pieces) {
        this.pieces = pieces.toArray(new Slice[0]);
        this.starts = new int[pieces.size() + 1];
        for (int i = 0; i < pieces.size(); i++) {
            starts[i + 1] = starts[i] + this.pieces[i].length();
        }
    }

    /** Copies the bytes only if their array has much else. So they must never change. */
    public static Rope keeping(Slice bytes) {
        if (bytes.array().length - bytes.length() > bytes.length() / WASTE_ONE_IN) {
            return copying(bytes);
        }
        List<Slice> pieces = new ArrayList<>();
        for (int left = bytes.length(); left > 0; left -= PIECE_BYTES) {
            pieces.add(new Slice(bytes.array(), bytes.offset() + bytes.length() - left, Math.min(PIECE_BYTES, left)));
        }
        return new Rope(pieces);
    }

    public static Rope copying(Slice bytes) {
        return keeping(Slice.of(bytes.toBytes()));
    }

    public int length() {
        return starts[pieces.length];
    }

    public List<Slice> pieces() {
        return Arrays.asList(pieces);
    }

    /** A copy of the first bytes. */
    public byte[] head(int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; starts[i] < length; i++) {
            Slice piece = pieces[i];
            System.arraycopy(
                    piece.array(), piece.offset(), bytes, starts[i], Math.min(piece.length(), length - starts[i]));
        }
        return bytes;
    }

    /** The value in one array, which must not be changed. It is a copy unless the value {@link #isFlat}. */
    public Slice flat() {
        return isFlat() ? new Slice(pieces[0].array(), pieces[0].offset(), length()) : Slice.of(head(length()));
    }

    /** Whether the pieces lie in order in one array, as they do until an edit. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isFlat() {
        boolean inOne = pieces.length > 0;
        for (int i = 1; inOne && i < pieces.length; i++) {
            inOne = pieces[i].array() == pieces[0].array() && pieces[i].offset() == pieces[0].offset() + starts[i];
        }
        return inOne;
    }

    /** Follows {@link Delta} steps, which must make a value of that length. */
    public Rope patched(In steps, int length) {
        Editor editor = new Editor(length);
        Delta.follow(steps, length(), length, editor);
        editor.endPiece();
        return new Rope(editor.made);
    }

    private final class Editor implements Delta.Follower {
        final List<Slice> made = new ArrayList<>(pieces.length + 1);

        private final Out pending;

        Editor(int length) {
            pending = new Out(Math.min(length, 2 * PIECE_BYTES));
        }

        /** A piece that has grown is cut in the middle, so that further growth makes no tiny ones. */
        @Override
        public void literal(byte[] bytes, int offset, int length) {
            for (int done = 0; done < length; ) {
                int part = Math.min(length - done, 2 * PIECE_BYTES - pending.size());
                pending.raw(bytes, offset + done, part);
                done += part;
                if (pending.size() == 2 * PIECE_BYTES) {
                    made.add(Slice.of(Arrays.copyOf(pending.array(), PIECE_BYTES)));
                    pending.truncate(0);
                    pending.raw(pending.array(), PIECE_BYTES, PIECE_BYTES);
                }
            }
        }

        @Override
        public void run(int from, int length) {
            int found = Arrays.binarySearch(starts, from);
            int end = from + length;
            for (int i = found < 0 ? -found - 2 : found; starts[i] < end; i++) {
                Slice piece = pieces[i];
                int skipped = Math.max(0, from - starts[i]);
                int taken = Math.min(end, starts[i + 1]) - starts[i] - skipped;
                boolean afterTiny = pending.size() > 0 && pending.size() < PIECE_BYTES / 4;
                if (taken == piece.array().length && !afterTiny) {
                    endPiece();
                    made.add(piece);
                } else {
                    literal(piece.array(), piece.offset() + skipped, taken);
                }
            }
        }

        void endPiece() {
            if (pending.size() > 0) {
                made.add(Slice.of(pending.toBytes()));
                pending.truncate(0);
            }
        }
    }
}
