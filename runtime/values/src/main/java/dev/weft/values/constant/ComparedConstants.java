package dev.weft.values.constant;

import dev.weft.values.bytecode.IdentityComparisons;
import dev.weft.values.codec.FunctionCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.EncodedValue;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The application's constants of JDK classes that it compares with {@code ==}, such as {@code new File("")} as a poison
 * pill. As with {@link ImmutableConstants}, one is written with its field's name and in full, and is read as the constant if
 * that is unchanged. A constant of any class that is compared so, and can change, is refused: its copy would silently differ.
 */
public final class ComparedConstants {
    private static final String NAME = "==";

    /** Few, and searched in order, since hashing each string that is written would cost more. Replaced, never changed. */
    private static volatile Announced[] announced = {};

    private record Announced(Object value, Class<?> owner, String field) {}

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Named(TypeCodec codec, byte[] contents, boolean refuses) {}

    private final AppClasses classes;
    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final BiPredicate<Object, ObjectCodec> isNamedOtherwise;
    private final WeakIdentityMap<Optional<Named>> named = new WeakIdentityMap<>();

    /** {@code graphs} must not name these constants, since it writes their contents. */
    ComparedConstants(
            AppClasses classes,
            CodecRegistry codecs,
            GraphCodec graphs,
            BiPredicate<Object, ObjectCodec> isNamedOtherwise) {
        this.classes = classes;
        this.codecs = codecs;
        this.graphs = graphs;
        this.isNamedOtherwise = isNamedOtherwise;
    }

    /** The initialiser of one of the application's own classes is putting the value in this static final field. */
    public static void announce(@Nullable Object value, Class<?> owner, String field) {
        if (value != null
                && !(value instanceof Enum)
                && (mayBeNamed(value)
                        ? IdentityComparisons.isCompared(owner, field)
                        : IdentityComparisons.isSurelyCompared(owner, field))) {
            add(new Announced(value, owner, field));
        }
    }

    static boolean any() {
        return announced.length > 0;
    }

    private static boolean mayBeNamed(Object value) {
        Class<?> type = value.getClass();
        return type.isArray() ? Array.getLength(value) == 0 : type != Object.class && Classes.isJdk(type);
    }

    private static synchronized void add(Announced constant) {
        Announced[] more = Arrays.copyOf(announced, announced.length + 1);
        more[more.length - 1] = constant;
        announced = more;
    }

    /** Null unless the value is one of these constants. What is written only to be compared is not refused. */
    @Nullable
    TypeCodec maybeCodec(Object value, boolean mayRefuse) {
        for (Announced constant : announced) {
            if (constant.value == value) {
                return named(constant)
                        .filter(known -> mayRefuse || !known.refuses)
                        .map(Named::codec)
                        .orElse(null);
            }
        }
        return null;
    }

    private Optional<Named> named(Announced constant) {
        Optional<Named> known = named.get(constant);
        if (known == null) {
            known = name(constant);
            named.put(constant, known);
        }
        return known;
    }

    /** Empty if the value can change, or comes back as itself anyway. */
    private Optional<Named> name(Announced constant) {
        if (!mayBeNamed(constant.value)) {
            return keepsIdentity(constant.value) ? Optional.empty() : refused(constant);
        }
        EncodedValue encoded = graphs.encode(constant.value);
        byte[] contents = encoded.bytes();
        boolean fixed = constant.value.getClass().isArray()
                || encoded.objects().stream()
                        .allMatch(part -> Classes.isJdk(part.getClass())
                                && codecs.of(part.getClass()).is(TypeCodec.IMMUTABLE));
        if (contents != null && !fixed && IdentityComparisons.isSurelyCompared(constant.owner, constant.field)) {
            return refused(constant);
        }
        if (contents == null || !fixed || copy(contents) == constant.value) {
            return Optional.empty();
        }
        TypeCodec codec = FunctionCodec.value(
                NAME,
                (value, writer) -> writer.out()
                        .string(constant.owner.getName())
                        .string(constant.field)
                        .bytes(contents),
                (head, reader) -> read(head));
        return Optional.of(new Named(codec, contents, false));
    }

    /** Whether it is written by name in another way, or cannot be written anyway. */
    private boolean keepsIdentity(Object value) {
        TypeCodec codec = codecs.of(value.getClass());
        return codec instanceof ObjectCodec object
                ? object.is(TypeCodec.HOOKED) || isNamedOtherwise.test(value, object)
                : !codec.hasIdentity();
    }

    private static Optional<Named> refused(Announced constant) {
        TypeCodec codec = FunctionCodec.value(
                NAME,
                (value, writer) -> {
                    throw new ValueException("it is the constant " + constant.owner.getName() + "." + constant.field
                            + ", which is compared"
                            + " with == and can change, so that no copy would be the same. Make it an enum or a record,"
                            + " or make its fields final, or compare with equals");
                },
                (head, reader) -> constant.value);
        return Optional.of(new Named(codec, Bytes.NONE, true));
    }

    /** Null unless the layout is that of such a constant. */
    @Nullable
    TypeCodec maybeReading(TypeLayout saved) {
        return FunctionCodec.maybeReader(saved, NAME, this::read);
    }

    private Object read(In head) {
        Class<?> owner = classes.maybeApplicationClass(head.string());
        String field = head.string();
        byte[] contents = head.bytes();
        if (owner == null || !IdentityComparisons.isCompared(owner, field) || !Classes.initialise(owner)) {
            return copy(contents);
        }
        for (Announced constant : announced) {
            if (constant.owner == owner
                    && constant.field.equals(field)
                    && named(constant)
                            .filter(today -> Arrays.equals(today.contents, contents))
                            .isPresent()) {
                return constant.value;
            }
        }
        return copy(contents);
    }

    private Object copy(byte[] contents) {
        return Objects.requireNonNull(graphs.readValues(new In(contents))[0]);
    }
}
