package dev.weft.values.jdk;

import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JDK's constants that no factory gives back. A value that equals one is read as it, so {@code ==} still holds. */
public final class JdkConstants {
    private static final List<Object> OBJECTS = List.of(
            Optional.empty(),
            OptionalInt.empty(),
            OptionalLong.empty(),
            OptionalDouble.empty(),
            Clock.systemUTC(),
            Function.identity(),
            UnaryOperator.identity(),
            List.of(),
            Set.of(),
            Map.of());

    /** Unlike {@code List.of()}, it may be asked for null. */
    static final List<Object> EMPTY_STREAM_LIST = Stream.empty().toList();

    private JdkConstants() {}

    /** The one constant of a class whose objects are written with their identity. */
    public static @Nullable Object maybeOf(Class<?> type) {
        for (Object constant : OBJECTS) {
            if (constant.getClass() == type) {
                return constant;
            }
        }
        return null;
    }

    @SafeVarargs
    static <T> T among(T value, T... constants) {
        for (T constant : constants) {
            if (constant.equals(value)) {
                return constant;
            }
        }
        return value;
    }
}
