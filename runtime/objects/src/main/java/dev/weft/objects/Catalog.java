package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.IdentityMap;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Snapshots;
import dev.weft.values.Values;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.CapturedCopies;
import dev.weft.wire.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the names of shared objects and threads into Java objects, and back. */
final class Catalog implements Values.References {
    private static final ScopedValue<Identity> FILLING = ScopedValue.newInstance();

    private static final int RECENT_BITS = 10;
    private static final VarHandle RECENT = MethodHandles.arrayElementVarHandle(SharedType[].class);

    static {
        Loggers.askFactoryBy(call -> {
            Threads threads = CurrentThreads.maybe();
            return threads == null ? call.get() : threads.aside(call);
        });
    }

    private final KeptCallbacks keptCallbacks = new KeptCallbacks();
    private final ClassLoader loader;
    private final Function<ThreadId, LogicalThread<?>> threadHandles;
    private final Function<String, LogicalThread<?>> submissionHandles;

    /** The classes met so far, by their stored names. */
    private final Map<String, SharedType> types = new ConcurrentHashMap<>();

    /** Those that were met last, by samples of their names. Threads race to fill it. */
    private final @Nullable SharedType[] recent = new SharedType[1 << RECENT_BITS];

    volatile BooleanSupplier isOnlyVersion = () -> true;

    Catalog(
            ClassLoader loader,
            Function<ThreadId, LogicalThread<?>> threadHandles,
            Function<String, LogicalThread<?>> submissionHandles) {
        this.loader = loader;
        this.threadHandles = threadHandles;
        this.submissionHandles = submissionHandles;
    }

    SharedType typeOf(Ref ref) {
        byte[] bytes = ref.bytes();
        int length = ref.typeLength();
        long sample = length < Long.BYTES
                ? Ref.hash(bytes, 0, length)
                : Bytes.i64(bytes, length - Long.BYTES) + 31 * Bytes.i64(bytes, (length - Long.BYTES) / 2);
        int place = (int) (((sample + length) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - RECENT_BITS));
        SharedType type = (SharedType) RECENT.getAcquire(recent, place);
        return type != null && type.prefix.length == length + 1 && RawMemory.matches(bytes, 0, type.prefix)
                ? type
                : remember(ref.type(), place);
    }

    private SharedType remember(String name, int place) {
        SharedType type = types.get(name);
        if (type == null) {
            type = find(name); // under no lock, since it may run the application's code
            types.put(name, type);
        }
        RECENT.setRelease(recent, place, type);
        return type;
    }

    /** As {@link #typeOf}, but null unless that class has been met. It loads nothing. */
    @Nullable
    SharedType maybeKnown(Ref ref) {
        return types.get(ref.type());
    }

    boolean has(String storedName) {
        return KnownClasses.isStoredName(storedName, loader);
    }

    /** Whether a body of that class must be read through {@link #loading}, lest it get the body that this thread is filling already. */
    boolean mayMeetOuterLoad(SharedType type) {
        return type.mayReachItself && FILLING.isBound();
    }

    /** Reads state into a new body, which may be a key that another load is asking. */
    void loading(Object body, Runnable read) {
        KeyUse.NONE.during(() -> filling(body, () -> {
            read.run();
            return 0;
        }));
    }

    /** Reads state into a scratch copy, as its own code. An order that its keys' saved states cannot tell stays unchecked. */
    void load(ScratchCopy copy, Values values, byte[] state) {
        Object body = copy.body();
        DeferredOrders unchecked = new DeferredOrders(false, copy.identity.type.callbacks.hasOnLoad());
        var _ = copy.run(() -> {
            if (mayMeetOuterLoad(copy.identity.type) || !values.loadIfPlain(body, state)) {
                CopiedParts.loading(copy, () -> loading(body, () -> unchecked.collect(() -> values.load(body, state))));
            }
            return body;
        });
        copy.requireNoRefusal();
    }

    /** A save calls only to check keys. */
    byte[] save(ScratchCopy copy, Values values) {
        Object body = copy.body();
        byte[] state = copy.run(() -> KeyUse.SEARCH.during(() -> filling(body, () -> values.save(body))));
        copy.requireNoRefusal();
        return state;
    }

    /**
     * Reads state into a body. Its inner objects and lambdas get the body back, not a handle to it, and initialisers may use its
     * fields and methods.
     */
    <T> T filling(Object body, Supplier<T> read) {
        Identity identity = Identity.require(body);
        identity.setLoader(Thread.currentThread());
        try {
            return identity.type.mayReachItself
                    ? ScopedValue.where(FILLING, identity).call(read::get)
                    : read.get();
        } finally {
            identity.setLoader(null);
        }
    }

    private SharedType find(String name) {
        try {
            SharedType type = SharedType.of(Class.forName(FormerNames.current(loader, name), false, loader));
            if (!type.storedName.equals(name)) {
                throw new RefusedError("The shared class " + name + " was first called " + type.storedName
                        + ", says this process. Give every node and client the same @RenamedFrom, oldest name first.");
            }
            return type;
        } catch (ClassNotFoundException e) {
            throw new RefusedError("The shared class " + name + " is not among this process's classes. Give every node"
                    + " and client a jar that has it.");
        }
    }

    @Override
    public void putTable(Object body, byte[] state, @Nullable ObjectTable table) {
        Identity identity = Identity.of(body);
        if (identity != null) {
            identity.putTable(state, table);
        }
    }

    @Override
    public @Nullable ObjectTable maybeTable(Object body, byte[] state) {
        return Identity.require(body).maybeTable(state);
    }

    @Override
    public @Nullable Ref refOf(Object value) {
        Identity identity = Identity.of(value);
        return identity == null ? null : identity.ref;
    }

    @Override
    public Object handle(Ref ref) {
        SharedType type = typeOf(ref);
        Identity filling = type.mayReachItself && FILLING.isBound() ? FILLING.get() : null;
        return filling != null && filling.ref.equals(ref) ? Objects.requireNonNull(filling.body()) : type.handle(ref);
    }

    @Override
    public boolean isCallbackWithData(Object inner) {
        return CallbackTypes.hasData(inner.getClass());
    }

    @Override
    public CapturedCopies capturedCopies() {
        return keptCallbacks;
    }

    @Override
    public void innerObjectRead(Object inner) {
        OwnCall.markHandlesOf(inner);
    }

    @Override
    public LogicalThread<?> thread(ThreadId id) {
        return threadHandles.apply(id);
    }

    @Override
    public LogicalThread<?> submission(String id) {
        return submissionHandles.apply(id);
    }

    @Override
    public int bit(Field field) {
        return SharedType.bit(field);
    }

    @Override
    public IdentityHashMap<Object, Object> identityMap() {
        return new IdentityMap<>();
    }

    @Override
    public <T> @Nullable T withoutCalls(Supplier<@Nullable T> code) {
        return Peeks.withoutCalls(code);
    }

    @Override
    public boolean partsMayBeLocked() {
        return Snapshots.isBesidePrivateLocks();
    }

    @Override
    public boolean mayDropFields() {
        return isOnlyVersion.getAsBoolean();
    }
}
