package dev.weft.values;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The application's constants of JDK classes that it compares with {@code ==}, such as {@code new File("")} as a poison
 * pill. As with {@link ValueConstants}, one is written with its field's name and in full, and is read as the constant if
 * that is unchanged. A constant of any class that is compared so, and can change, is refused: its copy would silently differ.
 */
public final class Markers {
    static final String NAME = "==";

    /** Few, and searched in order, since hashing each string that is written would cost more. Replaced, never changed. */
    private static volatile Marker[] announced = {};

    private record Marker(Object value, Class<?> owner, String field) {}

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Named(Kind kind, byte[] contents, boolean refuses) {}

    private final Kinds kinds;
    private final WeakIdentityMap<Optional<Named>> named = new WeakIdentityMap<>();

    Markers(Kinds kinds) {
        this.kinds = kinds;
    }

    /** The initialiser of one of the application's own classes is putting the value in this static final field. */
    public static void announce(@Nullable Object value, Class<?> owner, String field) {
        if (value != null
                && !(value instanceof Enum)
                && (mayBeMarker(value)
                        ? Comparisons.isCompared(owner, field)
                        : Comparisons.isSurelyCompared(owner, field))) {
            add(new Marker(value, owner, field));
        }
    }

    private static boolean mayBeMarker(Object value) {
        Class<?> type = value.getClass();
        return type.isArray() ? Array.getLength(value) == 0 : type != Object.class && Internals.isJdk(type);
    }

    private static synchronized void add(Marker marker) {
        Marker[] more = Arrays.copyOf(announced, announced.length + 1);
        more[more.length - 1] = marker;
        announced = more;
    }

    /** Null unless the value is a marker. What is written only to be compared is not refused. */
    @Nullable
    Kind maybeKind(Object value, boolean mayRefuse) {
        for (Marker marker : announced) {
            if (marker.value == value) {
                return named(marker)
                        .filter(known -> mayRefuse || !known.refuses)
                        .map(Named::kind)
                        .orElse(null);
            }
        }
        return null;
    }

    private Optional<Named> named(Marker marker) {
        Optional<Named> known = named.get(marker);
        if (known == null) {
            known = name(marker);
            named.put(marker, known);
        }
        return known;
    }

    /** Empty if the value can change, or comes back as itself anyway. */
    private Optional<Named> name(Marker marker) {
        if (!mayBeMarker(marker.value)) {
            return keepsIdentity(marker.value) ? Optional.empty() : refused(marker);
        }
        Image image = Image.unnamed(kinds, marker.value);
        byte[] contents = image.bytes();
        boolean fixed = marker.value.getClass().isArray()
                || image.objects().stream()
                        .allMatch(part -> Internals.isJdk(part.getClass())
                                && kinds.of(part.getClass()).is(Kind.IMMUTABLE));
        if (contents != null && !fixed && Comparisons.isSurelyCompared(marker.owner, marker.field)) {
            return refused(marker);
        }
        if (contents == null || !fixed || copy(contents) == marker.value) {
            return Optional.empty();
        }
        Kind kind = JdkKind.value(
                NAME,
                (value, writer) -> writer.out
                        .string(marker.owner.getName())
                        .string(marker.field)
                        .bytes(contents),
                (head, reader) -> read(head));
        return Optional.of(new Named(kind, contents, false));
    }

    /** Whether it is written by name in another way, or cannot be written anyway. */
    private boolean keepsIdentity(Object value) {
        Kind kind = kinds.of(value.getClass());
        return kind instanceof ObjectKind object
                ? object.is(Kind.HOOKED)
                        || kinds.constants.kindOf(value, object, null) != object
                        || (object.mayBeFixed && kinds.valueConstants.kindOf(value, object) != object)
                : !kind.hasIdentity;
    }

    private static Optional<Named> refused(Marker marker) {
        Kind kind = JdkKind.value(
                NAME,
                (value, writer) -> {
                    throw new Unfit(
                            "it is the constant " + marker.owner.getName() + "." + marker.field + ", which is compared"
                                    + " with == and can change, so that no copy would be the same. Make it an enum or a record,"
                                    + " or make its fields final, or compare with equals");
                },
                (head, reader) -> marker.value);
        return Optional.of(new Named(kind, Bytes.NONE, true));
    }

    Kind reader() {
        return JdkKind.value(NAME, (value, writer) -> {}, (head, reader) -> read(head));
    }

    private Object read(In head) {
        Class<?> owner = kinds.maybeApplicationClass(head.string());
        String field = head.string();
        byte[] contents = head.bytes();
        if (owner == null || !Comparisons.isCompared(owner, field) || !Internals.initialise(owner)) {
            return copy(contents);
        }
        for (Marker marker : announced) {
            if (marker.owner == owner
                    && marker.field.equals(field)
                    && named(marker)
                            .filter(today -> Arrays.equals(today.contents, contents))
                            .isPresent()) {
                return marker.value;
            }
        }
        return copy(contents);
    }

    private Object copy(byte[] contents) {
        return Objects.requireNonNull(new GraphReader(kinds, new In(contents)).readValues()[0]);
    }
}
