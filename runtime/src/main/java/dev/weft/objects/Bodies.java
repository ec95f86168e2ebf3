package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.Backends;
import dev.weft.thread.Application;
import dev.weft.thread.ClassInits;
import dev.weft.thread.Frame;
import dev.weft.values.JdkLocks;
import dev.weft.values.Values;
import dev.weft.values.Writes;
import dev.weft.wire.In;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The owner's side: makes, loads and saves bodies, and runs requests on them. */
final class Bodies implements Application {
    private static final ScopedValue<Birth> BIRTH = ScopedValue.newInstance();

    /** Whether a call has ever run beside unreleased writes. Its own thread sets it, before it asks. */
    static boolean anyNotes;

    private final ObjectSpace space;
    private final Catalog catalog;
    private final Values values;
    private final Messages messages;

    /** The identity that the constructor now running is to take. */
    private record Birth(Identity identity, Frame frame) {}

    Bodies(ObjectSpace space, Catalog catalog, Values values, Messages messages) {
        this.space = space;
        this.catalog = catalog;
        this.values = values;
        this.messages = messages;
    }

    /** The identity of the calling thread's innermost frame, whose constructor may still be working out arguments. */
    static Identity identityIn(Frame frame) {
        return frame.hasBody() ? Identity.require(frame.body()) : BIRTH.get().identity();
    }

    /** The identity of an instance whose constructor has just called Object's; null for a plain one. */
    static @Nullable Identity identify(Object instance) {
        Class<?> type = instance.getClass();
        Birth birth = BIRTH.isBound() ? BIRTH.get() : null;
        if (birth != null && birth.identity().type.type == type && birth.identity().body == null) {
            birth.identity().body = instance;
            birth.frame().bind(instance);
            return birth.identity();
        }
        if (type.isAnnotationPresent(Shared.class) && !Backends.isConstructingInProcess()) {
            throw new RefusedError(type.getName() + " is a shared class, and `new` would make an object that no other"
                    + " process can find. Use Weft.get(" + type.getSimpleName() + ".class, key).");
        }
        return null;
    }

    @Override
    public Object construct(Frame frame) throws Throwable {
        Identity identity = new Identity(catalog.typeOf(frame.ref()), frame.ref());
        space.knownClasses.requireNoOrphans(identity.type, space.threads);
        identity.constructing = true;
        try {
            return ScopedValue.where(BIRTH, new Birth(identity, frame)).call(identity.type::construct);
        } finally {
            identity.constructing = false;
            identity.left();
        }
    }

    @Override
    public Object load(Ref ref, byte[] state, Consumer<Object> bind) {
        Identity identity = new Identity(catalog.typeOf(ref), ref);
        Object body = identity.type.blank(identity);
        identity.body = body;
        bind.accept(body);
        Parts.loading(identity, () -> catalog.loading(body, () -> values.load(body, state)));
        return body;
    }

    @Override
    public byte[] invoke(Frame frame, byte[] request) {
        Identity identity = Identity.require(frame.body());
        try {
            In in = new In(request);
            Operation operation = identity.type.operation(in.i64());
            if (operation == null) {
                return Messages.noSuchOperation();
            }
            Object result = operation.run(frame, messages.arguments(in));
            return messages.returned(result, operation.resultName);
        } catch (Throwable thrown) {
            return failureIn(frame, thrown);
        } finally {
            identity.left();
        }
    }

    private byte[] failureIn(Frame frame, Throwable thrown) {
        if (thrown instanceof ThreadFailedError failed && frame.isDead()) {
            throw failed; // a dead thread sends no reply, and thousands die at once
        }
        return failure(thrown);
    }

    @Override
    public boolean isSynchronized(Ref ref, byte[] request) {
        Operation operation = catalog.typeOf(ref).operation(new In(request).i64());
        return operation != null && operation.isSynchronized;
    }

    @Override
    public boolean isConstant(Ref ref) {
        return catalog.typeOf(ref).isConstant;
    }

    @Override
    public byte[] failure(Throwable thrown) {
        return messages.threw(ClassInits.refusalBehind(thrown));
    }

    @Override
    public byte[] save(Object body) {
        Identity identity = Identity.require(body);
        long walk = Parts.saving(identity);
        byte[] state = values.save(body);
        Parts.savedWhole(identity, walk);
        return state;
    }

    @Override
    public byte[] saveFields(Object body, byte[] base, long fields) {
        Parts.saving(Identity.require(body));
        return values.saveFields(body, base, fields);
    }

    @Override
    public Object note(Object body, byte[] base) {
        anyNotes = true;
        return values.note(body, base);
    }

    /** Null unless the calling thread runs beside unreleased writes, and the target is in that state. */
    static @Nullable Writes writesTo(@Nullable Object target) {
        Frame frame = ObjectSpace.frame();
        Object note = frame == null ? null : frame.note();
        return note == null || target == null
                ? null
                : ObjectSpace.current().bodies.values.writesTo(note, target);
    }

    @Override
    public long changedSince(Object body, Object note, long fields) {
        return values.changedSince(body, note, fields);
    }

    @Override
    public byte @Nullable [] merge(Object body, byte[] base, @Nullable Object note, long assigned, long whole) {
        Parts.saving(Identity.require(body));
        return values.merge(body, base, note, assigned, whole);
    }

    @Override
    public boolean leadToChange(Object body, byte[] state, Set<Object> aliases) {
        return values.leadToChange(body, state, aliases);
    }

    @Override
    public String fieldNames(Object body, long fields) {
        return values.fieldNames(body, fields);
    }

    @Override
    public long concurrentFields(Object body) {
        return values.concurrentFields(body);
    }

    @Override
    public long fieldsWithConcurrentParts(Object body) {
        return values.fieldsWithConcurrentParts(body);
    }

    @Override
    public long restore(Object body, byte[] state, long keep) {
        long replaced = catalog.filling(body, () -> values.restore(body, state, keep));
        Parts.undone(Identity.require(body));
        return replaced;
    }

    @Override
    public long differing(Object body, byte[] state, long fields) {
        return values.differing(body, state, fields);
    }

    @Override
    public long sharing(Object body, byte[] state, long fields) {
        return Identity.require(body).type.hasParts ? values.sharing(body, state, fields) : fields;
    }

    @Override
    public boolean hasCaches(Object body) {
        return Identity.require(body).type.hasCaches(body);
    }

    @Override
    public boolean mustStay(Object body) {
        Identity identity = Identity.require(body);
        return identity.mustStay() || identity.holdsLocks();
    }

    @Override
    public void abandon(Object body, ThreadId thread) {
        Identity.require(body).takeHolds(thread).forEach(hold -> JdkLocks.unlockFor(hold.thread(), hold.lock()));
    }

    @Override
    public void deleted(Object body) {
        Identity identity = Identity.require(body);
        identity.deleted = true;
        Parts.deleted(identity);
    }
}
