package dev.weft.timers;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import java.util.List;
import java.util.function.Consumer;

/** What a {@link TimerScheduler} needs of its node. */
public interface TimerHost {
    /** Under the loop lock. */
    boolean serves(int shard);

    /** Whether no timer may fire, because some objects are yet to be restored. Under the loop lock. */
    boolean isRestoring();

    /** One of that many shares of a served shard's {@linkplain WakeUpKey keys}, its flag among them. Under the loop lock. */
    List<Ref> keys(int shard, int part, int parts);

    /** The size of an object's saved state, in a served shard. Under the loop lock. */
    int savedBytes(int shard, Ref object);

    /** Whether the object's body is in this node's heap. Under the loop lock. */
    boolean isLoaded(Ref object);

    /** What a loaded object takes of the heap, up to about that much. Under the loop lock. */
    int heapBytes(Ref object, int most);

    /** Whether the heap can take so much more. Under the loop lock. */
    boolean hasRoomFor(long bytes);

    /** Has the heap's garbage collected soon, so that {@link #hasRoomFor} sees what is free. */
    void collectGarbage();

    /** Starts a logical thread. Under the loop lock. */
    ThreadId start(String name, Consumer<Visit> body);

    /**
     * Runs the action under the loop lock, perhaps at once, when the thread has ended or failed. Returns what cancels
     * that. Under the loop lock.
     */
    Runnable onEnd(ThreadId thread, Runnable action);

    /** The same for a submission. One that is unknown has ended. */
    Runnable onSubmissionEnd(String id, Runnable action);

    /** What such a thread can do. */
    interface Visit {
        /** Has the object fire its first due timer, and returns when that is saved. */
        Fired fire(Ref object, List<WakeUp> wakeUps, boolean failedBefore);

        /** Deletes these wake-ups from their object's shard. */
        void drop(List<WakeUpKey> keys);
    }
}
