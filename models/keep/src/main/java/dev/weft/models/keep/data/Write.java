package dev.weft.models.keep.data;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One release, and the value that it leaves in its object.
 *
 * @param past the IDs of the writes that it truly saw or followed, with its own. Only the judge reads them.
 */
public record Write(int id, Key key, Kind kind, @Nullable Transaction transaction, BitSet past) {
    public enum Kind {
        /** Any change outside a transaction. Making or deleting an object, and a timer's wake-up, are no different. */
        PLAIN,
        INTENT,
        COMMIT,
        ABORT,
        /** The object takes the change of its intent. */
        APPLY,
        /** The object drops its intent. */
        DROP,
        /** The decision is deleted. */
        FORGET
    }
}
