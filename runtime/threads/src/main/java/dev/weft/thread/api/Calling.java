package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.TaskGroup;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the calling thread into shared objects and out again. A part of {@link Threads}. */
public interface Calling {
    /** The calling thread's innermost frame, or null if it is in no shared object here. Never throws. */
    @Nullable
    Frame frame();

    /** For a thread in no frame: whether its code is its own, and is not run for a call, a load or a save. */
    default boolean isOutside() {
        return true;
    }

    /** Runs the request in a new frame on the object's owner, through {@link Invoking#invoke}. */
    byte[] call(Ref target, byte[] request);

    /**
     * As {@link #call}, for a frame that {@linkplain Frame#canUnwind can unwind}. If the reply {@linkplain Reply#isUnwound(byte[]) says so}, the frame
     * must do that, and {@link Invoking#invoke} must give the same reply.
     */
    default byte[] callOrUnwind(Ref target, byte[] request) {
        return call(target, request);
    }

    /** Goes on with that call, once the frame has been rewound to it. The reply may tell the frame to unwind again. */
    default byte[] resumeCall(Frame frame) {
        throw new IllegalStateException("this runtime unwinds no frame");
    }

    /**
     * As {@link #call}, but makes no object: the reply is empty if it does not exist. Waits for a constructor that
     * runs.
     */
    byte[] callExisting(Ref target, byte[] request);

    /** Names this member for {@link #callBack}. Null if this runtime has none. */
    default @Nullable Ref maybeMember() {
        return null;
    }

    /** Runs the request in no object, through {@link Invoking#calledBack}, on a member from which the thread has a call under way. */
    default byte[] callBack(Ref member, byte[] request) {
        throw new IllegalStateException("this runtime has no members");
    }

    /**
     * Puts the thread into a new frame on this very body: for a task, lambda or inner object of the body. Null if the
     * body is no longer the object's live one here.
     */
    @Nullable
    Frame visit(Ref ref, Object body);

    /** Ends the innermost frame, which {@link #visit} gave, as a call's return would. */
    void leave(Frame visit);

    /** The holds, and perhaps the construction, that a task belongs to if the thread starts it now. */
    default List<TaskGroup> groupsForTask(boolean joinsConstructor) {
        return List.of();
    }

    /**
     * Called before code that the outside could observe, or that reaches memory outside the frame's object. Waits until
     * every release that this thread has seen is saved. Cheap after the first time in an object.
     */
    void expose();

    /** Waits as {@link #expose} does, for code that can see nothing more of the frame's object, and keep nothing of it. */
    default void awaitSaves() {
        expose();
    }

    /** In place of {@link #expose}, for a frame whose segment {@linkplain dev.weft.thread.state.ThreadSegment#mayPutOff may put off} a line. */
    default void putOff(Frame frame, Line line) {
        line.run();
    }

    /** Waits until every line that any thread of this member has put off so far is out, unless the code of one is held up. */
    default void awaitLines() {}

    /** Has the JDK's counters show each count that came before the calling thread, which has nothing unsaved. It does not wait. */
    default void settleCounts() {}

    /** May tell {@link dev.weft.thread.jvm.FrameMemo} about the calling thread, which must not be loading an object. */
    default void memoiseFrame() {}

    /**
     * Runs application code that only observes the thread, such as a tracer's. To woven code the Java thread is no
     * logical thread meanwhile, so that code saves nothing, waits for no save, and is not stopped if the thread dies.
     */
    default <T extends @Nullable Object> T aside(Supplier<T> observer) {
        return observer.get();
    }
}
