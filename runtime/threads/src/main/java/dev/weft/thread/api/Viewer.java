package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Looks at saved states for a scan or a feed, on their primary. It runs without the lock, on a thread that is in no frame. */
public interface Viewer {
    /** What the scan gives for this object, or null to leave it out. */
    byte @Nullable [] view(Ref ref, byte[] state);

    /** What a feed gives for an object that is gone. */
    default byte[] viewOfDeletion(Ref ref) {
        return Bytes.NONE;
    }
}
