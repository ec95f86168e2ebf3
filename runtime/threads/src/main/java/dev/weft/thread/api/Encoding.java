package dev.weft.thread.api;

import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.model.StateDiff;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a body's state, and tells what is in it. A part of the {@link Application}. */
public interface Encoding {
    /** The body's state. Unchanged state gives equal bytes. Throws an error that names a field that cannot be saved. */
    byte[] save(Object body);

    /** As {@link #save}, while other threads may be changing the body. It throws no refusal. Null if only a save will do.
     *
     * @param room an array as long as the last state, which may be overwritten and become the new one
     */
    default @Nullable Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        return null;
    }

    /**
     * For the holder of a large plain body: what must be appended to its stored state, which is given. That is empty if nothing has
     * changed. It throws no refusal. Null if only a save will do.
     */
    default @Nullable Draft maybePatch(Object body, PatchedState stored) {
        return null;
    }

    /** The state that {@link #save} last gave has been released or committed. It may run under the lock. */
    default void savedForGood(Object body) {}

    /** Lays the body beside that state, which is its last saved one. */
    StateDiff compare(Object body, byte[] state);

    /** Whether the object was in the body when that state was saved. It is only a hint. */
    default boolean wasPart(Object body, byte[] state, Object object) {
        return false;
    }

    /** Tells the objects that are in the body now. Other threads may go on meanwhile. */
    default Predicate<Object> parts(Object body) {
        return _ -> true;
    }

    /** Whether threads can hand each other values through the object without a lock. */
    default boolean isConcurrent(Object object) {
        return false;
    }

    /** Whether nothing in the value can change. */
    default boolean isPlain(@Nullable Object value) {
        return true;
    }

    /** A call without the monitor has saved the holder's unreleased writes, since both had changed these fields. */
    default void savedWithHolder(Object body, long fields) {}

    /** Runs a save of the body after which it may still be put back to the committed state, as exactly as before. */
    default byte[] tentatively(Object body, byte @Nullable [] committed, Supplier<byte[]> save) {
        return save.get();
    }
}
