package dev.weft.values.graph;

import dev.weft.values.codec.TypeCodec;
import org.jspecify.annotations.Nullable;

/** Hears what a writer does, so that some parts of the same state can later be written again by themselves. */
public interface WriteListener {
    /** A value begins at this offset. The next three calls are about the latest such value. */
    default void value(@Nullable Object value, int offset) {}

    /** The value has been written up to its parts. {@code type} is its type's number, or -1 if that was declared here. */
    default void opened(TypeCodec codec, int type, int parts) {}

    /** The value's head begins at that offset, with its length. The bytes are valid until the next call. */
    default void head(Object value, TypeCodec codec, byte[] bytes, int offset, @Nullable Object[] parts) {}

    /** The value is the earlier object with that number. */
    default void repeatedObject(int number) {}

    /** The value is an earlier long string. */
    default void repeatedString() {}

    /** The writer has done something, such as a check of all keys, that writing only some parts would not repeat. */
    void unrepeatable();

    /** The same, if what it has done is to check or sum up a table's keys, or to ask who holds a value that may be a constant. */
    default void checkedKeysOrHolder() {
        unrepeatable();
    }

    /** Whether keys that have become equal are saved all the same, because earlier saves have let them pass. */
    default boolean excusesEqualKeys() {
        return false;
    }
}
