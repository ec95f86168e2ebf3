package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import java.util.List;

/** The libraries of loggers and meters. Their code is not followed, since it is configured by reflection. */
final class Libraries {
    /** In pieces, or the agent's build would rename it along with the runtime's own. */
    private static final String SLF4J = String.join("/", "org", "slf4j", "");

    /** They read their arguments, and change none. */
    private static final List<String> LOGGING = List.of(
            SLF4J + "Logger",
            SLF4J + "LoggerFactory",
            SLF4J + "Marker",
            SLF4J + "MarkerFactory",
            SLF4J + "MDC",
            SLF4J + "MDC$MDCCloseable",
            SLF4J + "spi/LoggingEventBuilder",
            "org/apache/logging/log4j/Logger",
            "org/apache/logging/log4j/LogManager",
            "org/apache/logging/log4j/LogBuilder",
            "org/apache/logging/log4j/Level",
            "org/apache/logging/log4j/ThreadContext",
            "org/apache/commons/logging/Log",
            "org/apache/commons/logging/LogFactory",
            "org/apache/log4j/Logger",
            "org/apache/log4j/Category");

    /** They may keep their arguments, as a gauge does. */
    private static final String METERS = """
            (io/micrometer/core/instrument|io/prometheus/(client|metrics)|com/codahale/metrics|\
            io/opentelemetry/api/(metrics|common|trace))/.*""";

    private Libraries() {}

    static boolean isLogging(String type) {
        return LOGGING.contains(type);
    }

    static boolean isMeter(String type) {
        return Names.matches(type, METERS);
    }

    static boolean isModelled(Program program, String type) {
        return program.isOwn(type) && (isLogging(type) || isMeter(type));
    }
}
