package dev.weft.thread.api;

import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Makes, finds, joins and stops submissions for the calling thread. Each answer is of what is saved. */
public interface Submitting {
    /**
     * How a submission stands.
     *
     * @param kind names its class of task; see {@link #titleOf}
     * @param ending null while it runs. It has its bytes only if they were asked for
     */
    record Status(String kind, @Nullable Ending ending) {}

    /** What people are shown of a kind. Anything up to a first zero character only tells kinds apart. */
    static String titleOf(String kind) {
        return kind.substring(kind.indexOf('\0') + 1);
    }

    /** Saves the task unless the ID is in use. Returns the kind of the submission that has the ID now. */
    String submit(String id, String kind, LogEntry task);

    Optional<Status> find(String id);

    default boolean isAlive(String id) {
        return find(id).filter(status -> status.ending() == null).isPresent();
    }

    /** Waits for its end, through any fault that spares the calling thread. A limit of {@code Long.MAX_VALUE} is none. */
    Optional<Status> join(String id, long nanos, boolean withOutcome) throws InterruptedException, TimeoutException;

    void interrupt(String id);

    void cancel(String id);
}
