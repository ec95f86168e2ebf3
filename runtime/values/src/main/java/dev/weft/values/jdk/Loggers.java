package dev.weft.values.jdk;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.format.ValueException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

    static final String FACTORY = SLF4J + "Factory";

    /** The package of the loggers that SLF4J itself hands out while it has no provider. In pieces, as above. */
    private static final String STAND_INS = String.join(".", "org", "slf4j", "helpers");

    /** The packages of providers from before SLF4J 2, which are no services. */
    private static final Set<String> OLD_PROVIDERS = Set.of(
            String.join(".", "org", "slf4j", "impl"),
            String.join(".", "ch", "qos", "logback", "classic"),
            String.join(".", "org", "apache", "logging", "slf4j"));

    private static final String PROVIDERS =
            "META-INF/services/" + String.join(".", "org", "slf4j", "spi", "SLF4JServiceProvider");

    private static final ClassValue<Boolean> COPIED = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return isOrExtends(type, SLF4J::equals)
                    && !Modifier.isAbstract(type.getModifiers())
                    && !type.getPackageName().equals(STAND_INS)
                    && !OLD_PROVIDERS.contains(type.getPackageName())
                    && !isBesideAProvider(type);
        }
    };

    private static volatile Function<Supplier<Object>, Object> aside = Supplier::get;

    private Loggers() {}

    /** Says how to call SLF4J's factory. Its code uses statics, which must not count as the saved object's reaching outside. */
    public static void askFactoryBy(Function<Supplier<Object>, Object> runner) {
        aside = runner;
    }

    /** Whether it is a logger of any library. Such an object is no part of a state. */
    public static boolean isLogger(Class<?> type) {
        return isOrExtends(type, name -> name.equals(SLF4J) || OTHERS.contains(name));
    }

    /** Whether SLF4J's factory gives such a logger back for its name. */
    public static boolean isSavedByName(Class<?> type) {
        return isOrExtends(type, SLF4J::equals) && !isCopied(type);
    }

    /** Whether it implements SLF4J's interface, but no name would give it back. It is then an object like any other. */
    public static boolean isCopied(Class<?> type) {
        return COPIED.get(type);
    }

    /** The write barrier asks this, so it must not run the factory's code. */
    private static boolean isBesideAProvider(Class<?> type) {
        String own = type.getPackageName() + ".";
        return type.getClassLoader()
                .resources(PROVIDERS)
                .flatMap(Loggers::lines)
                .map(provider -> provider.substring(0, provider.lastIndexOf('.') + 1))
                .anyMatch(its -> !its.isEmpty() && (own.startsWith(its) || its.startsWith(own)));
    }

    private static Stream<String> lines(URL file) {
        try (InputStream in = file.openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Object named(Class<?> factory, String name) {
        return aside.apply(() -> askFactory(factory, name));
    }

    private static Object askFactory(Class<?> factory, String name) {
        try {
            return factory.getMethod("getLogger", String.class).invoke(null, name);
        } catch (ReflectiveOperationException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Refuses a logger that its name would not give back. */
    static String nameOf(Class<?> face, Class<?> factory, Object logger) {
        String name;
        try {
            name = (String) face.getMethod("getName").invoke(logger);
        } catch (ReflectiveOperationException e) {
            throw JdkAccess.unchecked(e);
        }
        if (!logger.getClass().getPackageName().equals(STAND_INS)
                && named(factory, name).getClass() != logger.getClass()) {
            throw new ValueException("a logger is saved by its name, but SLF4J gives no "
                    + logger.getClass().getName() + " for that. Keep it in a transient field");
        }
        return name;
    }

    /**
     * The value for a field of that type. Release 0.2.0 saved only the name of an application's own logger, so a field of such a
     * class gets a new one if a constructor without arguments can make it, and is null otherwise.
     */
    public static @Nullable Object fitting(Class<?> type, @Nullable Object value) {
        if (value == null
                || type.isInstance(value)
                || !isSavedByName(value.getClass())
                || !isOrExtends(type, SLF4J::equals)) {
            return value;
        }
        try {
            return JdkAccess.LOOKUP
                    .findConstructor(type, MethodType.methodType(void.class))
                    .invoke();
        } catch (ReflectiveOperationException | RuntimeException _) {
            return null;
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private static boolean isOrExtends(@Nullable Class<?> type, Predicate<String> named) {
        return type != null
                && (named.test(type.getName())
                        || isOrExtends(type.getSuperclass(), named)
                        || Stream.of(type.getInterfaces()).anyMatch(face -> isOrExtends(face, named)));
    }
}
