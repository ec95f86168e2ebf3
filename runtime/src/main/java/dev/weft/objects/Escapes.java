package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.Frame;
import dev.weft.values.Values;
import dev.weft.values.WeakIdentityMap;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves, or else refuses, changes that reach a body's state from outside, where no frame marks a field.
 *
 * <p>A part of the state that outside code can reach is noted with its image; {@link Search} finds those. Whoever may
 * have changed a noted part checks it before anyone can learn that it went on, and saves the owner if the image has
 * changed. That is impossible, and so refused, if the owner has left this process or if several objects have the part.
 * Sharing what never changes is fine.
 */
final class Escapes {
    private static final Logger LOG = LoggerFactory.getLogger(Escapes.class);

    final Search search;
    final Suspects suspects;

    private final ObjectSpace space;
    private final Values values;
    private final WeakIdentityMap<Part> parts = new WeakIdentityMap<>();

    private final Map<String, StaticRoute> routes = new ConcurrentHashMap<>();

    /** A mutable object that both outside code and a body's state lead to. */
    private static final class Part {
        final String route;
        final Ref ref;
        final WeakReference<Identity> owner;

        /** Another object that has it too. The image then skips caches, since a change is refused. */
        final @Nullable Ref rival;

        volatile byte @Nullable [] image;

        /** The image, while its save is left to the owner's own frame and may not have happened yet. */
        final AtomicReference<byte @Nullable []> unconfirmed;

        /** The owner's frame has found a change, which may have been partly another thread's. */
        volatile boolean changedInCall;

        final AtomicBoolean logged = new AtomicBoolean();

        Part(String route, Identity owner, @Nullable Ref rival, byte @Nullable [] image) {
            this.rival = rival;
            this.route = route;
            this.ref = owner.ref;
            this.owner = new WeakReference<>(owner);
            this.image = image;
            this.unconfirmed = new AtomicReference<>(rival == null ? image : null);
        }
    }

    Escapes(ObjectSpace space, Values values) {
        this.space = space;
        this.values = values;
        this.search = new Search(this, values);
        this.suspects = new Suspects(space, this);
    }

    /** Whether any part is noted. */
    boolean any() {
        return !parts.isEmpty();
    }

    boolean isNoted(Object value) {
        return routeTo(value) != null;
    }

    /** Null unless the value is a noted part. */
    @Nullable
    String routeTo(Object value) {
        Part part = any() ? parts.get(value) : null;
        return part == null ? null : part.route;
    }

    /** Comes before the frame's last save, and before it waits. */
    void settle(Identity identity, Frame frame) {
        if (frame.reach == null && identity.loose == null) {
            return;
        }
        boolean touched = frame.touched() != 0;
        if (frame.reach instanceof Reach reach) {
            settle(identity, frame, reach, frame.hasHeldParts());
        }
        Loose loose = identity.loose;
        // Even a look may show the caller what another thread has changed.
        if (loose != null && (touched || frame.glanced != 0)) {
            checkOwn(identity, frame);
            if (!touched && loose.holding.get() > 0 && hasChanged(identity)) {
                frame.doubt();
            }
        }
    }

    /** Also comes before the frame pauses, so that other threads need not wonder whose changes they see. */
    void checkOwn(Identity identity, Frame frame) {
        Loose loose = identity.loose;
        if (loose != null) {
            for (Object part : loose.parts.toArray()) {
                check(part, frame);
            }
        }
    }

    /** {@code giving} says that the code has had parts of the body's state in hand. */
    void settle(@Nullable Identity identity, @Nullable Frame frame, Reach reach, boolean giving) {
        suspects.check(frame, reach); // first, since one that is cleared meanwhile has its parts noted
        search.run(giving && identity != null && identity.type.hasParts ? identity : null, frame, reach);
        if (any()) {
            // Copies, since saving runs application code, which may use more statics.
            List.copyOf(reach.tables.keySet()).forEach(table -> check(table, frame));
            Map.copyOf(reach.routes).forEach((name, whole) -> checkRoute(name, whole, frame));
        }
        for (Identity lender : List.copyOf(reach.lenders)) {
            save(lender, frame, "a method that gave it out");
        }
    }

    private void checkRoute(String name, boolean whole, @Nullable Frame frame) {
        StaticRoute route = route(name);
        route.handed.owners().forEach(part -> check(part, frame));
        if (whole && !route.reached.isEmpty()) {
            route.reached.owners().forEach(part -> check(part, frame));
        }
    }

    /** Saves all that has changed outside calls. A change that cannot be saved is refused to a user of its static. */
    void checkAll(Set<String> usedStatics) {
        try {
            suspects.check(null, null);
        } catch (RefusedError e) {
            LOG.error("a change that was made outside any call could not be saved", e);
        }
        for (Object value : parts.owners()) {
            Part part = parts.get(value);
            if (part != null && usedStatics.contains(part.route)) {
                check(value, null);
            } else if (part != null) {
                checkForAnother(value, part);
            }
        }
    }

    /** The image stays if the change is refused, so that whoever made it hears of that too. */
    private void checkForAnother(Object value, Part part) {
        byte[] image = values.image(value, part.rival != null);
        try {
            saveIfChanged(value, part, image, null, false);
            part.image = image;
        } catch (RefusedError e) {
            if (part.logged.compareAndSet(false, true)) {
                LOG.error("a change that was made outside any call could not be saved", e);
            }
        }
    }

    boolean hasChanged(Identity identity) {
        try {
            return identity.body != null && !Arrays.equals(values.peek(body(identity)), identity.loosen().saved);
        } catch (RefusedError | RuntimeException _) {
            return false; // it is being changed, by a thread that will come here in its turn
        }
    }

    StaticRoute route(String name) {
        StaticRoute known = routes.get(name); // computeIfAbsent may take a monitor even for a key that is there
        return known != null ? known : routes.computeIfAbsent(name, _ -> new StaticRoute());
    }

    void note(Object value, String route, Identity owner, @Nullable Frame frame) {
        if (!owner.loosen().parts.add(value)) {
            return;
        }
        Part part = parts.get(value);
        if (part == null || (part.rival == null && (part.ref.equals(owner.ref) || !isHeld(part, value)))) {
            tie(owner);
            parts.put(value, new Part(route, owner, null, values.image(value, false)));
        } else if (part.rival == null) {
            parts.put(value, new Part(route, owner, part.ref, values.image(value, true)));
        }
        if (frame != null) {
            frame.doubt();
        }
    }

    private boolean isHeld(Part part, Object value) {
        Identity owner = part.owner.get();
        return owner == null || partsOf(owner).contains(value);
    }

    /** Also forgets the noted parts that the body has let go of. */
    Set<Object> partsOf(Identity identity) {
        Set<Object> state = values.parts(body(identity));
        Loose loose = identity.loose;
        if (loose != null) {
            loose.parts.retainAll(state);
        }
        return state;
    }

    /** Sees to it that a change to the value is saved, if it is a noted part. */
    void check(Object value, @Nullable Frame frame) {
        Part part = any() ? parts.get(value) : null;
        if (part == null) {
            return;
        }
        byte[] image = values.image(value, part.rival != null);
        try {
            saveIfChanged(value, part, image, frame, true);
        } catch (RefusedError e) {
            part.image = image; // a change is refused once
            throw e;
        }
        part.image = image;
    }

    /** A {@code user} has had a way to the part. Any other thread only passes by, and waits for no holder in vain. */
    private void saveIfChanged(Object value, Part part, byte @Nullable [] image, @Nullable Frame frame, boolean user) {
        Identity owner = part.owner.get();
        boolean own = owner != null && frame != null && frame.body() == owner.body;
        byte[] known = part.image;
        byte[] unconfirmed = part.unconfirmed.get();
        if (image != null && Arrays.equals(image, known)) {
            if (unconfirmed != null && owner != null && !own) {
                boolean contested = part.changedInCall;
                boolean atRest = space.threads.isAtRest(owner.ref);
                if (!atRest) {
                    space.calls.save(owner, user && contested ? values.fieldsWith(body(owner), value) : 0, value);
                }
                if (atRest || user || !contested) {
                    part.unconfirmed.compareAndSet(unconfirmed, null);
                }
            }
        } else if (part.rival != null) {
            if (image != null && known != null) {
                throw new RefusedError("A " + value.getClass().getName() + " was changed that " + part.ref + " and "
                        + part.rival + " both have in their state, by way of " + part.route
                        + ". Each saves a copy of its own, so they would drift apart. Give each a copy, keep the value"
                        + " in a shared object, or make the fields transient.");
            }
        } else if (owner == null) {
            throw lost(part.ref, part.route);
        } else {
            long fields = values.fieldsWith(body(owner), value);
            save(owner, fields, value, frame, part.route);
            if (fields != 0 && image != null && known != null && !owner.mayBeLive() && !owner.deleted) {
                throw lost(part.ref, part.route); // a bystander may have been the first to compare the body
            }
            if (own) {
                part.changedInCall = true;
                part.unconfirmed.set(image);
            }
        }
    }

    /** The body has given the calling code a value, uncopied. */
    void lent(Identity lender) {
        tie(lender);
        Reach reach = Reach.current();
        if (reach != null) {
            reach.lenders.add(lender);
        }
    }

    /** The object has been deleted, so what statics hold of it is theirs alone. */
    void forget(Identity identity) {
        identity.deleted = true;
        Loose loose = identity.loose;
        if (loose != null) {
            suspects.forget(loose);
            for (Object value : loose.parts.toArray()) {
                Part part = parts.get(value);
                if (part != null && part.rival == null) {
                    parts.remove(value);
                }
            }
        }
    }

    /** An undoing has put new objects in these fields. A change to one of the old would never be saved. */
    void replaced(Identity identity, long fields) {
        Loose loose = identity.loose;
        if (loose != null && fields != 0) {
            loose.replacements.incrementAndGet();
            Set<Object> state = values.parts(body(identity));
            for (Object value : loose.parts.toArray()) {
                Part part = parts.get(value);
                if (part != null && part.rival == null && !state.contains(value)) {
                    part.image = values.image(value, false);
                    part.owner.clear();
                }
            }
        }
    }

    void tie(Identity identity) {
        Outsiders.any = true;
        identity.loosen().tied = true;
        space.sweeper.keep(identity);
    }

    /** Saves what has changed in the body: with the frame if that is the body's own, or else now. */
    void save(Identity identity, @Nullable Frame frame, String route) {
        save(identity, 0, null, frame, route);
    }

    /** Also where a holder has unreleased writes, if that is in these fields and {@code through} leads there. */
    void save(Identity identity, long fields, @Nullable Object through, @Nullable Frame frame, String route) {
        if (frame != null && frame.body() == identity.body) {
            frame.changedThrough(through, fields);
            frame.doubt();
        } else if (!space.calls.save(identity, fields, through) && !identity.deleted) {
            Loose loose = identity.loosen();
            byte[] saved = loose.saved;
            byte[] state = values.peek(body(identity));
            loose.saved = state;
            if (saved != null && !Arrays.equals(saved, state)) {
                throw lost(identity.ref, route);
            }
        }
    }

    private static RefusedError lost(Ref ref, String route) {
        return new RefusedError("A part of the state of " + ref + " was changed through " + route + " after the object"
                + " had moved, been loaded afresh or had writes undone, so the change cannot be saved. Make it in a"
                + " method of the object.");
    }

    static Object body(Identity identity) {
        return Objects.requireNonNull(identity.body);
    }
}
