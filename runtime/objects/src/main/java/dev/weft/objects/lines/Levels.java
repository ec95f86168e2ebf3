package dev.weft.objects.lines;

import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.Classes;
import java.io.PrintStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Locale;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Asks a logger whether the line of one of its methods is off. */
public final class Levels {
    private static final MethodType OF_OPERANDS = MethodType.methodType(boolean.class, Object[].class);

    /** A logger of the application's own may be a part of a state, or do anything else. */
    private static final ClassValue<Boolean> TRUSTED = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Logger.class.isAssignableFrom(type) ? Classes.isJdk(type) : !Loggers.isCopied(type);
        }
    };

    /** Whether the line is on, by the call's operands. Null if the logger cannot be asked. */
    private final @Nullable MethodHandle isOn;

    /** Whether the question runs only the JDK's code. */
    private final boolean isOfJdk;

    private Levels(@Nullable MethodHandle isOn, MethodType call) {
        this.isOn = isOn == null
                ? null
                : MethodHandles.dropArgumentsToMatch(isOn, 0, call.parameterList(), 0)
                        .asSpreader(Object[].class, call.parameterCount())
                        .asType(OF_OPERANDS);
        isOfJdk = call.parameterType(0) == Logger.class;
    }

    /** The first parameter of the call is the logger. */
    public static Levels of(MethodHandles.Lookup lookup, String method, MethodType call) {
        try {
            return new Levels(question(lookup, method, call), call);
        } catch (ReflectiveOperationException _) {
            return new Levels(null, call); // the logger will drop the line itself
        }
    }

    private static @Nullable MethodHandle question(MethodHandles.Lookup lookup, String method, MethodType call)
            throws ReflectiveOperationException {
        Class<?> logger = call.parameterType(0);
        Class<?> first = call.parameterCount() > 1 ? call.parameterType(1) : void.class;
        MethodType byFirst = first == void.class ? null : MethodType.methodType(boolean.class, first);
        if (logger == PrintStream.class) {
            return null;
        }
        if (logger.getSimpleName().endsWith("Builder")) {
            return lookup.findStatic(Levels.class, "isRealBuilder", MethodType.methodType(boolean.class, Object.class))
                    .asType(MethodType.methodType(boolean.class, logger));
        }
        if (method.startsWith("log")) {
            // Log4j's markers can turn a line on, and come second.
            boolean hasMarker = call.parameterCount() > 2 && isMarker(call.parameterType(2));
            return byFirst == null || hasMarker
                    ? null
                    : lookup.findVirtual(logger, Classes.isJdk(first) ? "isLoggable" : "isEnabled", byFirst);
        }
        if (Logger.class.isAssignableFrom(logger)) {
            Level level = Level.parse(
                    method.endsWith("ing") && !method.equals("warning") ? "FINER" : method.toUpperCase(Locale.ROOT));
            return MethodHandles.insertArguments(
                    lookup.findVirtual(logger, "isLoggable", MethodType.methodType(boolean.class, Level.class)),
                    1,
                    level);
        }
        String name = "is" + Character.toUpperCase(method.charAt(0)) + method.substring(1) + "Enabled";
        return lookup.findVirtual(
                logger, name, isMarker(first) ? Objects.requireNonNull(byFirst) : MethodType.methodType(boolean.class));
    }

    /** For a level that is off, a logger gives a builder that does nothing. */
    public static boolean isRealBuilder(Object builder) {
        return !builder.getClass().getName().endsWith(".NOPLoggingEventBuilder");
    }

    static boolean isMarker(Class<?> type) {
        return type.getName().endsWith(".Marker");
    }

    public static boolean isTrusted(Object logger) {
        return TRUSTED.get(logger.getClass());
    }

    boolean isOff(Threads threads, @Nullable Object[] operands) {
        return isOn != null && !(isOfJdk ? isOn(operands) : threads.aside(() -> isOn(operands)));
    }

    private boolean isOn(@Nullable Object[] operands) {
        try {
            return (boolean) Objects.requireNonNull(isOn).invokeExact(operands);
        } catch (Throwable thrown) {
            throw SharedClasses.rethrow(thrown);
        }
    }
}
