package dev.weft.thread.save;

import dev.weft.model.Replaced;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.ThreadSegment;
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
        if (frame.hasNothingOfTheState()) {
            return false;
        }
        List<Object> values = frame.valuesInHand();
        if (values == null || (replaced.unmarked() && frame.hasUsedState())) {
            return mayHoldByMarks(frame, replaced);
        }
        return !values.isEmpty() && replaced.isReachedFrom().test(values);
    }

    /**
     * The saver's frames go on whatever they hold, and so does a frame that keeps its stack beside a map that seems unchanged. A stale
     * part shows by its claim, but a removed entry may have none.
     */
    static void markLostEntries(List<Frame> frames, ThreadSegment saver, long undone, Replaced replaced) {
        for (Frame frame : frames) {
            boolean isSavers = frame.segment == saver;
            if ((frame.walked & (isSavers ? undone : replaced.withEntries())) != 0
                    && (frame.valuesInHand() == null || (isSavers && mayHold(frame, replaced)))) {
                frame.markMayHaveLostEntry();
                if (isSavers) {
                    frame.markMayHaveLostMap();
                }
            }
        }
    }

    /** The frames that may have a lock, a stamp or a permit which has left the state. No value need show that. */
    static List<Frame> underLostLocks(List<Frame> frames, Replaced replaced) {
        List<Frame> holders = frames.stream()
                .filter(frame -> FrameLocks.mayExcludeOthers(frame) && mayHoldByMarks(frame, replaced))
                .toList();
        return !holders.isEmpty() && replaced.losesHeldLock().getAsBoolean() ? holders : List.of();
    }

    private static boolean mayHoldByMarks(Frame frame, Replaced replaced) {
        if (replaced.unmarked() && frame.hasUsedState()) {
            return true;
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
}
