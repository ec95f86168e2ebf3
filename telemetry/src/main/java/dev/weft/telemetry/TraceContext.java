package dev.weft.telemetry;

import dev.weft.spi.ContextCarrier;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.baggage.BaggageBuilder;
import io.opentelemetry.api.baggage.BaggageEntryMetadata;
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
 * OpenTelemetry's current span and baggage, as entries of a context. The format is fixed, since both ends are Weft's, so
 * it also works in a process with no SDK. The W3C's header for baggage is only read, for callers over HTTP: it would drop
 * entries that are far within a context's limit.
 */
final class TraceContext {
    private static final TextMapPropagator W3C =
            TextMapPropagator.composite(W3CTraceContextPropagator.getInstance(), W3CBaggagePropagator.getInstance());

    private static final String BAGGAGE = "b:";
    private static final String METADATA = "m:";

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
        W3CTraceContextPropagator.getInstance()
                .inject(Context.current(), into, (_, key, value) -> into.put(key, value));
        Baggage.current().forEach((key, entry) -> {
            into.put(BAGGAGE + key, entry.getValue());
            if (!entry.getMetadata().getValue().isEmpty()) {
                into.put(METADATA + key, entry.getMetadata().getValue());
            }
        });
    }

    /** It builds on the root, so nothing that the Java thread had shows through. */
    @SuppressWarnings("MustBeClosedChecker") // the runtime closes it
    static ContextCarrier.Scope attach(Map<String, String> context) {
        Context fromHeaders = W3C.extract(Context.root(), context, ENTRIES);
        BaggageBuilder baggage = Baggage.fromContext(fromHeaders).toBuilder();
        context.forEach((entry, value) -> {
            if (entry.startsWith(BAGGAGE)) {
                String key = entry.substring(BAGGAGE.length());
                baggage.put(key, value, BaggageEntryMetadata.create(context.getOrDefault(METADATA + key, "")));
            }
        });
        Scope scope = fromHeaders.with(baggage.build()).makeCurrent();
        return scope::close;
    }
}
