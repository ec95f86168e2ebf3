package dev.weft.tests.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.weft.tests.harness.Promises;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Receives spans by OTLP over HTTP, on loopback. */
final class Collector implements AutoCloseable {
    /** The process is the {@code process} attribute of the SDK that exported it. */
    record Span(
            String trace,
            String id,
            String parent,
            String name,
            String process,
            Map<String, String> attributes,
            long millis,
            boolean failed) {}

    private final List<Span> spans = new CopyOnWriteArrayList<>();
    private final HttpServer server;

    Collector() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/traces", exchange -> {
            try (exchange) {
                receive(ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()));
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void receive(ExportTraceServiceRequest request) {
        for (var resource : request.getResourceSpansList()) {
            String process = text(resource.getResource().getAttributesList()).get("process");
            resource.getScopeSpansList().stream()
                    .flatMap(scope -> scope.getSpansList().stream())
                    .forEach(span -> spans.add(new Span(
                            hex(span.getTraceId()),
                            hex(span.getSpanId()),
                            hex(span.getParentSpanId()),
                            span.getName(),
                            process,
                            text(span.getAttributesList()),
                            (span.getEndTimeUnixNano() - span.getStartTimeUnixNano()) / 1_000_000,
                            span.getStatus().getCodeValue() == 2)));
        }
    }

    private static Map<String, String> text(List<KeyValue> attributes) {
        return attributes.stream()
                .collect(Collectors.toMap(
                        KeyValue::getKey,
                        entry -> entry.getValue().hasIntValue()
                                ? String.valueOf(entry.getValue().getIntValue())
                                : entry.getValue().getStringValue()));
    }

    private static String hex(ByteString id) {
        return HexFormat.of().formatHex(id.toByteArray());
    }

    /** The spans of a trace, once there are that many. */
    List<Span> await(String trace, int count) throws InterruptedException {
        for (long start = System.nanoTime(); ; Thread.sleep(50)) {
            List<Span> found =
                    spans.stream().filter(span -> span.trace.equals(trace)).toList();
            if (found.size() >= count) {
                return found;
            }
            assertThat(Promises.since(start)).as("%d spans in %s", count, found).isLessThan(Promises.EVENTUALLY);
        }
    }

    List<Span> all() {
        return spans;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
