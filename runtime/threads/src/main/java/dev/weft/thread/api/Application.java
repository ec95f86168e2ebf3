package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.model.ThreadId;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.thread.base.Stay;
import dev.weft.thread.state.Frame;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the thread runtime needs of application code; requests, replies and state are only bytes to it. Called on the
 * logical thread, without the loop lock. Sets of fields are bit masks, as in {@link Frame}.
 */
public interface Application {
    /** Runs the static initialisers of the object's class, which must not find a frame that has no body yet. */
    default void initialise(Ref ref) {}

    /** Runs the constructor of {@code frame.ref()}, and calls {@link Frame#bind} before any code can use the body. */
    Object construct(Frame frame) throws Throwable;

    /**
     * A body with that saved state. Runs no constructor. Throws if this version of the class would misread it. If
     * loading runs application code, such as a comparator, {@code bind} is given the body first.
     */
    Object load(Ref ref, byte[] state, Consumer<Object> bind);

    /** The same, for a load that another load has caused. It leaves calls on its own sorted keys to its first ordinary call. */
    default Object loadAsKey(Ref ref, byte[] state, Consumer<Object> bind) {
        return load(ref, state, bind);
    }

    /** The Java thread whose work a thread awaits that is parked on this blocker, where the blocker says so. */
    default @Nullable Thread runnerOf(Object blocker) {
        return null;
    }

    /** False only if constructing or loading the object cannot lead to its monitor. */
    default boolean mayLockWhenMade(Ref ref) {
        return true;
    }

    /**
     * The reply to a request that only reads, from a scratch copy of that state; null if it needs the real body. With {@code
     * rather}, also where that would be cheaper. The state of an object that does not exist is empty.
     */
    default byte @Nullable [] peek(Ref ref, byte[] state, byte[] request, boolean rather) {
        return null;
    }

    /** Whether the request must be answered by {@link #peek}, or not at all. */
    default boolean isProbe(byte[] request) {
        return false;
    }

    default ThreadContext context() {
        return ThreadContext.NONE;
    }

    /** Whether {@link #load} has worked out values for fields that the state lacks, and could give others next time. */
    default boolean hasComputedFields(Object body) {
        return false;
    }

    /** Comes after {@link #load}, before other threads may enter. Returns whether it has run the application's hook. */
    default boolean loaded(Object body) {
        return false;
    }

    /** Calls the object, wherever it is, to fire its first due timer. See {@link dev.weft.spi.TimerOwner#fire}. */
    default Fired fireTimer(Ref object, List<WakeUp> wakeUps, boolean failedBefore) {
        return Fired.NOTHING;
    }

    /** Whether a shared class stores its objects under this name. */
    default boolean hasClass(String storedName) {
        return true;
    }

    /** Runs a request on {@code frame.body()} and returns the reply, which may hold what the method threw. */
    byte[] invoke(Frame frame, byte[] request);

    /**
     * Whether the request is for a synchronized method. The runtime then takes the monitor around {@link #invoke}, so
     * that the result is copied before the release.
     */
    boolean isSynchronized(Ref ref, byte[] request);

    /** The reply that makes the caller throw this. */
    byte[] failure(Throwable thrown);

    /** The body's state. Unchanged state gives equal bytes. Throws an error that names a field that cannot be saved. */
    byte[] save(Object body);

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

    /** Whether the body or a part has a field that is not saved and can hold data, which {@link #restore} would leave stale. */
    default boolean hasCaches(Object body) {
        return false;
    }

    /**
     * Puts the saved state back into the body, in place where it can, leaving the fields in {@code keep} alone.
     *
     * @param walked fields whose collections are replaced instead, since a thread that goes on may be in a loop over them
     */
    Replaced restore(Object body, byte[] state, long keep, long walked);

    /** Comes before {@link #restore} if a thread will go on in the body. It may not change what gets replaced. */
    default void outliving(Object body, byte[] state) {}

    Stay stay(Object body);

    /**
     * The thread has ended or is fenced, and the body is given up. Unlocks the locks that it left held there, which
     * threads that are blocked in the JDK need before they can fail. Runs under the lock, and no application code.
     */
    default void abandon(Object body, ThreadId thread) {}

    /** The body's object has been deleted, so changes to the body no longer count. */
    default void deleted(Object body) {}
}
