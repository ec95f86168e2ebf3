package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.Frame;
import dev.weft.values.Values;
import dev.weft.values.WeakIdentityMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Saves, or else refuses, changes that reach a body's state by way of a static, where no frame marks a field.
 *
 * <p>When a call or a task ends, the heap is walked from each static that it used. A part of its own state that turns
 * up is noted with its image. A noted part whose image has changed is saved with its owner. That is impossible, and so
 * refused, if the owner has left this process or if several objects have the part. Sharing what never changes is fine.
 *
 * <p>A static that is beyond its {@link WalkBudget} is left to the {@link Sweeper}.
 */
final class Escapes {

    private final ObjectSpace space;
    private final Values values;
    private final WeakIdentityMap<Part> parts = new WeakIdentityMap<>();

    private final Map<String, WalkBudget> budgets = new ConcurrentHashMap<>();

    /** A mutable object that both a static and a body's state lead to. */
    private static final class Part {
        final String route;
        final Ref ref;
        final WeakReference<Identity> owner;

        /** Another object that has it too. The image then skips caches, since a change is refused. */
        final @Nullable Ref rival;

        volatile byte @Nullable [] image;

        Part(String route, Identity owner, @Nullable Ref rival, byte @Nullable [] image) {
            this.rival = rival;
            this.route = route;
            this.ref = owner.ref;
            this.owner = new WeakReference<>(owner);
            this.image = image;
        }
    }

    Escapes(ObjectSpace space, Values values) {
        this.space = space;
        this.values = values;
    }

    /** Whether any static is known to lead into state. */
    boolean any() {
        return !parts.isEmpty();
    }

    /** Comes before the frame's last save, and before it waits. */
    void settle(Identity identity, Frame frame) {
        if (frame.reach == null && identity.loose == null) {
            return;
        }
        boolean touched = frame.touched() != 0;
        if (frame.reach instanceof Reach reach) {
            settle(identity, frame, reach, touched);
        }
        Loose loose = identity.loose;
        if (loose != null && touched) {
            for (Object part : loose.parts.toArray()) {
                check(part, frame);
            }
        }
    }

    /** {@code giving} says that the code has had parts of the body's state in hand. */
    void settle(Identity identity, @Nullable Frame frame, Reach reach, boolean giving) {
        boolean gives = giving && identity.type.hasParts;
        Set<Object> state = null;
        for (Map.Entry<Object, String> root : reach.roots.entrySet()) {
            String route = root.getValue();
            WalkBudget budget = budget(route);
            int limit = gives || any() ? budget.allowance() : 0;
            if (limit > 0) {
                state = state != null ? state : gives ? partsOf(identity) : Set.of();
                Set<Object> own = state;
                int steps = scan(root.getKey(), route, limit, frame, v -> own.contains(v) ? List.of(identity) : null);
                budget.spend(steps);
                if (steps <= limit) {
                    continue;
                }
            }
            if (gives) {
                identity.loosen().suspects.put(root.getKey(), route);
                space.sweeper.keep(identity);
            }
        }
        reach.tables.keySet().forEach(table -> check(table, frame));
        for (Identity lender : reach.lenders) {
            save(lender, 0, frame, "a method that gave it out");
        }
    }

    /** Leaves the statics that the body's task has used to the sweeper. */
    void defer(Identity identity, Reach reach) {
        if (!reach.roots.isEmpty()) {
            identity.loosen().suspects.putAll(reach.roots);
            space.sweeper.keep(identity);
        }
    }

    /**
     * Notes and checks the parts that the root leads to. {@code owners} gives the bodies that have an object in their
     * state, or null. Returns its steps, which are over the limit if it gave up.
     */
    int scan(
            Object root,
            String route,
            int limit,
            @Nullable Frame frame,
            Function<Object, @Nullable List<Identity>> owners) {
        List<Object> met = new ArrayList<>();
        int steps = values.walk(root, limit, value -> {
            boolean isPart = owners.apply(value) != null || (any() && parts.get(value) != null);
            if (isPart) {
                met.add(value);
            }
            return !isPart;
        });
        budget(route).learn(steps, !met.isEmpty());
        for (Object part : met) {
            check(part, frame);
            for (Identity owner : Objects.requireNonNullElse(owners.apply(part), List.<Identity>of())) {
                note(part, route, owner, frame);
            }
        }
        return steps;
    }

    private WalkBudget budget(String route) {
        WalkBudget known = budgets.get(route); // computeIfAbsent may take a monitor even for a key that is there
        return known != null ? known : budgets.computeIfAbsent(route, _ -> new WalkBudget());
    }

    private void note(Object value, String route, Identity owner, @Nullable Frame frame) {
        if (!owner.loosen().parts.add(value)) {
            return;
        }
        Part part = parts.get(value);
        if (part == null || (part.rival == null && (part.ref.equals(owner.ref) || !isHeld(part, value)))) {
            parts.put(value, new Part(route, owner, null, values.image(value, false)));
            tie(owner);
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
    private void check(Object value, @Nullable Frame frame) {
        Part part = any() ? parts.get(value) : null;
        if (part == null) {
            return;
        }
        byte[] image = values.image(value, part.rival != null);
        if (image != null && Arrays.equals(image, part.image)) {
            return;
        }
        Identity owner = part.owner.get();
        try {
            if (part.rival != null && image != null && part.image != null) {
                throw new RefusedError("A " + value.getClass().getName() + " was changed that " + part.ref + " and "
                        + part.rival + " both have in their state, by way of the static " + part.route
                        + ". Each saves a copy of its own, so they would drift apart. Give each a copy, keep the value"
                        + " in a shared object, or make the fields transient.");
            } else if (part.rival != null) {
                return;
            } else if (owner == null) {
                parts.remove(value);
                throw lost(part.ref, "the static " + part.route);
            } else {
                save(owner, values.fieldsWith(body(owner), value), frame, "the static " + part.route);
            }
        } finally {
            part.image = image;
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
            loose.suspects.clear();
            for (Object value : loose.parts.toArray()) {
                Part part = parts.get(value);
                if (part != null && part.rival == null) {
                    parts.remove(value);
                }
            }
        }
    }

    void tie(Identity identity) {
        identity.loosen().tied = true;
        space.sweeper.keep(identity);
    }

    /** Saves what has changed in the body: with the frame if that is the body's own, or else now. */
    void save(Identity identity, long fields, @Nullable Frame frame, String route) {
        if (frame != null && frame.body() == identity.body) {
            frame.alias(fields);
            frame.doubt();
        } else if (!space.calls.save(identity, fields) && !identity.deleted) {
            Loose loose = identity.loosen();
            byte[] saved = loose.saved;
            byte[] state = values.save(body(identity));
            loose.saved = state;
            if (saved != null && !Arrays.equals(saved, state)) {
                throw lost(identity.ref, route);
            }
        }
    }

    private static RefusedError lost(Ref ref, String route) {
        return new RefusedError(
                "A part of the state of " + ref + " was changed through " + route + " after the object"
                        + " had moved or been loaded afresh, so the change cannot be saved. Make it in a method of the object.");
    }

    static Object body(Identity identity) {
        return Objects.requireNonNull(identity.body);
    }
}
