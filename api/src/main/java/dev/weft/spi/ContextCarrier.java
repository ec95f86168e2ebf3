package dev.weft.spi;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves what libraries keep in thread-locals along with a logical thread. The runtime finds the application's one
 * carrier with {@link java.util.ServiceLoader}; {@code weft-telemetry} provides it. Its methods cannot use Weft.
 */
public interface ContextCarrier {
    /** Adds the calling Java thread's context. */
    void capture(Map<String, String> into);

    /** Replaces all of the calling Java thread's context with that one, until the scope is closed. */
    Scope attach(Map<String, String> context);

    /** A call has returned, and had changed that entry on another Java thread. Null means that it removed it. */
    void update(String key, @Nullable String value);

    /** The thread begins a call, having queued that long for the object's monitor. Null if it is not traced. */
    @Nullable
    Span beginCall(Place place, String type, String key, String method, long queuedNanos);

    /** A thread from {@code Weft.start} begins, with its parent's context. Null if it is not traced. */
    @Nullable
    Span beginThread(Place place, @Nullable String name);

    /** Where a span runs. It is asked only if there is to be one. */
    interface Place {
        String node();

        String thread();
    }

    /** Puts back the context that the Java thread had. */
    interface Scope {
        void close();
    }

    /** A call or a thread that is being traced. It ends on the Java thread that began it. */
    interface Span {
        void end(@Nullable Throwable thrown);
    }
}
