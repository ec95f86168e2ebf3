package dev.weft.values.direct;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Heads;
import dev.weft.values.format.Scalars;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.JdkValues;
import dev.weft.values.registry.TypeDescriptor;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Any type whose own codec does the work, such as a date, an exception or one of the JDK's collections. */
sealed class CodecShape extends Shape permits CollectionShape {

    /** How the type was described, if that may differ from today's description. */
    private final @Nullable TypeDescriptor saved;

    CodecShape(TypeCodec codec, @Nullable TypeDescriptor saved) {
        super(codec);
        this.saved = saved;
    }

    @Override
    void write(Object value, DirectWriter writer) {
        Out out = writer.out();
        int headAt = Heads.begin(out);
        @Nullable Object[] parts = codec.write(value, writer);
        Heads.end(out, headAt);
        if (hasIdentity) {
            writer.writeParts(parts);
        }
    }

    @Override
    Object read(DirectReader reader, int hash) {
        In in = reader.in();
        int length = in.count();
        int headAt = in.skip(length);
        return hasIdentity ? readObject(reader, hash, headAt, length) : readValue(reader, headAt, length);
    }

    private Object readValue(DirectReader reader, int headAt, int length) {
        Object value = codec.create(new In(reader.in().array(), headAt, length), 0, reader);
        NeedsWalk.unless((saved == null || !saved.hasLostSupertype(value)) && !reader.standsForBody(value));
        return value;
    }

    private Object readObject(DirectReader reader, int hash, int headAt, int length) {
        @Nullable Object[] parts = reader.newParts();
        GraphNode node = new GraphNode(codec);
        Object value = codec.create(node.head().reset(reader.in().array(), headAt, length), parts.length, reader);
        int number = reader.nextNumber();
        reader.add(value, hash);
        reader.readParts(parts);
        node.reset(codec, value, parts);
        Object filled = reader.fill(node, number);
        if (codec.is(TypeCodec.SETTLES)) {
            requirePlainKeys(node.value(), parts, ((CollectionCodec) codec).offset());
            codec.settle(node);
            NeedsWalk.unless(codec.isIntact(node, false));
        }
        return filled;
    }

    /** Such keys are complete, and hashing them runs none of the application's code. The first is that part. */
    static void requirePlainKeys(Object collection, @Nullable Object[] parts, int first) {
        int stride = collection instanceof Map ? 2 : 1;
        for (int i = first; i < parts.length; i += stride) {
            Object key = parts[i];
            NeedsWalk.unless(key instanceof String || key instanceof Long || key instanceof Integer || isPlainKey(key));
        }
    }

    private static boolean isPlainKey(@Nullable Object key) {
        return key == null
                || Scalars.isScalarType(key.getClass())
                || key instanceof Enum
                || (Classes.isJdk(key.getClass())
                        && JdkValues.contains(key.getClass().getName()));
    }
}
