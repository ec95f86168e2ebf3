package dev.weft.telemetry;

import dev.weft.spi.ContextCarrier;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The module's service, which only the runtime uses. */
public final class TelemetryCarrier implements ContextCarrier {
    /** Makes the libraries ready, so that no call pays for that, and so that a missing one is found now. */
    public TelemetryCarrier() {
        Spans.startSdk();
        LoggingContext.start();
    }

    @Override
    public void capture(Map<String, String> into) {
        TraceContext.capture(into);
        LoggingContext.capture(into);
    }

    @Override
    public Scope attach(Map<String, String> context) {
        Scope logging = LoggingContext.attach(context);
        Scope trace = TraceContext.attach(context);
        return () -> {
            logging.close();
            trace.close();
        };
    }

    /** A trace's context belongs to a scope, which ends with the call, so only the MDC's changes come back. */
    @Override
    public void update(String key, @Nullable String value) {
        LoggingContext.update(key, value);
    }

    @Override
    public @Nullable Span beginCall(Place place, String type, String key, String method, long queuedNanos) {
        return TraceContext.isTraced() ? Spans.beginCall(place, type, key, method, queuedNanos) : null;
    }

    @Override
    public @Nullable Span beginThread(Place place, @Nullable String name) {
        return TraceContext.isTraced() ? Spans.beginThread(place, name) : null;
    }
}
