package dev.weft.objects.lines;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.spi.SharedClasses;
import dev.weft.values.reflect.Classes;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.Calendar;
import java.util.Date;
import java.util.Formattable;
import java.util.List;
import java.util.Locale;
import java.util.ResourceBundle;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fixes the arguments of a line that is put off, so that it says what it would have said at once. */
final class Arguments {
    private static final int DEEPEST = 8;

    /** A logger takes these for what they are, and not as text. */
    private static final List<Class<?>> KEPT = List.of(String.class, ResourceBundle.class, Locale.class);

    /** Whether a logger makes no more of such an object than its text, or the JDK's plain messages if it is an exception. */
    private static final ClassValue<Boolean> IS_TEXT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            if (Throwable.class.isAssignableFrom(type)) {
                return Stream.of(type.getMethods())
                        .filter(method -> method.getName().matches("get(Localized)?Message|getCause|toString"))
                        .allMatch(method -> Classes.isJdk(method.getDeclaringClass()) || hasOnlyFinalValues(type));
            }
            return !(Formattable.class.isAssignableFrom(type)
                    || Calendar.class.isAssignableFrom(type)
                    || isStructured(type));
        }
    };

    private Arguments() {}

    private static boolean hasOnlyFinalValues(Class<?> type) {
        return Classes.isJdk(type)
                || (hasOnlyFinalValues(type.getSuperclass())
                        && Stream.of(type.getDeclaredFields())
                                .allMatch(field -> Modifier.isFinal(field.getModifiers())
                                        && (field.getType().isPrimitive() || field.getType() == String.class)));
    }

    /** Markers, Log4j's messages and the like carry data of their own to an appender. */
    private static boolean isStructured(@Nullable Class<?> type) {
        return type != null
                && (type.getName().matches("(org\\.apache\\.logging|net\\.logstash)\\..*|.*\\.Marker")
                        || isStructured(type.getSuperclass())
                        || Stream.of(type.getInterfaces()).anyMatch(Arguments::isStructured));
    }

    static boolean canBeFixed(MethodType call, @Nullable Object[] operands) {
        if (call.parameterType(0).getName().endsWith("Builder")) {
            return false; // it has the arguments already
        }
        for (int i = 1; i < operands.length; i++) {
            Class<?> declared = call.parameterType(i);
            if (!isKept(declared) && !(isFixable(declared) && canBeFixed(operands[i], 0))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isKept(Class<?> declared) {
        return declared.isPrimitive()
                || KEPT.contains(declared)
                || Levels.isMarker(declared)
                || declared.getName().endsWith("Level");
    }

    private static boolean isFixable(Class<?> declared) {
        return declared == Object.class
                || declared == Object[].class
                || declared == char[].class
                || declared == CharSequence.class
                || declared == Throwable.class
                || declared == Supplier.class;
    }

    private static boolean canBeFixed(@Nullable Object value, int depth) {
        return switch (value) {
            case null -> true;
            case Object[] array ->
                depth < DEEPEST && Stream.of(array).allMatch(element -> canBeFixed(element, depth + 1));
            case Throwable thrown ->
                depth < DEEPEST && IS_TEXT.get(thrown.getClass()) && canBeFixed(thrown.getCause(), depth + 1);
            default -> IS_TEXT.get(value.getClass());
        };
    }

    /** Runs the application's code, as the logger would. */
    static @Nullable Object[] fix(MethodType call, @Nullable Object[] operands) {
        for (int i = 1; i < operands.length; i++) {
            Class<?> declared = call.parameterType(i);
            if (declared == Supplier.class && operands[i] instanceof Supplier<?> supplier) {
                Object message = supplier.get();
                operands[i] = (Supplier<?>) () -> message;
            } else if (declared == CharSequence.class) {
                operands[i] = operands[i] == null ? null : operands[i].toString();
            } else if (!isKept(declared)) {
                operands[i] = fix(operands[i]);
            }
        }
        return operands;
    }

    @SuppressWarnings("JavaUtilDate") // the application may log one
    private static @Nullable Object fix(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case String _, Throwable _ -> value;
            case Object[] array -> Stream.of(array).map(Arguments::fix).toArray();
            case Object atom when Identity.of(atom) == null && Immutables.isAtom(atom) -> atom;
            case Date date -> date.clone();
            case DoubleAdder _, DoubleAccumulator _ -> ((Number) value).doubleValue();
            case Number counter when Classes.isJdk(counter.getClass()) -> counter.longValue();
            case Object array
            when array.getClass().isArray() -> {
                Object copy = Array.newInstance(array.getClass().componentType(), Array.getLength(array));
                System.arraycopy(array, 0, copy, 0, Array.getLength(array));
                yield copy;
            }
            default -> textOf(value);
        };
    }

    private static Object textOf(Object value) {
        try {
            return String.valueOf(value.toString());
        } catch (RuntimeException failure) {
            // Each logger has its own way of showing this.
            return new Object() {
                @Override
                public String toString() {
                    throw SharedClasses.rethrow(failure);
                }
            };
        }
    }
}
