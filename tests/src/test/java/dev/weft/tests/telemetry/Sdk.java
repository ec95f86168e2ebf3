package dev.weft.tests.telemetry;

import dev.weft.telemetry.TelemetrySetup;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.time.Duration;

/** The application's own SDK. A process that is not told of a collector leaves it to OpenTelemetry's own switch. */
public final class Sdk implements TelemetrySetup {
    static final String COLLECTOR = "test.collector";

    @Override
    public void start() {
        String collector = System.getProperty(COLLECTOR);
        if (collector == null) {
            return;
        }
        OtlpHttpSpanExporter exporter = OtlpHttpSpanExporter.builder()
                .setEndpoint(collector + "/v1/traces")
                .build();
        SdkTracerProvider tracing = SdkTracerProvider.builder()
                .setResource(Resource.builder()
                        .put("process", "pid-" + ProcessHandle.current().pid())
                        .build())
                .addSpanProcessor(BatchSpanProcessor.builder(exporter)
                        .setScheduleDelay(Duration.ofMillis(100))
                        .build())
                .build();
        OpenTelemetrySdk sdk =
                OpenTelemetrySdk.builder().setTracerProvider(tracing).buildAndRegisterGlobal();
        Runtime.getRuntime().addShutdownHook(new Thread(sdk::close));
    }
}
