package dev.weft.tests.manual;

import dev.weft.Session;
import dev.weft.Shared;
import dev.weft.Weft;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import java.nio.file.Path;
import org.slf4j.MDC;

/** The examples of docs/tracing.md. {@code TelemetryTest} runs them under the agent, with the cluster's folder. */
public final class TracedPlan {
    private TracedPlan() {}

    @Shared
    static class Shipment {
        private String context = "";

        synchronized void plan(String route) {
            context = route + " " + MDC.get("plan") + " "
                    + Span.current().getSpanContext().getTraceId();
        }

        synchronized String context() {
            return context;
        }
    }

    public static void main(String[] args) {
        new Tracing().start();
        try (Session _ = Weft.connect(Path.of(args[0]))) {
            plan("unlocked");
            synchronized (Weft.get(Shipment.class, "S-17")) {
                plan("locked");
            }
        }
    }

    static SdkTracerProvider provider() {
        return SdkTracerProvider.builder().build();
    }

    private static void plan(String route) {
        Span span = GlobalOpenTelemetry.getTracer("planner").spanBuilder("plan").startSpan();
        try (Scope _ = span.makeCurrent();
                var _ = MDC.putCloseable("plan", "17")) {
            Weft.get(Shipment.class, "S-17").plan(route);
        } finally {
            span.end();
        }
        String seen = Weft.get(Shipment.class, "S-17").context();
        System.out.println(seen.replace(span.getSpanContext().getTraceId(), "in the caller's trace"));
    }
}
