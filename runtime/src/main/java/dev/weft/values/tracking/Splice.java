package dev.weft.values.tracking;

import dev.weft.store.delta.Patch;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Replacements of some stretches of a state's bytes, in order. */
final class Splice {
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Edit(int start, int end, byte[] bytes) {}

    private final byte[] state;
    private final List<Edit> edits = new ArrayList<>();
    private long length;

    Splice(byte[] state) {
        this.state = state;
        this.length = state.length;
    }

    static Splice between(byte[] state, Out next) {
        Splice splice = new Splice(state);
        splice.replace(0, state.length, next.array(), next.size());
        return splice;
    }

    /** Puts the first so many of these bytes in the place of the old ones, but for what they have in common at each end. */
    void replace(int start, int end, byte[] bytes, int size) {
        int head = Arrays.mismatch(state, start, end, bytes, 0, size);
        if (head < 0) {
            return;
        }
        int tail = commonTail(end, bytes, size, Math.min(end - start, size) - head);
        edits.add(new Edit(start + head, end - tail, Arrays.copyOfRange(bytes, head, size - tail)));
        length += size - (end - start);
    }

    /** In ever shorter strides, since arrays are compared quickly only from the front. */
    private int commonTail(int end, byte[] bytes, int size, int most) {
        int tail = 0;
        for (int stride = 1 << 12; stride > 0; stride >>= 4) {
            while (tail + stride <= most
                    && Arrays.equals(
                            state, end - tail - stride, end - tail, bytes, size - tail - stride, size - tail)) {
                tail += stride;
            }
        }
        return tail;
    }

    boolean isEmpty() {
        return edits.isEmpty();
    }

    long length() {
        return length;
    }

    long newBytes() {
        return edits.stream().mapToLong(edit -> edit.bytes.length).sum();
    }

    /** A {@link Patch} that turns the state and whatever follows it into the new state and this trailer. */
    byte[] patch(byte[] trailer) {
        Patch patch = new Patch(Math.toIntExact(length + trailer.length));
        int copied = 0;
        for (Edit edit : edits) {
            patch.keep(copied, edit.start - copied);
            patch.add(edit.bytes, 0, edit.bytes.length);
            copied = edit.end;
        }
        patch.keep(copied, state.length - copied);
        patch.add(trailer, 0, trailer.length);
        return patch.finish();
    }

    /** The new state. It is the old array, overwritten, if that is allowed and no byte has to move. */
    byte[] apply(boolean mayOverwrite) {
        boolean inPlace = mayOverwrite && edits.stream().allMatch(edit -> edit.end - edit.start == edit.bytes.length);
        // Copying spares the clearing of the new array, and has the bytes before the first edit in place.
        byte[] next = inPlace ? state : Arrays.copyOf(state, (int) length);
        int shift = 0;
        for (int i = 0; i < edits.size(); i++) {
            Edit edit = edits.get(i);
            System.arraycopy(edit.bytes, 0, next, edit.start + shift, edit.bytes.length);
            shift += edit.bytes.length - (edit.end - edit.start);
            int until = i + 1 < edits.size() ? edits.get(i + 1).start : state.length;
            if (shift != 0) {
                System.arraycopy(state, edit.end, next, edit.end + shift, until - edit.end);
            }
        }
        return next;
    }
}
