package dev.weft.replication;

import dev.weft.model.Stamp;
import dev.weft.store.delta.Patch;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * A value as logs of format 1 and 2 stored it. A write could then be stored without the records that it followed, so it came
 * with a <em>version</em>: those records' stamps, and a patch that undoes it. A version is <em>void</em> if one of them was
 * lost, and so is each later one. Today's values have no versions, and so end in four zero bytes.
 *
 * <pre>
 * value   = state version* versionsLength:i32       the oldest version is first
 * version = count (shard term index)* undoLength undo
 * </pre>
 */
final class OldValue {
    private final byte[] state;
    private final List<Version> versions = new ArrayList<>();

    /** A record that a write followed. */
    record Cause(int shard, long stamp) {}

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Version(List<Cause> causes, byte[] undo) {}

    OldValue(In value) {
        int versionBytes = Bytes.i32(value.array(), value.position() + value.remaining() - Integer.BYTES);
        state = value.raw(value.remaining() - Integer.BYTES - versionBytes);
        while (value.remaining() > Integer.BYTES) {
            List<Cause> causes = new ArrayList<>();
            for (int left = value.count(); left > 0; left--) {
                causes.add(new Cause(value.count(), Stamp.of(value.count(), value.varint())));
            }
            versions.add(new Version(causes, value.bytes()));
        }
    }

    List<Cause> causes() {
        return versions.stream().flatMap(version -> version.causes.stream()).toList();
    }

    /** The value with its void versions undone, and with no version left. */
    byte[] settled(Predicate<Cause> isLost) {
        int firstVoid = 0;
        while (firstVoid < versions.size()
                && versions.get(firstVoid).causes.stream().noneMatch(isLost)) {
            firstVoid++;
        }
        byte[] earlier = state;
        for (Version version : versions.subList(firstVoid, versions.size()).reversed()) {
            earlier = Patch.apply(earlier, version.undo);
        }
        return Arrays.copyOf(earlier, earlier.length + Integer.BYTES);
    }
}
