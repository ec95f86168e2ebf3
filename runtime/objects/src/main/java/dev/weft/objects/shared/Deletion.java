package dev.weft.objects.shared;

import dev.weft.thread.state.Frame;

/** What a body knows once its own code has deleted its object, and runs on in it. No later change to it can be saved. */
public interface Deletion {
    /** Throws if the frame has changed one of these fields since. Its hold must then be undone. */
    void refuseChanges(Frame frame, long fields);

    /** Comes before the frame releases, ends or signals. In one process, what it has written since a deletion would be in the new object. */
    static void refuseLateChanges(Frame frame) {
        Identity identity = Identity.of(frame.maybeBody());
        Deletion deletion = identity == null ? null : identity.deletion();
        if (deletion != null && !frame.isDead()) {
            deletion.refuseChanges(frame, Frame.ALL_FIELDS);
        }
    }
}
