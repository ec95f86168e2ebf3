package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A codec with stand-ins for shared objects and threads, and the ways that tests use it. */
final class Codecs implements Values.References {
    final ValueCodec codec;
    private final Map<Ref, Depot> depots = new HashMap<>();

    @Shared
    static final class Depot {
        String key = "";
    }

    /** A body with one field. */
    static final class Holder {
        Object held;
    }

    record Handle(String id) implements LogicalThread<Void> {
        @Override
        public void interrupt() {}

        @Override
        public boolean isAlive() {
            return false;
        }

        @Override
        public Void join() {
            return null;
        }

        @Override
        public Void join(Duration limit) {
            return null;
        }
    }

    Codecs() {
        this(Codecs.class.getClassLoader());
    }

    Codecs(ClassLoader loader) {
        codec = new ValueCodec(loader, this);
    }

    byte[] bytes(Object... values) {
        Out out = new Out();
        codec.write(out, values, "the arguments");
        return out.toBytes();
    }

    Object[] read(byte[] bytes) {
        return codec.read(new In(bytes));
    }

    @SuppressWarnings("unchecked")
    <T> T copy(T value) {
        return (T) read(bytes(new Object[] {value}))[0];
    }

    byte[] saveHolding(Object value) {
        Holder holder = new Holder();
        holder.held = value;
        return codec.save(holder);
    }

    /** As a state has it, but without the identity hash codes, which the copies in a call do not keep. */
    byte[] contents(Object value) {
        return Objects.requireNonNull(
                Image.of(new Kinds(getClass().getClassLoader(), this), value).bytes());
    }

    <T> T load(Class<T> type, byte[] state) {
        T body = type.cast(Internals.blanks(type).get());
        codec.load(body, state);
        return body;
    }

    Depot depot(String key) {
        return (Depot) handle(Ref.of(Depot.class.getName(), key));
    }

    @Override
    public Ref refOf(Object value) {
        return value instanceof Depot depot ? Ref.of(Depot.class.getName(), depot.key) : null;
    }

    @Override
    public Object handle(Ref ref) {
        return depots.computeIfAbsent(ref, _ -> {
            Depot depot = new Depot();
            depot.key = ref.key();
            return depot;
        });
    }

    @Override
    public LogicalThread<?> thread(ThreadId id) {
        return new Handle(id.toString());
    }

    @Override
    public int bit(Field field) {
        return Internals.fields(field.getDeclaringClass()).indexOf(field);
    }

    long bits(Class<?> type, String... fields) {
        long bits = 0;
        for (String field : fields) {
            bits |= 1L << bit(Slot.of(type, field).field);
        }
        return bits;
    }
}
