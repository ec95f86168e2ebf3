package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.values.Values;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.reflect.Field;
import java.util.IdentityHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the names of shared objects and threads into Java objects, and back. */
final class Catalog implements Values.References {
    private final ClassLoader loader;
    private final Function<ThreadId, LogicalThread<?>> threadHandles;

    /** The classes met so far, by the hash of their refs' prefix. Replaced, never changed. */
    private volatile Long2ObjectOpenHashMap<SharedType> types = new Long2ObjectOpenHashMap<>();

    Catalog(ClassLoader loader, Function<ThreadId, LogicalThread<?>> threadHandles) {
        this.loader = loader;
        this.threadHandles = threadHandles;
    }

    SharedType typeOf(Ref ref) {
        byte[] bytes = ref.bytes();
        int end = 0;
        while (bytes[end] != 0) {
            end++;
        }
        long hash = Ref.hash(bytes, 0, end);
        SharedType type = types.get(hash);
        if (type == null || !ref.startsWith(type.prefix)) {
            type = find(ref.type());
            // A race may lose an entry, which is then found again.
            Long2ObjectOpenHashMap<SharedType> more = types.clone();
            more.put(hash, type);
            types = more;
        }
        return type;
    }

    private SharedType find(String name) {
        try {
            return SharedType.of(Class.forName(name, false, loader));
        } catch (ClassNotFoundException e) {
            throw new RefusedError("The shared class " + name + " is not among this process's classes. Give every node"
                    + " and client a jar that has it.");
        }
    }

    @Override
    public @Nullable Ref refOf(Object value) {
        Identity identity = Identity.of(value);
        return identity == null ? null : identity.ref;
    }

    @Override
    public Object handle(Ref ref) {
        return typeOf(ref).handle(ref);
    }

    @Override
    public LogicalThread<?> thread(ThreadId id) {
        return threadHandles.apply(id);
    }

    @Override
    public int bit(Field field) {
        return SharedType.bit(field);
    }

    @Override
    public IdentityHashMap<Object, Object> identityMap() {
        return new IdentityMap<>();
    }
}
