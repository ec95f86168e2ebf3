package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Values}. One instance serves one application. */
public final class ValueCodec implements Values {
    /** The most bytes that one call's arguments, or its result, may take. */
    public static final int MAX_CALL_BYTES = 32 << 20;

    /** The most bytes that one object's state may take. */
    public static final int MAX_STATE_BYTES = 128 << 20;

    public ValueCodec(ClassLoader loader, References references) {}

    @Override
    public void write(Out out, @Nullable Object[] values, String what) {
        throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable Object[] read(In in) {
        throw new UnsupportedOperationException();
    }

    @Override
    public byte[] save(Object body) {
        throw new UnsupportedOperationException();
    }

    @Override
    public byte[] saveFields(Object body, byte[] base, long fields) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long concurrentFields(Object body) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long restore(Object body, byte[] state, long keep) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void load(Object body, byte[] state) {
        throw new UnsupportedOperationException();
    }
}
