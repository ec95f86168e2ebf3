package dev.weft.values.undo;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.EncodedValue;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.JdkValues;
import dev.weft.values.registry.CodecRegistry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Gives two values equal tokens only if one can stand for the other in a state. It never asks the application's {@code equals}. */
final class Tokens {
    private record Itself(@Nullable Object value) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Itself itself && itself.value == value;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(value);
        }
    }

    private static final ClassValue<Boolean> ATOMS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return JdkValues.contains(type.getName())
                    || Classes.isAny(type, Enum.class, LogicalThread.class)
                    || Loggers.isSavedByName(type)
                    || type.isAnnotationPresent(Shared.class);
        }
    };

    private final CodecRegistry codecs;
    private final GraphCodec graphs;

    Tokens(CodecRegistry codecs, GraphCodec graphs) {
        this.codecs = codecs;
        this.graphs = graphs;
    }

    Object of(@Nullable Object value) {
        if (value instanceof String || value instanceof Integer || value instanceof Long) {
            return value;
        }
        if (value == null || countsByIdentity(value)) {
            return new Itself(value);
        }
        EncodedValue encoded = graphs.encode(value);
        byte[] bytes = encoded.bytes();
        return bytes == null || encoded.objects().stream().anyMatch(this::countsByIdentity)
                ? new Itself(value)
                : ByteBuffer.wrap(bytes);
    }

    boolean countsByIdentity(Object value) {
        TypeCodec codec = codecs.of(value.getClass());
        return !isAtom(value)
                && (codec.hasIdentity() ? FieldRestorer.countsByIdentity(codecs, value) : codecs.isMutable(value));
    }

    /** Whether the value neither is a part nor leads to one. */
    static boolean isAtom(Object value) {
        return isAtomType(value.getClass());
    }

    static boolean isAtomType(Class<?> type) {
        return ATOMS.get(type);
    }
}
