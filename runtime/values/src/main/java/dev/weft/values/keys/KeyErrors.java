package dev.weft.values.keys;

import dev.weft.values.codec.KeyFaults;
import dev.weft.values.format.ValueException;
import org.jspecify.annotations.Nullable;

/** The errors for a set or map whose keys would not all be found again in a copy. */
public final class KeyErrors {
    private KeyErrors() {}

    public static ValueException keysCollapsed() {
        return new ValueException(
                "keys that were different in it are equal now, or cannot be found. Make equals, hashCode and"
                        + " the comparator depend only on saved fields that do not change while the key is in a collection");
    }

    public static ValueException transientKeys(@Nullable Throwable cause) {
        return new ValueException(
                "its keys could not be found again after loading, since their equals, hashCode or order depends on a"
                        + " transient field. Remove `transient`, or compare only saved fields",
                cause);
    }

    public static ValueException thrownWhileSettling(Throwable thrown) {
        KeyFaults.requireOwn(thrown);
        return thrown instanceof ValueException known
                ? known
                : new ValueException(
                        "a key's hashCode, equals or comparison threw " + thrown + ". Make them depend only on saved"
                                + " fields, not on transient ones",
                        thrown);
    }
}
