package dev.weft.values.patch;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One object as the stored state has it: its head and its parts.
 *
 * <p>Invariant: a shadow changes only together with the stored state. A patch is the difference from the shadow, so it always fits
 * what is stored, whatever the reports have said.
 */
final class Shadow {
    final Object value;
    final TypeCodec codec;
    final int number;

    /** The head lies in the bytes that it was first written to, until it changes. */
    private byte[] bytes;

    private int headAt;
    private int headLength;
    private boolean ownsBytes;

    /** If {@link #places} are rows, only those before the elements. */
    @Nullable
    Object[] parts;

    /** Where a large array or collection has been changed. Null until that is first reported. */
    @Nullable
    Places places;

    /** See {@link KeySums}. */
    @Nullable
    Shadow guard;

    /** About how many parts refer to it. It only serves to tell when much of the state is garbage. */
    int mentions = 1;

    boolean isTouched;

    /** Whether it may have been changed anywhere. */
    boolean isWhole;

    /** Whether a hash collection has it as a key, and its hash can change. */
    boolean isKey;

    Shadow(Object value, TypeCodec codec, int number, int headAt, int headLength, @Nullable Object[] parts) {
        this.value = value;
        this.codec = codec;
        this.number = number;
        this.bytes = Bytes.NONE;
        this.headAt = headAt;
        this.headLength = headLength;
        this.parts = parts;
    }

    /** The bytes in which its head was written are complete, and never change. */
    void writtenIn(byte[] written) {
        bytes = written;
    }

    byte[] bytes() {
        return bytes;
    }

    int headAt() {
        return headAt;
    }

    int headLength() {
        return headLength;
    }

    void spliceHead(int at, int gone, byte[] added, int from, int length) {
        if (!ownsBytes) {
            bytes = Arrays.copyOfRange(bytes, headAt, headAt + headLength);
            headAt = 0;
            ownsBytes = true;
        }
        Out head = Out.holding(bytes);
        head.truncate(headLength);
        PatchedGraph.spliceBytes(head, at, gone, added, from, length);
        bytes = head.array();
        headLength = head.size();
    }

    @Nullable
    Object[] allParts() {
        return places instanceof Rows rows ? rows.after(parts) : parts;
    }

    /** If there are rows, they have the elements among these. */
    void setParts(@Nullable Object[] all, @Nullable Rows rows) {
        parts = rows == null ? all : Arrays.copyOf(all, firstElement());
        places = rows;
    }

    boolean isPrimitiveArray() {
        return codec instanceof ArrayCodec && !(value instanceof Object[]);
    }

    /** Null unless it is one of the JDK's collections, or of a subclass. */
    @Nullable
    CollectionCodec collectionCodec() {
        return (codec instanceof ObjectCodec object ? object.jdkCodec() : codec) instanceof CollectionCodec found
                ? found
                : null;
    }

    /** How many parts come before the elements: a subclass's fields, and a comparator. */
    int firstElement() {
        CollectionCodec collection = collectionCodec();
        return (codec instanceof ObjectCodec object ? object.references().length : 0)
                + (collection == null ? 0 : collection.offset());
    }

    /** How many parts an element has. */
    int stride() {
        return value instanceof Map ? 2 : 1;
    }

    boolean isHashKey(int part) {
        return codec.is(TypeCodec.SETTLES) && part >= firstElement() && (part - firstElement()) % stride() == 0;
    }
}
