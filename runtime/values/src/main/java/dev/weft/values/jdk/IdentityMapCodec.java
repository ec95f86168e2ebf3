package dev.weft.values.jdk;

import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.ValueException;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An IdentityHashMap. It is refused if it has a key, such as a string, whose copy would not find its entry. */
public final class IdentityMapCodec extends CollectionCodec {
    private final Predicate<Object> keepsIdentity;

    IdentityMapCodec(Supplier<Object> empty, Predicate<Object> keepsIdentity) {
        super(IdentityHashMap.class.getName(), REFILLABLE, empty);
        this.keepsIdentity = keepsIdentity;
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        for (Object key : ((Map<?, ?>) value).keySet()) {
            if (key != null && !keepsIdentity.test(key)) {
                throw new ValueException("an IdentityHashMap has a key of "
                        + key.getClass().getName() + ", whose identity a copy does not keep. Use a HashMap");
            }
        }
        return super.write(value, writer);
    }
}
