package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes and loads bodies, and lets go of them. A part of the {@link Application}. */
public interface Lifecycle {
    /** Runs the static initialisers of the object's class, which must not find a frame that has no body yet. */
    default void initialise(Ref ref) {}

    /** Runs the constructor of {@code frame.ref()}, and calls {@link Frame#bind} before any code can use the body. */
    Object construct(Frame frame) throws Throwable;

    /** The body is about to be saved before its making has ended, which it may never do. */
    default void savingUnfinished(Object body) {}

    /**
     * A body with that saved state. Runs no constructor. Throws if this version of the class would misread it. If
     * loading runs application code, such as a comparator, {@code bind} is given the body first.
     */
    Object load(Ref ref, byte[] state, Consumer<Object> bind);

    /**
     * As {@link #load}, for a thread that is not the maker, so that the body may be thrown away. Null unless that is all there is to
     * making it: no code of the object's runs, and it has no hook. {@code bind} is given the body before it is filled.
     */
    default @Nullable Object maybeLoadAhead(Ref ref, byte[] state, Consumer<Object> bind) {
        return null;
    }

    /** The same as {@link #load}, for a load that another load has caused. It leaves calls on its own sorted keys to its first ordinary call. */
    default Object loadAsKey(Ref ref, byte[] state, Consumer<Object> bind) {
        return load(ref, state, bind);
    }

    /**
     * The body is finished. If it is plain, this returns true, and {@code FrameReports.endingPlain} comes before it stops being so.
     * Runs under the lock.
     */
    default boolean keepPlain(Object body, ResidentObject resident) {
        return false;
    }

    /** False only if constructing or loading the object cannot lead to its monitor. */
    default boolean mayLockWhenMade(Ref ref) {
        return true;
    }

    /** Whether {@link #load} has worked out values for fields that the state lacks, and could give others next time. */
    default boolean hasComputedFields(Object body) {
        return false;
    }

    /** Comes after {@link #load}, before other threads may enter. Returns whether it has run the application's hook. */
    default boolean loaded(Object body) {
        return false;
    }

    /** Whether a shared class stores its objects under this name. */
    default boolean hasClass(String storedName) {
        return true;
    }

    /** The names of this node's shared classes, each with the name under which its objects are stored. */
    default Map<String, String> storedNames() {
        return Map.of();
    }

    Retention retention(Object body);

    /** Whether it is proved that no outside code holds a part of the body, as of a plain one. That can end, but not begin. */
    default boolean keepsPartsToItself(Object body) {
        return false;
    }

    /** Whether code outside the body may hold a part with a transient field, and so use that unseen. Runs under the lock. */
    default boolean mayShareTransients(Object body) {
        return false;
    }

    /** About how much of the heap the body keeps, or {@code most} if that is less. Runs under the lock, and no application code. */
    default int heapBytes(Object body, int most) {
        return most;
    }

    /**
     * The thread has ended or is fenced, and the body is given up. Unlocks the locks that it left held there, which
     * threads that are blocked in the JDK need before they can fail. Runs under the lock, and no application code.
     */
    default void abandon(Object body, ThreadId thread) {}

    /** The body's object has been deleted, so changes to the body no longer count. */
    default void deleted(Object body, ThreadId deleter) {}

    /** That deletion is saved, or else undone. It may run under the lock. */
    default void deletionEnded(Object body, boolean saved) {}

    /** How many times the thread holds the application's locks that it has taken in the body. */
    default int heldLocks(Object body, ThreadId thread) {
        return 0;
    }

    /** For that thread itself: gives up the newest of those. False if it stays locked, since its code is the application's. */
    default boolean unlockNewest(Object body, ThreadId thread) {
        return true;
    }

    /** How many stamps of the body's {@code StampedLock}s are out, whoever has them. */
    default int stampsOut(Object body) {
        return 0;
    }
}
