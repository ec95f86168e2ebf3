package dev.weft.values.direct;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/** One of the JDK's common lists, sets and maps, which is filled by nothing but adding its parts. */
final class CollectionShape extends CodecShape {
    private final CollectionCodec collections;

    CollectionShape(CollectionCodec codec) {
        super(codec, null);
        collections = codec;
    }

    @Override
    Object read(DirectReader reader, int hash) {
        In in = reader.in();
        int length = in.count();
        In head = new In(in.array(), in.skip(length), length);
        @Nullable Object[] parts = reader.newParts();
        Object value = codec.create(head, parts.length, reader);
        reader.add(value, hash);
        reader.readParts(parts);
        if (codec.is(TypeCodec.SETTLES)) {
            requirePlainKeys(value, parts, 0);
        }
        NeedsWalk.unless(collections.fillNew(value, parts));
        return value;
    }
}
