package dev.weft.values.object;

import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The saved values of fields that a class does not have, kept beside its objects. They are written back with the
 * object, so a version of the class that has the field finds them again.
 *
 * <p>A carried object may refer to its owner, as a removed {@code parent} field does, and would then keep it alive for
 * ever. So carried objects are held softly here, and strongly by the body whose state they are in ({@link
 * ReadContext#hold}): nothing in a state refers to the body itself.
 */
final class CarriedFields {
    private final WeakIdentityMap<Extra> extras = new WeakIdentityMap<>();

    private record Extra(TypeCodec codec, Supplier<@Nullable Map<String, @Nullable Object>> values) {}

    void put(Object owner, TypeCodec codec, Map<String, @Nullable Object> values) {
        boolean flat = values.values().stream()
                .allMatch(value -> value == null
                        || value instanceof String
                        || Primitive.ofBox(value.getClass()) != Primitive.NONE);
        extras.put(owner, new Extra(codec, flat ? () -> values : new SoftReference<>(values)::get));
    }

    TypeCodec codecOf(Object owner, TypeCodec plain) {
        Extra extra = extras.get(owner);
        return extra == null || extra.values.get() == null ? plain : extra.codec;
    }

    Map<String, @Nullable Object> valuesOf(Object owner) {
        return Objects.requireNonNull(
                Objects.requireNonNull(extras.get(owner)).values.get());
    }
}
