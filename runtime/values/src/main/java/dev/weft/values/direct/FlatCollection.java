package dev.weft.values.direct;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Heads;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.identity.StringLiterals;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A field of a {@linkplain FlatCodec flat} class that holds a list, a set or a map of {@link Scalars}. It knows the collection's class, and
 * how the graph names that. The class's own codec still writes its head and fills it.
 */
final class FlatCollection {
    /** It keeps a flat object far below the limits on size. */
    private static final int MOST_ELEMENTS = 512;

    private static final int MOST_TABLE_PLACES = 8 * MOST_ELEMENTS;

    private final Class<?> type;
    private final boolean isMap;
    private final CollectionCodec codec;
    private final boolean isState;
    private final boolean isHashed;

    /** The type's declaration, or its number if an earlier field has declared it. */
    private final byte[] tag;

    private final Reading reading = new Reading();

    private final Field field;

    /** 0 until it is asked for. Threads race to set it. */
    private long mask;

    FlatCollection(Field field, Shapes.OfClass known, CollectionCodec codec, byte[] tag, boolean isState) {
        this.field = field;
        this.type = known.type();
        this.isMap = Map.class.isAssignableFrom(type);
        this.codec = codec;
        this.isState = isState;
        this.isHashed = isState && known.isHashed();
        this.tag = tag;
    }

    /** False, after some bytes, if it is of another class, large, or has a part that is no scalar or is a constant. */
    boolean write(Object value, Out out, @Nullable ConstantFinder constants) {
        if (value.getClass() != type
                || (isMap ? ((Map<?, ?>) value).size() : ((Collection<?>) value).size()) > MOST_ELEMENTS
                || codec.forValue(value) != codec) {
            return false;
        }
        int at = out.skip((isHashed ? 1 + Integer.BYTES : 0) + tag.length);
        byte[] bytes = out.array();
        if (isHashed) {
            bytes[at] = Tag.HASHED;
            Bytes.setI32(bytes, at + 1, System.identityHashCode(value));
            at += 1 + Integer.BYTES;
        }
        System.arraycopy(tag, 0, bytes, at, tag.length);
        int headAt = Heads.begin(out);
        @Nullable Object[] parts;
        try {
            parts = codec.write(value, new Writing(out, isState));
        } catch (NeedsWalk _) {
            return false;
        }
        Heads.end(out, headAt);
        out.varint(parts.length);
        for (int i = 0; constants != null && i < parts.length; i++) {
            if (FlatCodec.isNamed(constants, parts[i])) {
                return false;
            }
        }
        for (int next = Scalars.writeRow(parts, 0, out);
                next < parts.length;
                next = Scalars.writeRow(parts, next + 1, out)) {
            if (!Scalars.write(parts[next], out)) {
                return false;
            }
        }
        return true;
    }

    /** Its field's bit, as a mask. */
    long mask(ToIntFunction<Field> bits) {
        if (mask == 0) {
            mask = 1L << bits.applyAsInt(field);
        }
        return mask;
    }

    /** Passes over what {@link #read} would read. */
    void skip(In in) {
        var _ = readType(in);
        in.skip(in.count());
        NeedsWalk.unless(Scalars.skipRow(in.count(), in));
    }

    /** Gives the collection's identity hash code, or 0. */
    private int readType(In in) {
        int at = in.skip((isHashed ? 1 + Integer.BYTES : 0) + tag.length);
        byte[] bytes = in.array();
        int hash = 0;
        if (isHashed) {
            NeedsWalk.unless(bytes[at] == Tag.HASHED);
            hash = Bytes.i32(bytes, at + 1);
            at += 1 + Integer.BYTES;
        }
        NeedsWalk.unless(RawMemory.matches(bytes, at, tag));
        return hash;
    }

    /** It throws if the bytes have another form. */
    Object read(In in) {
        int hash = readType(in);
        int length = in.count();
        In head = new In(in.array(), in.skip(length), length);
        int count = in.count();
        NeedsWalk.unless(count <= in.remaining() && count <= 2 * MOST_ELEMENTS);
        Object value = codec.create(head, count, reading);
        if (hash != 0) {
            IdentityHashes.give(value, hash);
        }
        @Nullable Object[] parts = count == 0 ? TypeCodec.NO_PARTS : new Object[count];
        for (int next = 0; next < count; ) {
            int kind = in.count();
            if (kind == Tag.STRING) {
                String text = StringLiterals.read(in);
                NeedsWalk.unless(text.length() < Tag.LONG_STRING); // a later part may name it by its number
                parts[next++] = text;
            } else {
                NeedsWalk.unless(kind < Tag.STRING);
                parts[next] = Scalars.read(kind, in);
                next = Scalars.readNumbers(parts, next + 1, in);
            }
        }
        NeedsWalk.unless(codec.fillNew(value, parts));
        return value;
    }

    private record Writing(Out out, boolean isState) implements WriteContext {
        @Override
        public void need(long bytes) {
            throw new NeedsWalk();
        }

        @Override
        public void countQueuePlaces(int places) {
            throw new NeedsWalk();
        }

        /** This comes before anything asks a key for its hash. */
        @Override
        public void requireDistinct(@Nullable Object[] parts, int first, int stride) {
            for (int i = first; i < parts.length; i += stride) {
                Object key = parts[i];
                NeedsWalk.unless(key == null || Scalars.isScalarType(key.getClass()));
            }
        }

        @Override
        public void hold(Object values) {
            throw new NeedsWalk();
        }
    }

    private final class Reading implements ReadContext {
        @Override
        public boolean isState() {
            return isState;
        }

        @Override
        public int tableSize(int saved, int entries) {
            NeedsWalk.unless(saved <= MOST_TABLE_PLACES);
            return saved;
        }

        @Override
        public Object body(Class<?> wanted) {
            throw new NeedsWalk();
        }

        @Override
        public int nextNumber() {
            throw new NeedsWalk();
        }

        @Override
        public void replace(GraphNode node, Object constant) {
            throw new NeedsWalk();
        }

        @Override
        public int queueCapacity(int saved) {
            throw new NeedsWalk();
        }

        @Override
        public void hold(Object values) {
            throw new NeedsWalk();
        }
    }
}
