package dev.weft.tests.telemetry;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.Session;
import dev.weft.Weft;
import dev.weft.tests.telemetry.Stop.Seen;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.slf4j.MDC;

/** The clients of {@link TelemetryTest}. Each checks the context that it finds, and prints the traces that it made. */
final class Plans {
    private static final Seen NOTHING = new Seen(TraceId.getInvalid(), null, Map.of());

    private final List<Stop> stops;

    private Plans() {
        Map<String, Stop> byNode = new LinkedHashMap<>();
        for (int i = 0; byNode.size() < 5; i++) {
            Stop stop = Weft.get(Stop.class, "S-" + i);
            byNode.putIfAbsent(stop.node(), stop);
        }
        stops = List.copyOf(byNode.values());
    }

    /** Given a cluster's folder, it is an embedded client. */
    public static void main(String[] args) throws Exception {
        if (args.length > 0) {
            try (Session _ = Weft.connect(Path.of(args[0]))) {
                Plans plans = new Plans();
                System.out.println("route " + traced("embedded", plans::route));
            }
            return;
        }
        Plans plans = new Plans();
        System.out.println("route " + traced("acme", plans::route));
        System.out.println("queue " + traced("queue", plans::queueAndFail));
        traced("blocks", plans::blocksAndConstructors);
        traced(
                "retry",
                expected -> require(
                        expected,
                        Weft.start(Retry.DEFAULT, plans.stops.getFirst()::look).join()));
        traced("changes", plans::changesComeBack);
        traced("large", plans::largeEntriesStayBehind);
        plans.nothingLeaks();
    }

    /** A client that lacks the module, while the nodes have it. */
    static final class WithoutTheModule {
        private WithoutTheModule() {}

        public static void main(String[] args) throws Exception {
            try (Session _ = Weft.connect(Path.of(args[0]))) {
                Stop stop = Weft.get(Stop.class, "plain");
                stop.run(() -> {
                    MDC.put("request", "1");
                    return null;
                });
                require(NOTHING, stop.look());
            }
        }
    }

    private interface Plan {
        void run(Seen expected) throws Exception;
    }

    private static String traced(String tenant, Plan plan) throws Exception {
        Span span = GlobalOpenTelemetry.getTracer("test")
                .spanBuilder("plan")
                .setNoParent()
                .startSpan();
        Seen expected = new Seen(span.getSpanContext().getTraceId(), tenant, Map.of("plan", "é\n" + tenant));
        Baggage baggage = Baggage.builder().put("tenant", tenant).build();
        try (Scope _ = Context.current().with(span).with(baggage).makeCurrent();
                var _ = MDC.putCloseable("plan", "é\n" + tenant)) {
            plan.run(expected);
            require(expected, Seen.now());
        } finally {
            span.end();
        }
        return expected.trace();
    }

    /** A started thread goes through five nodes, and the last calls back into the first. */
    private void route(Seen expected) throws Exception {
        Stop first = stops.getFirst();
        List<Stop> rest = new ArrayList<>(stops.subList(1, 5));
        List<Seen> seen = Weft.start("plan-1", () -> first.visit(rest, first)).join();
        require(6, seen.size());
        seen.forEach(each -> require(expected, each));
    }

    private void queueAndFail(Seen expected) throws Exception {
        Stop stop = stops.getFirst();
        LogicalThread<Seen> behind;
        synchronized (stop) {
            behind = Weft.start(stop::look);
            Thread.sleep(1_000);
        }
        require(expected, behind.join());
        try {
            stop.run(() -> {
                throw new IllegalStateException("no truck");
            });
        } catch (IllegalStateException e) {
            require("no truck", e.getMessage());
        }
    }

    private void blocksAndConstructors(Seen expected) throws Exception {
        Stop a = stops.get(0);
        Stop b = stops.get(1);
        Stop fresh = Weft.get(Stop.class, "fresh");
        synchronized (fresh) {
            fresh.wait(1);
            require(expected, Seen.now());
            require(expected, fresh.atBirth());
        }
        require(List.of(expected, expected, expected), a.run(() -> {
            synchronized (b) {
                return List.of(Seen.now(), b.look(), Weft.start(Seen::now).join());
            }
        }));
    }

    /** The MDC is the logical thread's, as in one process, also through a callback and an exception. */
    private void changesComeBack(Seen expected) throws Exception {
        Stop a = stops.get(0);
        Stop b = stops.get(1);
        try {
            a.run(() -> {
                MDC.put("a", "1");
                b.run(() -> {
                    MDC.remove("a");
                    MDC.put("b", "2");
                    return a.run(() -> {
                        require(null, MDC.get("a"));
                        MDC.put("back", MDC.get("b"));
                        return null;
                    });
                });
                throw new IllegalStateException();
            });
        } catch (IllegalStateException _) {
            require(
                    Map.of("plan", expected.mdc().get("plan"), "b", "2", "back", "2"),
                    Seen.now().mdc());
        }
        Weft.start(() -> b.run(() -> {
                    MDC.put("child", "3");
                    return null;
                }))
                .join();
        MDC.remove("b");
        MDC.remove("back");
    }

    private void largeEntriesStayBehind(Seen expected) {
        String large = "x".repeat(9_000);
        try (var _ = MDC.putCloseable("large", large)) {
            require(expected, stops.getFirst().look());
            require(large, MDC.get("large"));
        }
    }

    /** Threads with contexts of their own, and with none, take turns on the same objects. */
    private void nothingLeaks() throws Exception {
        List<LogicalThread<?>> threads = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            String tenant = "tenant-" + i;
            Callable<?> plan = i % 2 == 0
                    ? () -> traced(tenant, this::route)
                    : () -> {
                        route(NOTHING);
                        return null;
                    };
            threads.add(Weft.start(plan));
        }
        for (LogicalThread<?> thread : threads) {
            thread.join();
        }
        require(NOTHING, stops.getFirst().look());
    }

    private static void require(Object expected, Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError("expected " + expected + " but found " + actual);
        }
    }
}
