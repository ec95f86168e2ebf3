package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.values.constant.NamedConstants;
import dev.weft.values.direct.DirectCodec;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.CapturedCopies;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;

/** A codec with stand-ins for shared objects and threads, and the ways that tests use it. */
public final class Codecs implements Values.References {
    public final ValueCodec codec;

    // Parts of a second codec, for tests that use them directly
    public final GraphCodec graphs;
    public final DirectCodec direct;

    private final Map<Ref, Depot> depots = new HashMap<>();

    /** Null unless the test takes every lambda and inner object for a callback. */
    CapturedCopies copies;

    /** Null unless the test has asked for tables. */
    private IdentityHashMap<byte[], ObjectTable> tables;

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
        public void cancel() {}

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

    public Codecs() {
        this(Codecs.class.getClassLoader());
    }

    Codecs(ClassLoader loader) {
        codec = new ValueCodec(loader, this);
        AppClasses classes = new AppClasses(loader);
        CodecRegistry registry = new CodecRegistry(classes, this);
        NamedConstants constants = new NamedConstants(classes, registry);
        graphs = new GraphCodec(registry, constants);
        direct = new DirectCodec(registry, constants);
    }

    public byte[] bytes(Object... values) {
        Out out = new Out();
        codec.write(out, values, "the arguments");
        return out.toBytes();
    }

    public Object[] read(byte[] bytes) {
        return codec.read(new In(bytes));
    }

    @SuppressWarnings("unchecked")
    public <T> T copy(T value) {
        return (T) read(bytes(new Object[] {value}))[0];
    }

    byte[] saveHolding(Object value) {
        Holder holder = new Holder();
        holder.held = value;
        return codec.save(holder);
    }

    /** As a state has it, but without the identity hash codes, which the copies in a call do not keep. */
    public byte[] contents(Object value) {
        return Objects.requireNonNull(graphs.encode(value).bytes());
    }

    public <T> T load(Class<T> type, byte[] state) {
        T body = type.cast(RawMemory.blank(type));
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
    public boolean isCallbackWithData(Object inner) {
        return copies != null;
    }

    @Override
    public CapturedCopies capturedCopies() {
        return copies != null ? copies : Values.References.super.capturedCopies();
    }

    @Override
    public int bit(Field field) {
        return Fields.of(field.getDeclaringClass()).indexOf(field);
    }

    @Override
    public void putTable(Object body, byte[] state, ObjectTable table) {
        if (tables != null) {
            tables.put(state, table);
        }
    }

    /** From now on the codec knows which live objects it has saved, as on a node. */
    public void keepTables() {
        tables = new IdentityHashMap<>();
    }

    @Override
    public ObjectTable maybeTable(Object body, byte[] state) {
        return tables == null ? null : tables.get(state);
    }

    public long bits(Class<?> type, String... fields) {
        long bits = 0;
        for (String field : fields) {
            bits |= 1L << bit(FieldSlot.ofApplication(type, field).field());
        }
        return bits;
    }
}
