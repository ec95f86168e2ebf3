package dev.weft.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.spi.ContextCarrier;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.baggage.BaggageBuilder;
import io.opentelemetry.api.baggage.BaggageEntryMetadata;
import io.opentelemetry.context.Scope;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraceContextTest {
    private static Baggage arriving(Map<String, String> context) {
        ContextCarrier.Scope scope = TraceContext.attach(context);
        try {
            return Baggage.current();
        } finally {
            scope.close();
        }
    }

    @Test
    void baggageThatNoHeaderCouldHoldTravelsWhole() {
        BaggageBuilder builder = Baggage.builder()
                .put("kestrel:tenant", "north", BaggageEntryMetadata.create("ttl=3"))
                .put("note", "я".repeat(1_500));
        IntStream.range(0, 100).forEach(i -> builder.put("k" + i, "v"));
        Baggage sent = builder.build();
        Map<String, String> context = new HashMap<>();
        try (Scope _ = sent.makeCurrent()) {
            TraceContext.capture(context);
        }
        assertThat(arriving(context).asMap()).isEqualTo(sent.asMap());
    }

    @Test
    void anHttpCallersHeaderIsRead() {
        assertThat(arriving(Map.of("baggage", "tenant=north")).getEntryValue("tenant"))
                .isEqualTo("north");
    }
}
