package dev.weft.telemetry;

import dev.weft.spi.ContextCarrier;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Scope;
import java.time.Instant;
import java.util.ServiceLoader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Records calls and started threads with the process's global SDK. Without one, the parent's span stays current. */
final class Spans {
    private static final long NOTABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static boolean started;

    private Spans() {}

    /**
     * OpenTelemetry's own switch takes effect at the first {@code get}. Without the switch that call would fix the global
     * SDK as none, and a main method could no longer register its own.
     */
    static synchronized void startSdk() {
        if (!started) {
            ServiceLoader.load(TelemetrySetup.class).forEach(TelemetrySetup::start);
            if (Boolean.parseBoolean(System.getProperty(
                    "otel.java.global-autoconfigure.enabled",
                    System.getenv("OTEL_JAVA_GLOBAL_AUTOCONFIGURE_ENABLED")))) {
                var _ = GlobalOpenTelemetry.get();
            }
            var _ = GlobalOpenTelemetry.getOrNoop();
            started = true;
        }
    }

    static ContextCarrier.Span beginCall(
            ContextCarrier.Place place, String type, String key, String method, long queuedNanos) {
        SpanBuilder call = builder(type.substring(type.lastIndexOf('.') + 1) + "." + method, place)
                .setSpanKind(SpanKind.SERVER)
                .setAttribute("code.function.name", type + "." + method)
                .setAttribute("weft.key", key);
        if (queuedNanos >= NOTABLE_NANOS) {
            call.setStartTimestamp(Instant.now().minusNanos(queuedNanos))
                    .setAttribute("weft.lock_wait_ms", TimeUnit.NANOSECONDS.toMillis(queuedNanos));
        }
        return begin(call);
    }

    static ContextCarrier.Span beginThread(ContextCarrier.Place place, @Nullable String name) {
        SpanBuilder thread = builder("Weft.start", place);
        return begin(name == null ? thread : thread.setAttribute("weft.thread.name", name));
    }

    private static SpanBuilder builder(String name, ContextCarrier.Place place) {
        return GlobalOpenTelemetry.getOrNoop()
                .getTracer("dev.weft")
                .spanBuilder(name)
                .setAttribute("weft.node", place.node())
                .setAttribute("weft.thread.id", place.thread());
    }

    @SuppressWarnings("MustBeClosedChecker") // the runtime ends it
    private static ContextCarrier.Span begin(SpanBuilder builder) {
        Span span = builder.startSpan();
        Scope scope = span.makeCurrent();
        return thrown -> {
            scope.close();
            if (thrown != null) {
                span.recordException(thrown).setStatus(StatusCode.ERROR);
            }
            span.end();
        };
    }
}
