package dev.weft.values.flat;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.identity.StringLiterals;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** Writes and reads scalars as the general walk would, but leaves to it those that it numbers or names. */
final class FlatScalars {
    private final ConstantFinder constants;

    FlatScalars(ConstantFinder constants) {
        this.constants = constants;
    }

    /** Whether the general walk would write the value as the name of a constant. */
    boolean isNamed(Object value) {
        return constants.maybeCompared(value, true) != null;
    }

    /** False if the value needs the general walk. */
    boolean write(@Nullable Object value, Out out) {
        return (value == null || !isNamed(value)) && Scalars.write(value, out);
    }

    /** Gives {@link FlatCodec#NOT_FLAT} if the value needs the general walk. */
    @Nullable
    Object read(In in) {
        int tag = in.u8();
        Object value = tag <= Tag.STRING ? StringLiterals.canonical(Scalars.read(tag, in)) : FlatCodec.NOT_FLAT;
        return value instanceof String text && text.length() >= Tag.LONG_STRING ? FlatCodec.NOT_FLAT : value;
    }
}
