package dev.weft.values.object;

import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The saved values of fields that a class does not have, kept beside its objects. They are written back with the
 * object, so a version of the class that has the field finds them again.
 *
 * <p>A value is held strongly for as long as its owner lives. But one that leads back to its owner, as a removed {@code
 * parent} field may, would then keep that alive for ever. It is held softly here, and strongly by the body whose state it
 * is in ({@link ReadContext#hold}): nothing in a state refers to the body itself. If it is collected all the same, its owner
 * cannot be written.
 */
final class CarriedFields {
    /** Whether any object of a class has carried values. */
    private static final ClassValue<AtomicBoolean> CARRIES = new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
            return new AtomicBoolean();
        }
    };

    private final WeakIdentityMap<Extra> extras = new WeakIdentityMap<>();

    /** Many owners may carry one large value, which is walked once. */
    private final WeakIdentityMap<Boolean> leadsBack = new WeakIdentityMap<>();

    private record Extra(TypeCodec codec, Map<String, @Nullable Object> values) {}

    private record Soft(SoftReference<Object> value) {}

    void put(Object owner, TypeCodec codec, Map<String, @Nullable Object> values) {
        CARRIES.get(owner.getClass()).set(true);
        Clones.carrying(owner.getClass(), this);
        extras.put(owner, new Extra(codec, values));
    }

    void drop(Object owner) {
        extras.remove(owner);
    }

    void copy(Object from, Object to) {
        Extra extra = extras.get(from);
        if (extra != null) {
            extras.put(to, extra);
        }
    }

    /** Follows {@link #put}, once the graph is finished. */
    void loosen(Object owner) {
        Extra extra = extras.get(owner);
        if (extra != null) {
            Map<String, @Nullable Object> held = new HashMap<>(extra.values);
            held.replaceAll((_, value) -> value != null && !(value instanceof Soft) && mayLeadBack(value)
                    ? new Soft(new SoftReference<>(value))
                    : value);
            extras.put(owner, new Extra(extra.codec, held));
        }
    }

    /** The way back may go through what another object carries, so any such object counts. */
    private boolean mayLeadBack(Object value) {
        if (value instanceof String || Primitive.ofBox(value.getClass()) != Primitive.NONE) {
            return false;
        }
        Boolean known = leadsBack.get(value);
        if (known == null) {
            boolean[] found = {false};
            Reachable.walk(value, part -> {
                found[0] |= CARRIES.get(part.getClass()).get();
                return !found[0];
            });
            known = found[0];
            leadsBack.put(value, known);
        }
        return known;
    }

    TypeCodec codecOf(Object owner, TypeCodec plain) {
        Extra extra = extras.get(owner);
        return extra == null ? plain : extra.codec;
    }

    Map<String, @Nullable Object> valuesOf(Object owner) {
        Map<String, @Nullable Object> values = new HashMap<>(Objects.requireNonNull(extras.get(owner)).values);
        values.replaceAll((field, held) -> {
            Object value = held instanceof Soft soft ? soft.value.get() : held;
            if (value == null && held != null) {
                throw new ValueException("it came with the field " + field + ", which this version of "
                        + owner.getClass().getName() + " lacks. That value refers back to such an object, so it was not"
                        + " kept outside its state. Read the object again, or run the version that has the field");
            }
            return value;
        });
        return values;
    }
}
