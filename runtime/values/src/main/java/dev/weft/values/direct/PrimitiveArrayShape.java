package dev.weft.values.direct;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.wire.In;

/** An array of numbers, which is all head. */
final class PrimitiveArrayShape extends Shape {

    private final ArrayCodec arrays;

    PrimitiveArrayShape(ArrayCodec codec) {
        super(codec);
        this.arrays = codec;
    }

    @Override
    void write(Object value, DirectWriter writer) {
        arrays.writeWhole(value, writer);
    }

    @Override
    Object read(DirectReader reader, int hash) {
        In in = reader.in();
        int length = in.count();
        Object array = arrays.arrayOf(in.array(), in.skip(length), length);
        NeedsWalk.unless(in.varint() == 0);
        reader.add(array, hash);
        return array;
    }
}
