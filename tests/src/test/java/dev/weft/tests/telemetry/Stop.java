package dev.weft.tests.telemetry;

import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.trace.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.slf4j.MDC;

/** The application that is traced. */
@Shared
public class Stop {
    /** What a thread finds in its thread-locals. */
    public record Seen(String trace, String tenant, Map<String, String> mdc) {
        static Seen now() {
            return new Seen(
                    Span.current().getSpanContext().getTraceId(),
                    Baggage.current().getEntryValue("tenant"),
                    new TreeMap<>(Objects.requireNonNullElse(MDC.getCopyOfContextMap(), Map.of())));
        }
    }

    private final Seen atBirth = Seen.now();

    String node() {
        return Weft.nodeName();
    }

    synchronized List<Seen> visit(List<Stop> rest, Stop first) {
        List<Seen> seen = new ArrayList<>(List.of(Seen.now()));
        if (rest.isEmpty()) {
            seen.add(first.confirm());
        } else {
            seen.addAll(rest.getFirst().visit(new ArrayList<>(rest.subList(1, rest.size())), first));
        }
        return seen;
    }

    synchronized Seen confirm() {
        GlobalOpenTelemetry.getTracer("test").spanBuilder("audit").startSpan().end();
        return Seen.now();
    }

    synchronized Seen look() {
        return Seen.now();
    }

    @Exposed
    public Seen describe() {
        return Seen.now();
    }

    Seen atBirth() {
        return atBirth;
    }

    <T> T run(Callable<T> task) throws Exception {
        return task.call();
    }
}
