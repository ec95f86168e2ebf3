package dev.weft.store.table;

import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Patch;
import dev.weft.store.delta.Slice;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * The edits and patches that a cold entry has taken, and that wait for its value to be read.
 *
 * <pre>
 * changes = (kind:u8 length bytes)*     the kind is a {@link Change}'s
 * </pre>
 *
 * @param base what they change
 */
record PutOffChanges(ColdEntry base, Out changes) {
    /** About what its objects take. */
    private static final int OVERHEAD_BYTES = 256;

    void add(int kind, Slice change) {
        change.write(changes.u8(kind));
    }

    int heapBytes() {
        return OVERHEAD_BYTES + changes.array().length;
    }

    /** The entry's present value, in a new array. A change that does not fit is an IllegalArgumentException. */
    byte[] applyTo(byte[] baseValue) {
        byte[] value = baseValue.clone();
        for (In in = Slice.of(changes).in(); in.remaining() > 0; ) {
            int kind = in.u8();
            byte[] change = in.bytes();
            if (kind == Change.EDIT) {
                Edits.apply(change, 0, change.length, value);
            } else {
                value = Patch.apply(value, change);
            }
        }
        return value;
    }
}
