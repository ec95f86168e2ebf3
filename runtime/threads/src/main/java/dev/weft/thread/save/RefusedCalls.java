package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.loop.Loop;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The calls that go on after a refusal has undone their writes. A handler may take back what its call did, which the undoing has done
 * already. So no further change of such a call to those fields is saved.
 */
final class RefusedCalls {
    private final Loop loop;
    private final Map<Frame, Long> undone = new ConcurrentHashMap<>();

    RefusedCalls(Loop loop) {
        this.loop = loop;
    }

    /** The undoing has claimed the object's parts, so the frame's marks show each change from now on. */
    void note(Frame call, long fields) {
        if (fields != 0) {
            call.forgetChanges(fields);
            undone.merge(call, fields, (earlier, more) -> earlier | more);
        }
    }

    /** Comes before the call's own save. The refusal undoes its writes again. */
    void refuseChangesOf(Frame call) {
        if (!undone.isEmpty() && hasChangedThem(call)) {
            throw new RefusedError(
                    "A call has changed a field of " + call.ref() + " again, after a refusal had undone its writes to"
                            + " that. Its writes since are undone too. Let the RefusedError end the call, or change the field in a new one.");
        }
    }

    /** Whether another thread's save of the object would take such a change along. */
    boolean anyHasChanged(ResidentObject resident, ThreadSegment saver) {
        if (undone.isEmpty()) {
            return false;
        }
        try (var _ = loop.lock()) {
            undone.keySet().removeIf(call -> !call.resident.frames.contains(call));
            return undone.keySet().stream()
                    .anyMatch(call -> call.resident == resident && call.segment != saver && hasChangedThem(call));
        }
    }

    private boolean hasChangedThem(Frame call) {
        return (undone.getOrDefault(call, 0L) & call.changed()) != 0;
    }
}
