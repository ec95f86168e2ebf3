package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.EVENTUALLY;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.undoing.Shelf.Edit;
import dev.weft.tests.undoing.Shelf.Outside;
import dev.weft.tests.undoing.Shelf.Place;
import dev.weft.tests.undoing.Shelf.Turnstile;
import dev.weft.tests.undoing.Shelf.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/**
 * One seeded case. Some users take hold of a shelf's collection, and holds that edit it are undone, before and between their uses.
 * The model is a plain collection that never sees those holds. Each user must read and write just what the same code does in the
 * model, or get an error that {@code docs/state.md} allows and change nothing.
 */
final class UndoingCase {
    private enum Holder {
        EMPTY_HANDED_WAITER,
        WAITER,
        CALLER,
        WAITER_WITH_A_STACK,
        BLOCKED_CALL,
        TASK,
        STATIC;

        boolean hasAFrame() {
            return compareTo(TASK) < 0;
        }
    }

    private record Plan(Holder holder, Grip grip) {}

    private record User(Plan plan, Object inModel, Callable<List<String>> use) {}

    private final SplittableRandom random;
    private final Container kind;
    private final Place place;
    private final String key;
    private final Shelf shelf;
    private final Turnstile turnstile = Weft.get(Turnstile.class, Undone.freshKey());
    private final Object model;
    private final int size;
    private final List<String> story = new ArrayList<>();

    /** What the undone holds have done so far. */
    private final Set<Verb> undone = EnumSet.noneOf(Verb.class);

    private int survivors;

    UndoingCase(int seed) {
        random = new SplittableRandom(seed);
        kind = any(Container.values());
        place = any(Place.values());
        size = 2 + random.nextInt(5);
        key = Undone.freshKey() + " " + kind + " " + place;
        shelf = Weft.get(Shelf.class, key);
        model = kind.make();
        story.add("seed " + seed + ": " + size + " in a " + kind + " in a " + place);
    }

    private <T> T any(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Returns how many users have gone on. */
    int run() {
        try {
            play();
            return survivors;
        } catch (Exception | Error e) {
            throw new AssertionError(String.join("\n  ", story) + "\n  " + e, e);
        }
    }

    private void play() throws Exception {
        List<Edit> filling = IntStream.range(0, size)
                .mapToObj(i -> new Edit(Verb.ADD, "e" + i))
                .toList();
        shelf.edit(filling);
        filling.forEach(edit -> Container.add(model, edit.name()));
        List<User> users = new ArrayList<>();
        for (Plan plan : plans()) {
            users.add(new User(plan, plan.grip.take(model), begin(plan, users.size())));
        }
        turnstile.awaitArrivals((int)
                users.stream().filter(user -> user.plan.holder.hasAFrame()).count());
        shelf.clearPointer();
        undoAHold();
        for (User user : users) {
            if (random.nextInt(3) == 0) {
                undoAHold();
            }
            judge(user);
        }
        undoAHold(); // only what was saved is left after this
        Weft.delete(Shelf.class, key);
    }

    /** Those with a place in the collection go first, and only the last of them writes, as Java requires of a plain collection. */
    private List<Plan> plans() {
        List<Grip.Kind> kinds = IntStream.rangeClosed(0, random.nextInt(4))
                .mapToObj(_ -> any(Grip.Kind.values()))
                .map(grip -> grip == Grip.Kind.ENTRY && !(model instanceof Map) ? Grip.Kind.ITERATOR : grip)
                .sorted(Comparator.naturalOrder())
                .toList();
        List<Plan> plans = new ArrayList<>();
        for (int i = 0; i < kinds.size(); i++) {
            Holder holder = any(Holder.values());
            boolean isLastPlace = i + 1 == kinds.size() || kinds.get(i + 1).compareTo(Grip.Kind.ITSELF) >= 0;
            boolean canWrite = switch (kinds.get(i)) {
                case ITERATOR -> isLastPlace && kind != Container.COPY_ON_WRITE_LIST;
                case ENTRY -> isLastPlace && kind != Container.SKIP_LIST_MAP;
                case ITSELF -> true;
                case VIEW -> false;
            };
            // This deque's iterator gives no error after another thread's change, so Java allows nobody to keep one.
            if (kind == Container.ARRAY_DEQUE && kinds.get(i) == Grip.Kind.ITERATOR && !holder.hasAFrame()) {
                holder = Holder.CALLER;
            }
            plans.add(new Plan(
                    holder,
                    holder == Holder.EMPTY_HANDED_WAITER
                            ? new Grip(Grip.Kind.VIEW, 0, false, "")
                            : new Grip(
                                    kinds.get(i),
                                    1 + random.nextInt(size),
                                    canWrite && holder != Holder.STATIC,
                                    "w" + i)));
        }
        return plans;
    }

    /** Has the user take hold. Returns what lets it go on, and gives what it has read. */
    private Callable<List<String>> begin(Plan plan, int turn) {
        Grip grip = plan.grip;
        String name = key + turn;
        Box node = Weft.get(Box.class, key);
        Callable<?> openShelf = () -> {
            shelf.open(turn);
            return turn;
        };
        return switch (plan.holder) {
            case EMPTY_HANDED_WAITER -> started(() -> shelf.waitEmptyHanded(turn, turnstile), openShelf);
            case WAITER -> started(() -> shelf.useAfterWait(grip, turn, turnstile, false), openShelf);
            case WAITER_WITH_A_STACK -> started(() -> shelf.useAfterWait(grip, turn, turnstile, true), openShelf);
            case CALLER ->
                started(() -> shelf.useAfterCall(grip, turn, turnstile), () -> {
                    turnstile.open(turn);
                    return turn;
                });
            case BLOCKED_CALL ->
                started(
                        () -> shelf.useAfterBlocking(grip, name, turnstile),
                        () -> node.call(() -> Outside.STARTS.remove(name).complete(null)));
            case TASK -> {
                shelf.leaveToATask(grip, name);
                yield () -> node.call(() -> {
                    Outside.STARTS.remove(name).complete(null);
                    return Outside.TASKS.remove(name).get();
                });
            }
            case STATIC -> {
                shelf.leaveInAStatic(grip, name);
                yield () -> Weft.start(() -> node.call(() -> grip.use(Outside.HELD.remove(name))))
                        .join(EVENTUALLY);
            }
        };
    }

    private static Callable<List<String>> started(Callable<List<String>> call, Callable<?> release) {
        LogicalThread<List<String>> thread = Weft.start(call);
        return () -> {
            release.call();
            return thread.join(EVENTUALLY);
        };
    }

    private void undoAHold() throws Exception {
        List<Edit> edits = new ArrayList<>();
        for (int i = random.nextInt(3); i >= 0; i--) {
            Verb verb = random.nextBoolean() ? any(Verb.values()) : random.nextBoolean() ? Verb.ADD : Verb.REMOVE;
            // An added name sorts among the others.
            edits.add(new Edit(verb, "e" + random.nextInt(size) + (verb == Verb.ADD ? "+" + i : "")));
            undone.add(verb);
        }
        boolean atomically = random.nextBoolean();
        story.add((atomically ? "a transaction throws after " : "a result is refused after ") + edits);
        if (atomically) {
            Undone.undone(() -> edits.forEach(edit -> shelf.edit(List.of(edit))));
        } else {
            try {
                throw new AssertionError("not refused: " + shelf.editInVain(List.copyOf(edits)));
            } catch (RefusedError _) {
                // That is how it is undone.
            }
        }
        requireSame(shelf.contents(), Container.texts(model), "the state after the undoing");
    }

    private void judge(User user) throws Exception {
        story.add(user.plan.toString());
        try {
            List<String> read = user.use.call();
            List<String> expected = user.plan.grip.use(user.inModel);
            survivors++;
            if (mayReadUndoneWrites(user.plan)) {
                require(
                        read.stream().distinct().count() == read.size() || read.contains("undone"),
                        "it repeats: " + read);
            } else {
                requireSame(read, expected, "what it read");
            }
        } catch (ExecutionException e) {
            story.add("  it threw " + e.getCause());
            require(mayGet(user.plan, e.getCause()), "there was no cause for that");
        }
        requireSame(shelf.contents(), Container.texts(model), "the state after its use");
    }

    private boolean hasUndoneARemoval() {
        return undone.contains(Verb.REMOVE) || undone.contains(Verb.CLEAR);
    }

    /** A tree is always filled afresh. */
    private boolean mayHaveNewNodes() {
        return hasUndoneARemoval() || kind == Container.TREE_MAP;
    }

    private boolean mayBeReplaced() {
        return !place.isFinal() || (kind.isConcurrentQueue() && hasUndoneARemoval());
    }

    /** Code with no frame keeps a replaced part as the hold left it. Its iterator may pass over what the hold had removed. */
    private boolean mayReadUndoneWrites(Plan plan) {
        return !plan.holder.hasAFrame()
                && ((mayBeReplaced() && !plan.grip.writes()) || (plan.grip.isAPlace() && mayHaveNewNodes()));
    }

    private boolean mayGet(Plan plan, Throwable error) {
        boolean placesMayBeLost = hasUndoneARemoval() || !kind.isConcurrent() || kind.isConcurrentQueue();
        if (error instanceof ConcurrentModificationException) {
            return plan.grip.isAPlace() && !kind.isConcurrent(); // as it would have if the hold had been released
        }
        return Set.of("failed", "refused").contains(Undone.nameOf(error))
                && plan.holder != Holder.EMPTY_HANDED_WAITER
                && plan.holder != Holder.STATIC
                && (mayBeReplaced()
                        || (plan.holder.hasAFrame() ? placesMayBeLost : plan.grip.isAPlace() && mayHaveNewNodes()));
    }

    /** A key that comes back into a concurrent map goes to the end of its bucket. */
    private void requireSame(List<String> found, List<String> expected, String what) {
        boolean hasOrder = kind != Container.CONCURRENT_MAP;
        require(
                hasOrder ? found.equals(expected) : sorted(found).equals(sorted(expected)),
                what + " is " + found + ", not " + expected);
    }

    private static List<String> sorted(List<String> texts) {
        return texts.stream().sorted().toList();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }
}
