package dev.weft.telemetry;

import dev.weft.spi.ContextCarrier;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** SLF4J's MDC, as entries of a context. An entry whose value is null counts as absent. */
final class LoggingContext {
    private static final String PREFIX = "mdc:";

    private LoggingContext() {}

    static void start() {
        var _ = MDC.getMDCAdapter();
    }

    static void capture(Map<String, String> into) {
        Map<String, String> entries = MDC.getCopyOfContextMap();
        if (entries != null) {
            entries.forEach((key, value) -> {
                if (value != null) {
                    into.put(PREFIX + key, value);
                }
            });
        }
    }

    static ContextCarrier.Scope attach(Map<String, String> context) {
        Map<String, String> before = MDC.getCopyOfContextMap();
        replace(Map.of());
        context.forEach(LoggingContext::update);
        return () -> replace(before == null ? Map.of() : before);
    }

    /** {@code MDC.clear} would drop the thread's stacks too, which do not travel. */
    private static void replace(Map<String, String> entries) {
        MDC.setContextMap(entries);
    }

    static void update(String key, @Nullable String value) {
        if (!key.startsWith(PREFIX)) {
            return;
        }
        if (value == null) {
            MDC.remove(key.substring(PREFIX.length()));
        } else {
            MDC.put(key.substring(PREFIX.length()), value);
        }
    }
}
