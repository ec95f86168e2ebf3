package dev.weft.values.jdk;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Knows the loggers of the logging libraries. A class of the application's own is judged by what it holds. */
public final class Loggers {
    /** By name, since the application brings these libraries. */
    private static final Set<String> OTHERS = Set.of("""
            java.lang.System$Logger java.util.logging.Logger org.apache.logging.log4j.Logger
            org.apache.log4j.Category org.apache.commons.logging.Log org.jboss.logging.BasicLogger
            com.google.common.flogger.AbstractLogger org.tinylog.TaggedLogger io.github.oshai.kotlinlogging.KLogger
            org.springframework.core.log.LogAccessor io.netty.util.internal.logging.InternalLogger reactor.util.Logger
            io.vertx.core.logging.Logger io.vertx.core.internal.logging.Logger org.eclipse.jetty.util.log.Logger""".split("\\s+"));

    /** The application's SLF4J. In pieces, or the agent's build would rename it along with the runtime's own. */
    static final String SLF4J = String.join(".", "org", "slf4j", "Logger");

    private Loggers() {}

    /** Whether it is a logger of any library. Such an object is no part of a state. */
    public static boolean isLogger(Class<?> type) {
        return isOrExtends(type, name -> name.equals(SLF4J) || OTHERS.contains(name));
    }

    /** Whether it is SLF4J's, which is saved by its name. */
    public static boolean isSlf4j(Class<?> type) {
        return isOrExtends(type, SLF4J::equals);
    }

    private static boolean isOrExtends(@Nullable Class<?> type, Predicate<String> named) {
        return type != null
                && (named.test(type.getName())
                        || isOrExtends(type.getSuperclass(), named)
                        || Stream.of(type.getInterfaces()).anyMatch(face -> isOrExtends(face, named)));
    }
}
