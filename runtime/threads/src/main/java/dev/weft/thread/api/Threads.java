package dev.weft.thread.api;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.TaskGroup;
import dev.weft.timers.WakeUpKey;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread runtime, as woven code and the public API use it. Every method acts for the calling Java thread, which
 * becomes a logical thread if it is not one, and may throw {@link dev.weft.ThreadFailedError}.
 */
public interface Threads {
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

    /** Takes the object's monitor, wherever it lives. Enters and exits nest. */
    void enter(Ref ref);

    /** Leaves the monitor; the outermost exit saves. Throws if the state cannot be saved, with the monitor left. */
    void exit(Ref ref);

    /** {@code Object.wait}; 0 waits without a limit. */
    void await(Ref ref, long nanos) throws InterruptedException;

    void signal(Ref ref, boolean all);

    boolean holds(Ref ref);

    long fencingToken(Ref ref);

    /**
     * Comes before a lock that is not a shared object's is taken. Throws {@link StackOverflowError} unless there is
     * stack left for its {@link #checkpoint} and {@link #pin}, which must not be broken off.
     */
    void locking();

    /** Saves the innermost frame's writes now, as its return would: for the release of a lock that is not a monitor. */
    void checkpoint();

    /** Keeps the calling Java thread as this logical thread's own here between calls, while the count is above 0. */
    void pin(int change);

    /** The slow path of a poll, for when {@link dev.weft.loop.Attention#wanted}: yields, or stops a dead thread. */
    void poll();

    /** As {@link #poll}, at the start of a handler: throws only once a dead thread may no longer run its handlers. */
    void pollInHandler();

    /** As {@link #poll}, where the thread has just taken something that only a handler will give back: never throws. */
    void pollWithoutStopping();

    /**
     * Called before code that the outside could observe, or that reaches memory outside the frame's object. Waits until
     * every release that this thread has seen is saved. Cheap after the first time in an object.
     */
    void expose();

    /**
     * Runs application code that only observes the thread, such as a tracer's. To woven code the Java thread is no
     * logical thread meanwhile, so that code saves nothing, waits for no save, and is not stopped if the thread dies.
     */
    default <T extends @Nullable Object> T aside(Supplier<T> observer) {
        return observer.get();
    }

    /**
     * As {@link #call}, but makes no object: the reply is empty if it does not exist. Waits for a constructor that
     * runs.
     */
    byte[] callExisting(Ref target, byte[] request);

    /** The time that timers go by. */
    long timerMillis();

    /** Stores the key in its object's shard. The thread's later releases depend on that record. */
    void keepWakeUp(WakeUpKey key);

    /** See {@link dev.weft.spi.Backend#startStandIn}. */
    Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder);

    boolean exists(Ref ref);

    boolean delete(Ref ref);

    List<Ref> refs(String type);

    /** The calling logical thread. */
    ThreadId current();

    /** Starts a logical thread here. The encoder turns its outcome into bytes if another process joins it. */
    Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder);

    void interrupt(ThreadId thread);

    boolean isAlive(ThreadId thread);

    /** The outcome of any thread; a limit of {@code Long.MAX_VALUE} is none. */
    Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException;
}
