package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Values}. One instance serves one application. */
public final class ValueCodec implements Values {
    /** The most bytes that one call's arguments, or its result, may take. */
    public static final int MAX_CALL_BYTES = 32 << 20;

    /** The most bytes that one object's state may take. */
    public static final int MAX_STATE_BYTES = 128 << 20;

    /** A synchronized collection is read without its lock, which a parked thread may hold; a torn read is retried. */
    private static final int SAVE_ATTEMPTS = 64;

    private static final int MAX_SIZE_HINT = 1 << 12;

    private final Kinds kinds;
    private final References references;

    private final ClassValue<Boolean> concurrent = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return JdkTypes.isConcurrent(type)
                    || (Kinds.isApplication(type) && kinds.of(type).is(Kind.CONCURRENT));
        }
    };

    public ValueCodec(ClassLoader loader, References references) {
        this.kinds = new Kinds(loader, references);
        this.references = references;
    }

    @Override
    public void write(Out out, @Nullable Object[] values, String what) {
        new GraphWriter(kinds, out, MAX_CALL_BYTES, values).writeValues(what);
    }

    @Override
    public @Nullable Object[] read(In in) {
        return new GraphReader(kinds, in).readValues();
    }

    @Override
    public byte[] save(Object body) {
        ObjectKind kind = kinds.ofBody(body.getClass());
        for (int attempt = 1; ; attempt++) {
            Out out = new Out(kind.lastSize + 32);
            try {
                new GraphWriter(kinds, out, MAX_STATE_BYTES, new Object[] {body}).writeBody(body, kind);
            } catch (ConcurrentModificationException e) {
                if (attempt < SAVE_ATTEMPTS) {
                    continue;
                }
                throw new Unfit("another thread keeps changing one of its collections. Use a concurrent collection", e)
                        .refusal("cannot save " + body.getClass().getName());
            }
            kind.lastSize = Math.min(out.size(), MAX_SIZE_HINT);
            return out.toBytes();
        }
    }

    @Override
    public void load(Object body, byte[] state) {
        new GraphReader(kinds, new In(state)).readBody(body, null);
    }

    @Override
    public byte[] saveFields(Object body, byte[] base, long fields) {
        return save(new FieldState(kinds, references, body, base).merge(fields));
    }

    @Override
    public long restore(Object body, byte[] state, long keep) {
        return new FieldState(kinds, references, body, state).restore(keep);
    }

    @Override
    public long concurrentFields(Object body) {
        long fields = 0;
        for (Slot slot : kinds.ofBody(body.getClass()).references) {
            Object value = slot.get(body);
            if (value != null && concurrent.get(value.getClass())) {
                fields |= 1L << references.bit(slot.field);
            }
        }
        return fields;
    }
}
