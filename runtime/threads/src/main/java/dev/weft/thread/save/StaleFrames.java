package dev.weft.thread.save;

import dev.weft.model.Replaced;
import dev.weft.thread.state.Frame;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Says which frames cannot go on after an undoing. A frame goes on only if it is shown to hold nothing stale: by its values where
 * those are known, and otherwise by the fields that it has used, and their types. For the saver, while the object is frozen.
 */
final class StaleFrames {
    private StaleFrames() {}

    /** It may walk many objects, so it is called without the lock. */
    static Set<Frame> among(List<Frame> frames, Replaced replaced) {
        return frames.stream().filter(frame -> mayHold(frame, replaced)).collect(Collectors.toSet());
    }

    private static boolean mayHold(Frame frame, Replaced replaced) {
        if (replaced.unmarked() && frame.hasUsedState()) {
            return true;
        }
        List<Object> values = frame.valuesInHand();
        if (values != null) {
            return !values.isEmpty() && replaced.isReachedFrom().test(values);
        }
        long withLostPlaces = replaced.renewed() == 0
                ? 0
                : replaced.renewed() | (frame.mayHoldMovedPart() ? replaced.toChanged() : 0);
        long used = frame.touched() | frame.readOnly;
        return (used & replaced.fields()) != 0
                || (frame.walked & withLostPlaces) != 0
                || ((used & replaced.elsewhere()) != 0 && frame.mayHoldMovedPart());
    }

    /** The fields through which a thread may have come by a private lock that has been replaced. */
    static long fieldsOfOldLocks(Replaced replaced) {
        if (replaced.unmarked()) {
            return Frame.ALL_FIELDS;
        }
        return replaced.fields() == 0 ? 0 : replaced.fields() | replaced.elsewhere();
    }

    /** False only if the frame's marks name all that it has read, and none of it is in these fields. */
    static boolean mayHaveRead(Frame frame, long fields, Replaced replaced) {
        return fields != 0
                && (frame.hasReadUnmarked
                        || frame.isExposed()
                        || ((frame.read | frame.readOnly | frame.touched()) & (fields | replaced.toChanged())) != 0);
    }
}
