package dev.weft.objects;

import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedType;
import dev.weft.spi.Callbacks;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Lifecycle;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.values.Values;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.object.LoadSignals;
import dev.weft.values.object.UnmadeFields;
import dev.weft.values.reflect.HeapSize;
import dev.weft.values.reflect.JdkLocks;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Makes and loads bodies, and lets go of them. It runs on the object's owner. */
final class Bodies implements Lifecycle {
    private final ObjectSpace space;
    private final Catalog catalog;
    private final Values values;

    /** How many objects are saved under a class's name. */
    private final ToIntFunction<String> objectCounts;

    /** The bodies whose constructors are running, and whether each has been saved meanwhile. */
    private final Map<Identity, Boolean> halfMade = new ConcurrentHashMap<>();

    Bodies(ObjectSpace space, Catalog catalog, Values values) {
        this.space = space;
        this.catalog = catalog;
        this.values = values;
        this.objectCounts = name -> space.threads.refs(name).size();
    }

    @Override
    public void initialise(Ref ref) {
        catalog.typeOf(ref);
    }

    @Override
    public Object construct(Frame frame) throws Throwable {
        Identity identity = new Identity(catalog.typeOf(frame.ref()), frame.ref());
        space.knownClasses.requireNoOrphans(identity.type, space.threads);
        identity.beginPlain();
        identity.setConstructing(true);
        halfMade.put(identity, false);
        try {
            Object body = Constructions.construct(identity, frame);
            if (Boolean.TRUE.equals(halfMade.remove(identity))) {
                values.setHalfMade(body, false);
            }
            identity.noteFirstValues();
            identity.type.callbacks.onLoad(body);
            identity.noteFirstValues();
            return body;
        } finally {
            halfMade.remove(identity);
            SemaphorePermits.settle(frame);
            identity.setConstructing(false);
            identity.left();
        }
    }

    @Override
    public void savingUnfinished(Object body) {
        halfMade.computeIfPresent(Identity.require(body), (_, _) -> {
            values.setHalfMade(body, true);
            return true;
        });
    }

    @Override
    public Object load(Ref ref, byte[] state, Consumer<Object> bind) {
        return space.moving.load(ref, state, bytes -> read(ref, bytes, bind, true));
    }

    @Override
    public @Nullable Object maybeLoadAhead(Ref ref, byte[] state, Consumer<Object> bind) {
        Object body = maybeBlankAhead(catalog.typeOf(ref), ref, bind);
        return body != null && values.loadIfPlain(body, state) ? body : null;
    }

    /** Null if a load of that class needs a maker, whatever its state. */
    @Nullable
    Object maybeBlankAhead(SharedType type, Ref ref, Consumer<Object> bind) {
        return type.callbacks.hasOnLoad() || space.knownClasses.isInDoubt() || catalog.mayMeetOuterLoad(type)
                ? null
                : blank(new Identity(type, ref), bind);
    }

    @Override
    public Object loadAsKey(Ref ref, byte[] state, Consumer<Object> bind) {
        return space.moving.load(ref, state, bytes -> read(ref, bytes, bind, false));
    }

    Object read(Ref ref, byte[] state, Consumer<Object> bind, boolean mayLoadKeys) {
        Identity identity = new Identity(catalog.typeOf(ref), ref);
        space.knownClasses.requireOneName(identity.type.type, objectCounts);
        Object body = blank(identity, bind);
        if (catalog.mayMeetOuterLoad(identity.type) || !values.loadIfPlain(body, state)) {
            fill(identity, body, state, mayLoadKeys);
        }
        identity.noteFirstValues();
        return body;
    }

    private static Object blank(Identity identity, Consumer<Object> bind) {
        identity.beginPlain();
        Object body = identity.type.blank(identity);
        identity.bind(body);
        bind.accept(body);
        return body;
    }

    /** Loads a state that may need the application's code: initialisers, hooks, or the methods of keys. */
    private void fill(Identity identity, Object body, byte[] state, boolean mayLoadKeys) {
        DeferredOrders orders = new DeferredOrders(mayLoadKeys, identity.type.callbacks.hasOnLoad());
        Runnable fill = () -> identity.setHasAddedFields(orders.collect(() -> values.load(body, state)));
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        BooleanSupplier isSignalled = segment == null ? () -> false : segment.watchStatus();
        try {
            LoadSignals.during(() -> Parts.loading(identity, () -> catalog.loading(body, fill)), isSignalled);
        } catch (RefusedError e) {
            // The exception is the signal's, and the caller's scopes know it by its class.
            throw SharedClasses.rethrow(isSignalled.getAsBoolean() && e.getCause() != null ? e.getCause() : e);
        }
        identity.setDeferredOrders(orders.isEmpty() ? null : orders);
    }

    @Override
    public boolean keepPlain(Object body, ResidentObject resident) {
        return Identity.require(body).keepPlain(resident);
    }

    @Override
    public boolean mayLockWhenMade(Ref ref) {
        SharedType type = catalog.typeOf(ref);
        return type.callbacks.hasOnLoad() || !PlainConstructors.arePlain(type.type);
    }

    @Override
    public boolean hasComputedFields(Object body) {
        return Identity.require(body).hasAddedFields();
    }

    @Override
    public boolean loaded(Object body) {
        Identity identity = Identity.require(body);
        Callbacks callbacks = identity.type.callbacks;
        UnmadeFields.requireSetFor(body, OnLoad.class);
        callbacks.onLoad(body);
        identity.noteFirstValues();
        return callbacks.hasOnLoad();
    }

    @Override
    public boolean hasClass(String storedName) {
        return catalog.has(storedName);
    }

    @Override
    public Map<String, String> storedNames() {
        return space.knownClasses.storedNames();
    }

    @Override
    public Retention retention(Object body) {
        Identity identity = Identity.require(body);
        return identity.holdsLocks() ? Retention.ALWAYS : identity.retention();
    }

    @Override
    public boolean keepsPartsToItself(Object body) {
        return Identity.require(body).isPlain();
    }

    @Override
    public boolean mayShareTransients(Object body) {
        return Parts.anyHasCaches(Identity.require(body));
    }

    @Override
    public int heapBytes(Object body, int most) {
        return HeapSize.of(
                body,
                most,
                value -> value instanceof Identity
                        || Loggers.isLogger(value.getClass())
                        || (value != body && Identity.of(value) != null));
    }

    @Override
    public void abandon(Object body, ThreadId thread) {
        Identity.require(body).takeHolds(thread).forEach(hold -> JdkLocks.unlockFor(hold.thread(), hold.lock()));
    }

    @Override
    public int heldLocks(Object body, ThreadId thread) {
        Identity identity = Identity.require(body);
        return identity.holdsLocks() ? identity.holdsOf(thread).size() : 0;
    }

    @Override
    public boolean unlockNewest(Object body, ThreadId thread) {
        Identity identity = Identity.require(body);
        Identity.Hold hold = identity.holdsOf(thread).getLast();
        identity.unlocked(hold);
        boolean canUnlock = hold.lock().getClass().getClassLoader() == null && hold.thread() == Thread.currentThread();
        if (canUnlock) {
            hold.lock().unlock();
        }
        return canUnlock;
    }

    @Override
    public int stampsOut(Object body) {
        return Identity.require(body).stampsOut();
    }

    @Override
    public void deleted(Object body, ThreadId deleter) {
        Identity identity = Identity.require(body);
        boolean isInside = false;
        for (Frame frame = space.threads.frame(); frame != null; frame = frame.outer) {
            if (frame.maybeBody() == body) {
                isInside = true;
                // The fields stay marked, and from here on an assignment shows even if it gives the old value.
                frame.filled |= frame.written;
                frame.written = 0;
            }
        }
        if (isInside) {
            identity.setDeletion(new DeletedBody(identity, values));
            Parts.deletedFromInside(identity);
        }
        Parts.deleting(identity, deleter);
    }

    @Override
    public void deletionEnded(Object body, boolean saved) {
        Parts.deletionEnded(Identity.require(body), saved);
    }
}
