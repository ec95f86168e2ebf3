package dev.weft.objects;

import dev.weft.thread.Frame;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one call or task has reached outside its object, and so may have changed. For one thread. */
final class Reach {
    /** Values of statics, with the statics' names. */
    final IdentityHashMap<Object, String> roots = new IdentityHashMap<>(2);

    /** Static maps that were used only by key. What went in or came out is among the roots. */
    final IdentityHashMap<Object, String> tables = new IdentityHashMap<>(2);

    /** Bodies that have given it something of theirs uncopied. */
    final Set<Identity> lenders = new HashSet<>();

    /** That of the calling thread's innermost frame, or else of its task. Null if it has neither. */
    static @Nullable Reach current() {
        Frame frame = ObjectSpace.frame();
        if (frame == null) {
            return Tasks.reach();
        }
        if (frame.reach == null) {
            frame.reach = new Reach();
            Loose loose = Bodies.identityIn(frame).loose;
            if (loose != null && (!loose.parts.isEmpty() || !loose.suspects.isEmpty())) {
                frame.doubt(); // before the change, so that nobody else saves it while it is unreleased
            }
        }
        return (Reach) frame.reach;
    }
}
