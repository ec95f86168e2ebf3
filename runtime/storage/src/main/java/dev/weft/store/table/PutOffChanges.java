package dev.weft.store.table;

import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Patch;
import dev.weft.store.delta.Slice;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The edits and patches that a cold entry has taken, and that wait for its value to be read.
 *
 * <pre>
 * changes = (version:i64 kind:u8 length bytes)*     the kind is a {@link Change}'s, and the version is the one that it gives
 * </pre>
 *
 * @param base what they change
 */
record PutOffChanges(ColdEntry base, Out changes) {
    /** About what its objects take. */
    private static final int OVERHEAD_BYTES = 256;

    void add(long version, int kind, Slice change) {
        change.write(changes.i64(version).u8(kind));
    }

    int heapBytes() {
        return OVERHEAD_BYTES + changes.array().length;
    }

    /** Whether the entry has had that version since it went cold. */
    boolean hasHad(long version) {
        return maybeAfter(version) != null;
    }

    private @Nullable In maybeAfter(long version) {
        In in = Slice.of(changes).in();
        for (long last = base.version(); last != version; in.skip(in.count())) {
            if (in.remaining() == 0) {
                return null;
            }
            last = in.i64();
            in.skip(1);
        }
        return in;
    }

    /** The entry's present value in a new array, from that of a version that it has had. A change that does not fit is an IllegalArgumentException. */
    byte[] applyTo(long version, byte[] itsValue) {
        byte[] value = itsValue.clone();
        for (In in = Objects.requireNonNull(maybeAfter(version)); in.remaining() > 0; ) {
            in.skip(Long.BYTES);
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
