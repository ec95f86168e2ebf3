package dev.weft.context;

import dev.weft.inspect.MethodName;
import dev.weft.model.ThreadId;
import dev.weft.spi.ContextCarrier;
import dev.weft.thread.api.ThreadContext;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.wire.Out;
import java.lang.ScopedValue.CallableOp;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries each logical thread's context, in a process whose application has a carrier.
 *
 * <p>A call takes the whole context along, and its return brings back only the changes. So an entry that was too large to
 * go is still there for the caller. A call within one node stays on its Java thread, and needs neither.
 *
 * <p>The carrier is woven application code. It runs {@linkplain Threads#aside aside}, so that tracing never makes an
 * object wait for its saves. Its failures are logged, and never fail the thread.
 */
public final class Contexts implements ThreadContext {
    private static final Logger LOG = LoggerFactory.getLogger(Contexts.class);

    private final ContextCarrier carrier;
    private final Threads threads;
    private final String nodeName;
    private final AtomicBoolean warnedOfSize = new AtomicBoolean();
    private final AtomicBoolean warnedOfFailure = new AtomicBoolean();

    private record Place(String node, ThreadId id) implements ContextCarrier.Place {
        @Override
        public String thread() {
            return id.toString();
        }
    }

    public Contexts(ContextCarrier carrier, Threads threads, String nodeName) {
        this.carrier = carrier;
        this.threads = threads;
        this.nodeName = nodeName;
    }

    /** Makes the application's carrier, if it has one. That runs application code. The message of a failure is fit to print. */
    public static @Nullable ContextCarrier findCarrier(ClassLoader application) {
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(application);
        try {
            return ServiceLoader.load(ContextCarrier.class, application)
                    .findFirst()
                    .orElse(null);
        } catch (ServiceConfigurationError | LinkageError e) {
            throw new IllegalArgumentException(
                    "the application's telemetry cannot start: " + Objects.requireNonNullElse(e.getCause(), e)
                            + ". weft-telemetry needs opentelemetry-api and slf4j-api among the application's jars.",
                    e);
        } finally {
            thread.setContextClassLoader(before);
        }
    }

    @Override
    public byte[] capture() {
        return Objects.requireNonNullElse(aside(() -> encode(current())), ContextCodec.EMPTY);
    }

    @Override
    public @Nullable Attached attach(byte[] context) {
        Map<String, String> arrived = ContextCodec.decode(context);
        ContextCarrier.Scope scope = aside(() -> carrier.attach(arrived));
        return scope == null
                ? null
                : () -> Objects.requireNonNullElse(aside(() -> detach(arrived, scope)), ContextCodec.EMPTY);
    }

    private byte[] detach(Map<String, String> arrived, ContextCarrier.Scope scope) {
        try {
            Map<String, @Nullable String> changes = ContextCodec.changes(arrived, current());
            // The caller must not go on with the old value of an entry whose new one is too large to send.
            Out removals = new Out();
            byte[] fitting = ContextCodec.encode(changes, key -> {
                warnOfSize(key);
                if (arrived.containsKey(key)) {
                    ContextCodec.writeRemoval(key, removals);
                }
            });
            return removals.raw(fitting, 0, fitting.length).toBytes();
        } finally {
            scope.close();
        }
    }

    @Override
    public void update(byte[] changes) {
        if (changes.length > 0) {
            run(() -> ContextCodec.decodeChanges(changes).forEach(carrier::update));
        }
    }

    /** Runs the frame's method, in a span if its thread is being traced. */
    public @Nullable Object traced(Frame frame, MethodName method, CallableOp<@Nullable Object, Throwable> body)
            throws Throwable {
        Place place = new Place(nodeName, Objects.requireNonNull(frame.thread()));
        return within(
                aside(() ->
                        carrier.beginCall(place, method.type(), frame.ref().key(), method.method(), frame.lockNanos())),
                body);
    }

    private <V extends @Nullable Object, X extends Throwable> V within(
            ContextCarrier.@Nullable Span span, CallableOp<V, X> body) throws X {
        if (span == null) {
            return body.call();
        }
        V result;
        try {
            result = body.call();
        } catch (Throwable thrown) {
            run(() -> span.end(thrown));
            throw thrown;
        }
        run(() -> span.end(null));
        return result;
    }

    /** The task of a new logical thread, which then begins with a copy of the calling thread's context. */
    public <V> Callable<V> inheritedBy(@Nullable String name, Callable<V> task) {
        return within(aside(this::current), name, task);
    }

    /** The same, with a context that {@link #capture} has given, perhaps in another process. */
    public <V> Callable<V> continuing(byte[] context, String name, Callable<V> task) {
        return within(ContextCodec.decode(context), name, task);
    }

    private <V> Callable<V> within(@Nullable Map<String, String> inherited, @Nullable String name, Callable<V> task) {
        if (inherited == null || inherited.isEmpty()) {
            return task;
        }
        return () -> {
            Place place = new Place(nodeName, threads.current());
            ContextCarrier.Scope scope = aside(() -> carrier.attach(inherited));
            try {
                return within(aside(() -> carrier.beginThread(place, name)), task::call);
            } finally {
                if (scope != null) {
                    run(scope::close);
                }
            }
        };
    }

    private Map<String, String> current() {
        Map<String, String> context = new HashMap<>();
        carrier.capture(context);
        return context;
    }

    private byte[] encode(Map<String, ? extends @Nullable String> context) {
        return ContextCodec.encode(context, this::warnOfSize);
    }

    private void warnOfSize(String key) {
        if (!warnedOfSize.getAndSet(true)) {
            LOG.warn(
                    "A thread's context is over {} bytes, so its entry {} was not sent to the next process. Keep"
                            + " large values out of the MDC and the baggage. This is logged once.",
                    ContextCodec.MAX_BYTES,
                    key.replaceAll("\\p{Cc}", "?").replaceFirst("(.{100}).+", "$1…"));
        }
    }

    private void run(Runnable step) {
        var _ = aside(() -> {
            step.run();
            return true;
        });
    }

    /** Null if the step failed. */
    private <T> @Nullable T aside(Supplier<@Nullable T> step) {
        try {
            return threads.aside(step);
        } catch (Throwable e) {
            if (!warnedOfFailure.getAndSet(true)) {
                LOG.warn("The application's telemetry failed, so traces may have gaps. This is logged once.", e);
            }
            return null;
        }
    }
}
