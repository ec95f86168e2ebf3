package dev.weft.values.revision;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.Bytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds runs of parts that are as the {@link WriteLog} has them, and have no parts to look into. Most of a large state is such runs.
 * Their objects lie all over the heap, and the processor waits for many at once only in a very short loop. So one field is compared in
 * all of a run's objects, and then the next.
 */
final class Leaves {
    private static final int MOST = 256;

    private final WriteLog log;
    private final byte[] state;

    /** For each object of the run, its place in the log and its index among the parts. */
    private final int[] places = new int[MOST];

    private final int[] indexes = new int[MOST];

    /** Where its numbers begin in the state, which is after the length of its head. */
    private final int[] numbers = new int[MOST];

    /** Where the last run has ended, in the log and among the parts, and how many objects it had. */
    int endPlace;

    int endIndex;
    int objects;

    Leaves(WriteLog log, byte[] state) {
        this.log = log;
        this.state = state;
    }

    /** The run begins with that part, which the log would have at that place, and may be empty. Its objects are of one class. */
    void findRun(@Nullable Object[] parts, int first, int limit, int place) {
        @Nullable Object[] values = log.values;
        @Nullable TypeCodec[] codecs = log.codecs;
        ObjectCodec leaf = null;
        int references = 0;
        // Where many have changed, a long look ahead would be wasted each time.
        int most = Math.min(MOST, 2 * objects + 2);
        int count = 0;
        int index = first;
        int at = place;
        for (; index < limit && count < most && parts[index] == values[at]; index++, at++) {
            TypeCodec codec = codecs[at];
            if (codec == null) {
                continue;
            }
            if (leaf == null
                    && codec instanceof ObjectCodec object
                    && object.isOnlyFields()
                    && !object.carriesFields()) {
                leaf = object;
                references = object.references().length;
            }
            if (codec != leaf || hasObjects(at + 1, references)) {
                break;
            }
            places[count] = at;
            indexes[count++] = index;
            at += references;
        }
        objects = leaf == null ? 0 : unchanged(leaf, count);
        endPlace = objects < count ? places[objects] : at;
        endIndex = objects < count ? indexes[objects] : index;
    }

    private boolean hasObjects(int from, int count) {
        for (int at = from; at < from + count; at++) {
            if (log.codecs[at] != null) {
                return true;
            }
        }
        return false;
    }

    /** How many objects come before the first that has changed. */
    private int unchanged(ObjectCodec codec, int all) {
        int count = all;
        FieldSlot[] references = codec.references();
        for (int i = 0; i < references.length; i++) {
            count = withSameReference(references[i].offset(), 1 + i, count);
        }
        for (int i = 0; i < count; i++) {
            int at = log.headOf(places[i], state);
            while (state[at] < 0) {
                at++;
            }
            numbers[i] = at + 1;
        }
        int end = 0;
        for (FieldSlot slot : codec.primitives()) {
            end += slot.primitive().width();
            count = withSameNumber(slot.offset(), slot.primitive().width(), end, count);
        }
        return count;
    }

    private int withSameReference(long offset, int distance, int count) {
        @Nullable Object[] values = log.values;
        for (int i = 0; i < count; i++) {
            int at = places[i];
            if (RawMemory.getReference(Objects.requireNonNull(values[at]), offset) != values[at + distance]) {
                return i;
            }
        }
        return count;
    }

    /** A state begins with its body's type, so eight bytes can be read before the end of any number. */
    private int withSameNumber(long offset, int width, int end, int count) {
        int unusedBits = Long.SIZE - Byte.SIZE * width;
        for (int i = 0; i < count; i++) {
            int at = places[i];
            long now = RawMemory.getBits(Objects.requireNonNull(log.values[at]), offset, width);
            if ((now ^ Bytes.i64(state, numbers[i] + end - Long.BYTES) >>> unusedBits) << unusedBits != 0) {
                return i;
            }
        }
        return count;
    }
}
