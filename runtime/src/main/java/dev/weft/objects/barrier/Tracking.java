package dev.weft.objects.barrier;

import dev.weft.model.StateEdit;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.values.Values;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.tracking.ChangeTracker;
import dev.weft.values.tracking.WatchedTypes;
import org.jspecify.annotations.Nullable;

/**
 * The write barrier's third use: it tells a large body's {@link ChangeTracker} what the body's frames change.
 *
 * <p>Why no change is missed:
 *
 * <ol>
 *   <li>A saved part is changed only in a frame of its body: {@link Parts} refuses all others. An edit claims what it adds
 *       before it reads it, as a whole save does.
 *   <li>Woven code reports each store, and each call that may change an object of the JDK's, before and after it. A
 *       snapshot may come between the two, but not between the change and both.
 *   <li>Of the JDK's objects, only those that are {@link WatchedTypes} are trusted to have been reported. A change through a
 *       view that does not lead to its collection drops the tracking, and so does giving a collector a supplier, or giving
 *       anything mutable to native code, reflection or the like.
 *   <li>An undoing drops it too, and so does any save that it has not made itself.
 * </ol>
 */
public final class Tracking {
    /** Whether any body in this process has been tracked. Woven code asks first. */
    static boolean any;

    private Tracking() {}

    /** Null if the body needs an ordinary save. */
    public static @Nullable StateEdit edit(Identity identity, Object body, byte[] state, Values values) {
        if (state.length < ChangeTracker.LEAST_BYTES) {
            identity.setTracker(null);
            return null;
        }
        ChangeTracker tracker = identity.tracker();
        if (tracker == null) {
            tracker = new ChangeTracker();
            identity.setTracker(tracker);
            any = true;
            WriteBarrier.switchOn();
        }
        return values.edit(body, state, tracker, Parts.listener(identity));
    }

    public static void changing(@Nullable Object target) {
        // Each tracked object has an identity hash, and few others do. A view of the JDK's has none, but leads to one.
        if (target != null && (IdentityHashes.mayHaveOne(target) || isJdks(target))) {
            ChangeTracker tracker = current();
            if (tracker != null && !report(tracker, target) && WatchedTypes.mayBeView(target)) {
                tracker.lose();
            }
        }
    }

    static void changingKey(@Nullable Object table, @Nullable Object key) {
        ChangeTracker tracker = table == null ? null : current();
        if (tracker != null && table != null && !tracker.changed(table, key)) {
            changing(table);
        }
    }

    /** Code that reports nothing is about to run, and may change a part. */
    public static void changingUnseen() {
        ChangeTracker tracker = current();
        if (tracker != null) {
            tracker.lose();
        }
    }

    /** Another thread changes an object that a call has taken out of the state, and may put back before it saves. */
    static void changedOutside(Identity identity, Object part) {
        ChangeTracker tracker = identity.tracker();
        if (tracker != null && !tracker.changed(part)) {
            tracker.lose();
        }
    }

    private static boolean isJdks(Object value) {
        return value.getClass().getClassLoader() == null && !value.getClass().isArray();
    }

    private static @Nullable ChangeTracker current() {
        Frame frame = any ? CurrentThreads.frame() : null;
        return frame == null || !frame.hasBody()
                ? null
                : Identity.require(frame.body()).tracker();
    }

    /** Whether the target, or something that a change to it goes to, is in the state. */
    private static boolean report(ChangeTracker tracker, Object target) {
        boolean found = tracker.changed(target);
        for (var getter : PartType.of(target).backings) {
            Object backing = getter.apply(target);
            found |= backing != null && backing != target && report(tracker, backing);
        }
        return found;
    }
}
