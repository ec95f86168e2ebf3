package dev.weft.store.delta;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A large value, as pieces that never change. An edited value shares all the pieces that the edit leaves whole, so its
 * cost follows the change, and a scan may go on reading the old one.
 *
 * <p>A value keeps hardly more bytes alive than its length, which is what the memory budget counts. A whole value lies in one array, and any
 * piece of that would keep all of it. So the first edit gives each piece an array of its own.
 *
 * <p>A value that is appended to has <em>loose ends</em>: its first byte and a short tail lie apart from the pieces. A patch that changes only
 * those shares even the list of the pieces, so its cost does not grow with the value at all.
 */
public final class Rope {
    private static final int PIECE_BYTES = 16 << 10;

    /** An array may be longer than its value by this part, as when it also has a message's head. */
    private static final int WASTE_ONE_IN = 64;

    private static final int MOST_TAIL_BYTES = 2 << 10;

    private final Slice[] pieces;

    /** What comes before the pieces, which is one byte or none, and what comes after them. */
    private final byte[] front;

    private final byte[] tail;

    /** Where each piece starts among the pieces, and last their length. */
    private final int[] starts;

    private Rope(List<Slice> pieces) {
        this.pieces = pieces.toArray(new Slice[0]);
        this.starts = new int[pieces.size() + 1];
        for (int i = 0; i < pieces.size(); i++) {
            starts[i + 1] = starts[i] + this.pieces[i].length();
        }
        front = Bytes.NONE;
        tail = Bytes.NONE;
    }

    private Rope(byte[] front, Rope middle, byte[] tail) {
        this.front = front;
        pieces = middle.pieces;
        starts = middle.starts;
        this.tail = tail;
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
        return front.length + starts[pieces.length] + tail.length;
    }

    public List<Slice> pieces() {
        if (front.length == 0) {
            return Arrays.asList(pieces);
        }
        List<Slice> all = new ArrayList<>(pieces.length + 2);
        all.add(Slice.of(front));
        all.addAll(Arrays.asList(pieces));
        if (tail.length > 0) {
            all.add(Slice.of(tail));
        }
        return all;
    }

    /** The same value, all in pieces. */
    private Rope tied() {
        return front.length == 0 ? this : new Rope(pieces());
    }

    /** A copy of the first bytes. */
    public byte[] head(int length) {
        if (front.length > 0) {
            return tied().head(length);
        }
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
        boolean inOne = pieces.length > 0 && front.length == 0;
        for (int i = 1; inOne && i < pieces.length; i++) {
            inOne = pieces[i].array() == pieces[0].array() && pieces[i].offset() == pieces[0].offset() + starts[i];
        }
        return inOne;
    }

    /** Follows {@link Delta} steps, which must make a value of that length. */
    public Rope patched(In steps, int length) {
        Rope appended = maybeWithOtherEnds(new In(steps.array(), steps.position(), steps.remaining()), length);
        if (appended == null) {
            return tied().edited(steps, length);
        }
        steps.skip(steps.remaining());
        return appended;
    }

    /** Null unless the steps are those of {@link Patch#ofEnds}, with a short end. */
    private @Nullable Rope maybeWithOtherEnds(In steps, int length) {
        if (steps.remaining() == 0 || steps.count() != 1) {
            return null;
        }
        byte[] first = steps.raw(1);
        int run = steps.count();
        if (run < PIECE_BYTES || run >= length() || steps.count() != 1 || steps.remaining() == 0) {
            return null;
        }
        int added = steps.count();
        int addedAt = steps.skip(added);
        if (added > MOST_TAIL_BYTES || steps.count() != 0 || steps.remaining() > 0 || length != 1 + run + added) {
            return null;
        }
        int ofTail = run - starts[pieces.length];
        boolean keepsPieces = front.length > 0 && ofTail >= 0 && ofTail + added <= MOST_TAIL_BYTES;
        byte[] next = Arrays.copyOf(tail, keepsPieces ? ofTail + added : added);
        System.arraycopy(steps.array(), addedAt, next, next.length - added, added);
        return new Rope(first, keepsPieces ? this : tied().range(1, run), next);
    }

    private Rope range(int from, int length) {
        Editor editor = new Editor(length);
        editor.run(from, length);
        editor.endPiece();
        return new Rope(editor.made);
    }

    private Rope edited(In steps, int length) {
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
                boolean mayGrow =
                        i >= pieces.length - 2 && taken < PIECE_BYTES; // or appends would leave many tiny ones
                if (taken == piece.array().length && !afterTiny && !mayGrow) {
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
