package dev.weft.values.direct;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.identity.StringLiterals;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * The code for one <em>flat</em> class, whose fields hold only numbers, {@link Scalars}, arrays of numbers and {@linkplain FlatCollection collections of scalars}. If such an object is the
 * only one in its graph, all of its bytes but its data are known beforehand. So {@link FlatGenerator} makes straight code for them, which
 * needs no writer, no reader and no numbering. This class has what that code calls.
 *
 * <p>Both methods give the object and then its arrays and collections, which is their order in the graph.
 */
abstract class FlatCodec {
    /** See {@link FlatLayout}. */
    private static final int MOST_ARRAY_BYTES = 1 << 16;

    private static final long FIRST_BYTE = RawMemory.FIRST_BYTE;

    /** After a graph that had another form, so many are not tried, if a try may list or fill a collection. */
    private static final int REST = 8;

    /** By their fields' places among the references. */
    private @Nullable FlatCollection[] collections = {};

    private int rest;

    /** Threads race on it, which only changes who takes the short cut. */
    private int toSkip;

    final void use(FlatLayout layout) {
        collections = layout.collections().toArray(FlatCollection[]::new);
        rest = layout.hasCollections() ? REST : 0;
    }

    final void failed() {
        toSkip = rest;
    }

    final boolean skips() {
        return toSkip > 0 && toSkip-- > 0;
    }

    @SuppressWarnings("NullAway") // the generator names only fields that have one
    final boolean writeCollection(int field, Object value, Out out, @Nullable ConstantFinder constants) {
        return collections[field].write(value, out, constants);
    }

    @SuppressWarnings("NullAway")
    final @Nullable Object readCollection(int field, In in, @Nullable PartialState partial) {
        FlatCollection collection = collections[field];
        return partial != null && partial.skips(field, collection, in) ? null : collection.read(in);
    }

    static boolean copiesCollection(int field, Out out, @Nullable PartialState partial) {
        return partial != null && partial.copies(field, out);
    }

    /**
     * Writes the declaration of the value's type and all that follows. The value must be of exactly that class. Null, after some bytes,
     * if an array or a collection is missing, large or held twice, or if a part is a long string or one of the constants.
     */
    abstract Object @Nullable [] write(
            Object value, Out out, @Nullable ConstantFinder constants, @Nullable PartialState partial);

    /** The reverse, for a blank object of that class. Null if the bytes have another form. It throws if they are damaged. */
    abstract Object @Nullable [] read(Object blank, In in, @Nullable PartialState partial);

    static boolean isNamed(@Nullable ConstantFinder constants, @Nullable Object part) {
        return constants != null && part != null && constants.maybeCompared(part, true) != null;
    }

    /** For an array of numbers whose elements begin at that offset and take that many bytes. False if it is large. */
    static boolean writeElements(Object array, long first, long length, Out out) {
        if (length > MOST_ARRAY_BYTES) {
            return false;
        }
        int at = out.varint(length).skip((int) length);
        RawMemory.copy(array, first, out.array(), FIRST_BYTE + at, length);
        return true;
    }

    /** How many numbers of that width come next. They are all in the input. */
    static int countElements(In in, int width) {
        int length = in.count();
        NeedsWalk.unless(length <= in.remaining() && length % width == 0);
        return length / width;
    }

    static void readElements(Object array, long first, long length, In in) {
        RawMemory.copy(in.array(), FIRST_BYTE + in.skip((int) length), array, first, length);
    }

    static @Nullable Object readScalar(In in) {
        int tag = in.count();
        NeedsWalk.unless(tag <= Tag.STRING);
        return readScalar(tag, in);
    }

    /** For a tag up to {@link Tag#STRING}. */
    static @Nullable Object readScalar(int tag, In in) {
        return tag == Tag.STRING ? StringLiterals.read(in) : Scalars.read(tag, in);
    }
}
