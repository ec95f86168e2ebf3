package dev.weft.objects.shared;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Knows the loggers of the logging libraries. A class of the application's own is judged by what it holds. */
public final class Loggers {
    /** By name, since the application brings these libraries. */
    private static final Set<String> TYPES = Set.of("""
            java.lang.System$Logger java.util.logging.Logger org.slf4j.Logger org.apache.logging.log4j.Logger
            org.apache.log4j.Category org.apache.commons.logging.Log org.jboss.logging.BasicLogger
            com.google.common.flogger.AbstractLogger org.tinylog.TaggedLogger io.github.oshai.kotlinlogging.KLogger
            org.springframework.core.log.LogAccessor io.netty.util.internal.logging.InternalLogger reactor.util.Logger
            io.vertx.core.logging.Logger io.vertx.core.internal.logging.Logger org.eclipse.jetty.util.log.Logger""".split("\\s+"));

    private Loggers() {}

    public static boolean isLogger(@Nullable Class<?> type) {
        return type != null
                && (TYPES.contains(type.getName())
                        || isLogger(type.getSuperclass())
                        || Stream.of(type.getInterfaces()).anyMatch(Loggers::isLogger));
    }
}
