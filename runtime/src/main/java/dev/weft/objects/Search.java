package dev.weft.objects;

import dev.weft.thread.Frame;
import dev.weft.values.Values;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts of state that have escaped, for {@link Escapes}: it walks the heap from each static that a call or a
 * task has used. What the code put in a container counts as still there, since another thread may have taken it out
 * already. A static that is beyond its {@link WalkBudget} makes the body one of the {@link Suspects}.
 */
final class Search {
    /** How far a value that was handed over, and the container that took it, are looked for whatever the budget. */
    private static final int HAND_OVER_STEPS = 4_000;

    private static final int STEPS_BEFORE_POLL = 8_192;

    private static final String SOME_QUEUE = "a queue";

    private final Escapes escapes;
    private final Values values;

    /** Gives the bodies that have an object in their state, or null. */
    interface Owners extends Function<Object, @Nullable List<Identity>> {}

    Search(Escapes escapes, Values values) {
        this.escapes = escapes;
        this.values = values;
    }

    /** {@code giver} is the body whose parts the code has had in hand, if any. */
    void run(@Nullable Identity giver, @Nullable Frame frame, Reach reach) {
        if (giver == null && !escapes.any()) {
            reach.handed.clear();
            return;
        }
        Own own = new Own(giver);
        IdentityHashMap<Object, List<Object>> carried = carried(reach, own);
        String unfinished = null;
        for (Map.Entry<Object, String> root : new IdentityHashMap<>(reach.roots).entrySet()) {
            String route = root.getValue();
            WalkBudget budget = escapes.route(route).budget;
            int limit = Math.max(budget.allowance(), carried.isEmpty() ? 0 : HAND_OVER_STEPS);
            boolean whole = reach.routes.getOrDefault(route, true);
            int steps = limit == 0 ? 1 : scan(root.getKey(), route, whole, limit, frame, own, carried);
            budget.spend(steps);
            if (steps > limit) {
                unfinished = route;
                reach.routes.put(route, true);
                if (giver != null) {
                    escapes.suspects.add(giver, root.getKey(), route);
                }
            }
        }
        for (var left : carried.entrySet()) {
            if (left.getKey() instanceof BlockingQueue || (unfinished != null && Reach.isConcurrent(left.getKey()))) {
                handOver(
                        left.getKey(), left.getValue(), Objects.requireNonNullElse(unfinished, SOME_QUEUE), frame, own);
            }
        }
    }

    /** The giver's parts, which are listed only if someone asks. */
    private final class Own implements Owners {
        private final @Nullable Identity giver;
        private @Nullable Set<Object> parts;

        Own(@Nullable Identity giver) {
            this.giver = giver;
        }

        @Override
        public @Nullable List<Identity> apply(Object value) {
            if (giver == null) {
                return null;
            }
            if (parts == null) {
                parts = escapes.partsOf(giver);
            }
            return parts.contains(value) ? List.of(giver) : null;
        }
    }

    /** The parts that went into each container that is no part itself. */
    private IdentityHashMap<Object, List<Object>> carried(Reach reach, Owners owners) {
        IdentityHashMap<Object, List<Object>> carried = new IdentityHashMap<>(2);
        if (reach.handed.isEmpty()) {
            return carried;
        }
        new IdentityHashMap<>(reach.handed).forEach((container, stored) -> {
            List<Object> met = new ArrayList<>();
            if (owners.apply(container) == null) {
                values.walk(
                        stored.toArray(),
                        HAND_OVER_STEPS * Math.min(stored.size(), HAND_OVER_STEPS),
                        value -> value != container && !collect(value, owners, met));
            }
            if (!met.isEmpty()) {
                carried.put(container, met);
            }
        });
        reach.handed.clear();
        return carried;
    }

    private boolean collect(Object value, Owners owners, List<Object> met) {
        return (owners.apply(value) != null || escapes.isNoted(value)) && met.add(value);
    }

    /** Notes and checks all the parts that the root leads to, however long that takes. */
    void scanAll(Object root, String route, Owners owners) {
        scan(root, route, true, Integer.MAX_VALUE, null, owners, new IdentityHashMap<>(0));
    }

    /** Takes the containers that it meets out of {@code carried}. Returns its steps, over the limit if it gave up. */
    private int scan(
            Object root,
            String route,
            boolean whole,
            int limit,
            @Nullable Frame frame,
            Owners owners,
            IdentityHashMap<Object, List<Object>> carried) {
        List<Object> met = new ArrayList<>();
        List<Object> containers = new ArrayList<>();
        int[] seen = {0};
        int steps = values.walk(root, limit, value -> {
            if (++seen[0] % STEPS_BEFORE_POLL == 0) {
                Hooks.poll();
            }
            if (!carried.isEmpty() && carried.containsKey(value)) {
                containers.add(value);
            }
            return !collect(value, owners, met);
        });
        escapes.route(route).budget.learn(steps, !met.isEmpty() || !containers.isEmpty());
        for (Object container : containers) {
            handOver(container, Objects.requireNonNull(carried.remove(container)), route, frame, owners);
        }
        for (Object part : met) {
            note(part, route, frame, owners);
            if (whole) {
                list(part, route);
            }
        }
        return steps;
    }

    /** What is put in a map mostly stays there, and is found as any other part is. */
    private void handOver(Object container, List<Object> parts, String route, @Nullable Frame frame, Owners owners) {
        for (Object part : parts) {
            note(part, route, frame, owners);
            if (container instanceof Map) {
                list(part, route);
            } else {
                escapes.route(route).handed.put(part, true);
            }
        }
    }

    private void list(Object part, String route) {
        StaticRoute known = escapes.route(route);
        if (known.reached.get(part) == null) {
            known.reached.put(part, true);
        }
    }

    private void note(Object part, String route, @Nullable Frame frame, Owners owners) {
        escapes.check(part, frame);
        for (Identity owner : Objects.requireNonNullElse(owners.apply(part), List.<Identity>of())) {
            escapes.note(part, route, owner, frame);
        }
    }
}
