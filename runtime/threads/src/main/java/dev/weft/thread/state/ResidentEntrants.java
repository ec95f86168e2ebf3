package dev.weft.thread.state;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The threads other than the maker that want to enter a {@link ResidentObject} before its body is finished: those that wait, those
 * that were let in, and the maker's own tasks. The rules are in {@code docs/internals/lifecycle.md}.
 *
 * <p>This part is made and written under the loop lock. Its fields begin as null or false, so the maker and its tasks, which also
 * read it without the lock, cannot see it half made.
 */
public final class ResidentEntrants {
    /** Stands in for a missing part. Nothing writes to it. */
    static final ResidentEntrants NONE = new ResidentEntrants();

    private boolean hasLetIn;

    /** Null until the maker starts a task that may hold parts of the body. Such a task may enter at once. */
    private @Nullable TaskGroup helpers;

    /** Null until the maker starts any other task. Such a task enters only once the maker may be waiting for it. */
    private @Nullable TaskGroup makersTasks;

    /** Null for none. */
    private @Nullable Set<ThreadSegment> bodyWaiters;

    private ResidentEntrants() {}

    private static ResidentEntrants inflate(ResidentObject resident) {
        if (resident.entrants == null) {
            resident.entrants = new ResidentEntrants();
        }
        return resident.entrants;
    }

    void makingBegun() {
        if (hasLetIn) {
            hasLetIn = false;
        }
    }

    void makingEnded(boolean hasBody) {
        if (helpers != null) {
            helpers.become(hasBody ? TaskGroup.State.RELEASED : TaskGroup.State.UNDONE);
            helpers = null;
        }
        if (makersTasks != null) {
            makersTasks.become(TaskGroup.State.RELEASED);
            makersTasks = null;
        }
    }

    public static void markLetIn(ResidentObject resident) {
        inflate(resident).hasLetIn = true;
    }

    /** Whether another thread has been let into the body that is being made. */
    public boolean hasLetIn() {
        return hasLetIn;
    }

    /** The group of a task that the object's maker starts. */
    static TaskGroup forNewTask(ResidentObject resident, boolean mayHoldParts) {
        ResidentEntrants part = inflate(resident);
        if (mayHoldParts) {
            part.helpers = part.helpers == null ? new TaskGroup(resident.ref, null, true) : part.helpers;
            return part.helpers;
        }
        part.makersTasks = part.makersTasks == null ? new TaskGroup(resident.ref, null, true) : part.makersTasks;
        return part.makersTasks;
    }

    /** Whether the calling thread is a task of the object's maker that may hold parts of the body. */
    public boolean helpsToMake() {
        return TaskGroup.isJoined(helpers);
    }

    /** Whether the calling thread is any other task of the object's maker. */
    public boolean isMakersTask() {
        return TaskGroup.isJoined(makersTasks);
    }

    public static void beginBodyWait(ResidentObject resident, ThreadSegment segment) {
        ResidentEntrants part = inflate(resident);
        part.bodyWaiters = part.bodyWaiters == null ? new LinkedHashSet<>() : part.bodyWaiters;
        part.bodyWaiters.add(segment);
        segment.awaitedBody = resident;
    }

    public void endBodyWait(ThreadSegment segment) {
        segment.awaitedBody = null;
        if (bodyWaiters != null && bodyWaiters.remove(segment) && bodyWaiters.isEmpty()) {
            bodyWaiters = null;
        }
    }

    /** The threads that wait for a body to enter, longest first. */
    public Set<ThreadSegment> bodyWaiters() {
        return bodyWaiters == null ? Set.of() : bodyWaiters;
    }
}
