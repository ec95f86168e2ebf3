package dev.weft.weave.analysis;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;

/** Knows the methods of loggers and counters. All names are internal ones. */
public final class LineCalls {
    /** In pieces, or the agent's build would rename it along with the runtime's own. */
    private static final String SLF4J = String.join("/", "org", "slf4j", "");

    private static final String BUILDER = SLF4J + "spi/LoggingEventBuilder";

    private static final List<String> LOGGERS = List.of(
            SLF4J + "Logger",
            "java/util/logging/Logger",
            "java/lang/System$Logger",
            "org/apache/logging/log4j/Logger",
            "org/apache/commons/logging/Log",
            "org/apache/log4j/Category");

    /** The other classes of those libraries that ordinary code uses. */
    private static final Set<String> BESIDE_LOGGERS = Set.of(
            SLF4J + "LoggerFactory",
            SLF4J + "Marker",
            SLF4J + "MarkerFactory",
            SLF4J + "MDC",
            SLF4J + "MDC$MDCCloseable",
            BUILDER,
            "java/util/logging/Level",
            "org/apache/logging/log4j/LogManager",
            "org/apache/logging/log4j/LogBuilder",
            "org/apache/logging/log4j/Level",
            "org/apache/logging/log4j/Marker",
            "org/apache/logging/log4j/ThreadContext",
            "org/apache/commons/logging/LogFactory",
            "org/apache/log4j/Logger");

    private static final Set<String> LOGS = Names.words("""
            trace debug info warn error fatal severe warning config fine finer finest log logp entering exiting throwing""");

    private static final Set<String> COUNTS = Names.words("""
            increment decrement add inc dec mark record observe update incrementAndGet decrementAndGet getAndIncrement
            getAndDecrement addAndGet getAndAdd""");

    private LineCalls() {}

    public static boolean isLogger(Hierarchy hierarchy, String type) {
        return LOGGERS.contains(type)
                || ((type.endsWith("Logger") || type.endsWith("Log"))
                        && LOGGERS.stream().anyMatch(logger -> hierarchy.isSubtype(type, logger)));
    }

    /** Whether it is one of the logging libraries' own types. */
    public static boolean isOfLogging(String type) {
        return LOGGERS.contains(type) || BESIDE_LOGGERS.contains(type);
    }

    /** Whether a value of this type tells nothing until a logger's method is called. */
    public static boolean isSilent(Hierarchy hierarchy, ClassDesc type) {
        String name = type.isClassOrInterface() ? Names.of(type) : "";
        return isLogger(hierarchy, name) || (BESIDE_LOGGERS.contains(name) && Names.matches(name, ".*/(Level|Marker)"));
    }

    public static boolean logs(Hierarchy hierarchy, String owner, String method, MethodTypeDesc type) {
        return LOGS.contains(method)
                && type.returnType().equals(ConstantDescs.CD_void)
                && (owner.equals(BUILDER) || isLogger(hierarchy, owner));
    }

    public static boolean prints(String owner, String method) {
        return owner.equals("java/io/PrintStream") && Names.matches(method, "print(ln|f)?");
    }

    /** Whether the method only asks a logger, builds up a line, or uses the thread's log context. */
    public static boolean onlyAsks(Hierarchy hierarchy, String owner, String method) {
        if (isLogger(hierarchy, owner)) {
            return Names.matches(method, "is\\w*(Enabled\\w*|Loggable)|getName")
                    || (owner.startsWith(SLF4J) && method.startsWith("at"));
        }
        return owner.startsWith(SLF4J + "MDC")
                || (owner.equals(BUILDER) && !method.equals("log"))
                || (owner.equals(SLF4J + "LoggerFactory") && method.equals("getLogger"))
                || owner.equals("org/apache/logging/log4j/ThreadContext");
    }

    public static boolean isMeter(String type) {
        return Names.matches(type, """
                (io/micrometer/core/instrument|io/prometheus/(client|metrics)|com/codahale/metrics|\
                io/opentelemetry/api/(metrics|common|trace))/.*""");
    }

    public static boolean isCounter(String type) {
        return Names.matches(type, "java/util/concurrent/atomic/(Atomic(Long|Integer)|(Long|Double)Adder)")
                || isMeter(type);
    }

    /** Whether the method changes a counter by immutable arguments. */
    public static boolean counts(String owner, String method, MethodTypeDesc type) {
        return COUNTS.contains(method)
                && isCounter(owner)
                && type.parameterList().stream()
                        .allMatch(
                                parameter -> parameter.isPrimitive()
                                        || Names.matches(
                                                parameter.descriptorString(),
                                                "L(java/time/Duration|java/util/concurrent/TimeUnit|io/opentelemetry/api/common/Attributes);"));
    }
}
