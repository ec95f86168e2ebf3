package dev.weft.values.flat;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.PerClass;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.TypeDescriptor;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link FlatClass} of a Java class, or of the object that comes next in some bytes. A look-up is a large part of
 * what a small value costs, so recent answers stand in tables that threads race to fill. A hit is checked against final fields.
 */
final class FlatClasses {
    private static final int PLACE_BITS = 8;

    private final CodecRegistry codecs;
    private final PerClass<Optional<FlatClass>> all;
    private final @Nullable FlatClass[] byClass = new FlatClass[1 << PLACE_BITS];
    private final @Nullable FlatClass[] byBytes = new FlatClass[1 << PLACE_BITS];

    /** {@code codecOf} gives the codec that the general walk would use. */
    FlatClasses(CodecRegistry codecs, Function<Class<?>, TypeCodec> codecOf, FlatScalars scalars) {
        this.codecs = codecs;
        this.all = new PerClass<>() {
            @Override
            protected Optional<FlatClass> computeValue(Class<?> type) {
                return codecOf.apply(type) instanceof ObjectCodec codec
                        ? FlatClass.of(codec, codecs, scalars)
                        : Optional.empty();
            }
        };
    }

    @Nullable
    FlatClass maybeOf(Class<?> type) {
        int place = place(System.identityHashCode(type));
        FlatClass flat = byClass[place];
        if (flat == null || flat.type() != type) {
            flat = all.get(type).orElse(null);
            if (flat != null) {
                byClass[place] = flat;
            }
        }
        return usable(flat);
    }

    /** The input is at a new type. If the answer is not null, the input has gone past that class's opening. */
    @Nullable
    FlatClass maybeOpening(In in) {
        if (in.remaining() <= Integer.BYTES) {
            return null;
        }
        // These bytes have the lengths of the description and of the class's name.
        int place = place(Bytes.i32(in.array(), in.position() + 1));
        FlatClass flat = byBytes[place];
        if (flat == null || !flat.skipOpening(in)) {
            flat = maybeDescribed(in);
            if (flat == null || !flat.skipOpening(in)) {
                return null;
            }
            byBytes[place] = flat;
        }
        return usable(flat);
    }

    private @Nullable FlatClass maybeDescribed(In in) {
        int start = in.skip(1);
        TypeDescriptor type = codecs.readDescriptor(in);
        in.rewind(start);
        return type.opaque().layout().form() == TypeLayout.Form.OBJECT && type.maybeCodec() instanceof ObjectCodec codec
                ? maybeOf(codec.type())
                : null;
    }

    private static int place(int hash) {
        return (hash * 0x9E3779B9) >>> (Integer.SIZE - PLACE_BITS);
    }

    /** Once some objects of a class carry removed fields, only the general walk can tell which. */
    private static @Nullable FlatClass usable(@Nullable FlatClass flat) {
        return flat == null || flat.codec().carriesFields() ? null : flat;
    }
}
