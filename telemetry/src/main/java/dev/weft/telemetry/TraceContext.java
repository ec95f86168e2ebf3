package dev.weft.telemetry;

import dev.weft.spi.ContextCarrier;
import io.opentelemetry.api.baggage.propagation.W3CBaggagePropagator;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * OpenTelemetry's current span and baggage, as the W3C's headers. The format is fixed, since both ends are Weft's, so it
 * also works in a process with no SDK.
 */
final class TraceContext {
    private static final TextMapPropagator W3C =
            TextMapPropagator.composite(W3CTraceContextPropagator.getInstance(), W3CBaggagePropagator.getInstance());

    private static final TextMapGetter<Map<String, String>> ENTRIES = new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Map<String, String> context) {
            return context.keySet();
        }

        @Override
        public @Nullable String get(@Nullable Map<String, String> context, String key) {
            return context == null ? null : context.get(key);
        }
    };

    private TraceContext() {}

    static boolean isTraced() {
        return Span.current().getSpanContext().isValid();
    }

    static void capture(Map<String, String> into) {
        W3C.inject(Context.current(), into, (_, key, value) -> into.put(key, value));
    }

    /** It builds on the root, so nothing that the Java thread had shows through. */
    @SuppressWarnings("MustBeClosedChecker") // the runtime closes it
    static ContextCarrier.Scope attach(Map<String, String> context) {
        Scope scope = W3C.extract(Context.root(), context, ENTRIES).makeCurrent();
        return scope::close;
    }
}
