package dev.weft.tests.manual;

import static dev.weft.tests.manual.TracedPlan.provider;

import dev.weft.telemetry.TelemetrySetup;
import io.opentelemetry.sdk.OpenTelemetrySdk;

/** The set-up of {@link TracedPlan}. */
public class Tracing implements TelemetrySetup {
    @Override
    public void start() {
        OpenTelemetrySdk sdk =
                OpenTelemetrySdk.builder().setTracerProvider(provider()).buildAndRegisterGlobal();
        Runtime.getRuntime().addShutdownHook(new Thread(sdk::close));
    }
}
