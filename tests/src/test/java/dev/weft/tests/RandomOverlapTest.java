package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A holder and calls without the monitor change one graph, which has cycles and shared lists. The
 * holder releases, is refused or dies, and then the object fails over. A plain copy of the graph says what may be left: all
 * the calls' changes, and the holder's up to one of those calls or not at all.
 * The environment variable OVERLAP_BATCHES, such as {@code 0-19}, chooses other batches of seeds.
 */
@OnCluster(minutes = 30)
class RandomOverlapTest {
    private static final String[] BATCHES =
            System.getenv().getOrDefault("OVERLAP_BATCHES", "1-1").split("-", 2);
    private static final int CASES = 300;
    private static final int HELD = 0;
    private static final int FREE = 1;
    private static final int ROOTS = 3;

    /** What the holder and the other calls each have to themselves is at their index, or has their name. Both set the marks. */
    static final class Knot {
        final int id;
        int heldValue;
        int freeValue;
        Knot heldLink;
        Knot freeLink;
        List<Knot> heldList = new ArrayList<>();
        List<Knot> freeList = new ArrayList<>();
        final long[] numbers = new long[2];
        boolean marked;
        final boolean[] marks = new boolean[2];
        final Knot[] slots = new Knot[2];
        final List<Integer> log = new ArrayList<>();
        final Map<String, Knot> named = new TreeMap<>();

        Knot(int id) {
            this.id = id;
        }

        List<Knot> list(int side) {
            return side == HELD ? heldList : freeList;
        }

        Stream<Knot> neighbours() {
            return Stream.of(Arrays.asList(heldLink, freeLink, slots[0], slots[1]), heldList, freeList, named.values())
                    .flatMap(knots -> knots.stream().filter(Objects::nonNull));
        }
    }

    enum Verb {
        SET,
        NUMBER,
        MARK,
        LINK,
        UNLINK,
        SLOT,
        ADD,
        REMOVE,
        SHARE_LIST,
        LOG,
        PUT,
        DROP,
        ROOT
    }

    /** A knot as it is found from one field of the graph. A negative root makes a new one. */
    record Path(int root, int id) {}

    record Change(int side, Verb verb, Path subject, Path object, int number) {}

    static class Graph {
        private final Knot origin = new Knot(0);
        private Knot heldRoot = new Knot(1);
        private Knot freeRoot = new Knot(2);

        Map<Integer, Knot> from(int root) {
            Map<Integer, Knot> found = new TreeMap<>();
            var open = new ArrayDeque<>(List.of(root == HELD ? heldRoot : root == FREE ? freeRoot : origin));
            while (!open.isEmpty()) {
                Knot knot = open.remove();
                Knot twin = found.putIfAbsent(knot.id, knot);
                if (twin == null) {
                    knot.neighbours().forEach(open::add);
                } else {
                    assertThat(knot).isSameAs(twin);
                }
            }
            return found;
        }

        private Knot find(Path path) {
            return path.root < 0
                    ? new Knot(path.id)
                    : Optional.ofNullable(from(path.root).get(path.id)).orElseThrow();
        }

        void apply(List<Change> changes) {
            for (Change change : changes) {
                apply(change, find(change.subject), find(change.object));
            }
        }

        @SuppressWarnings("AssignmentExpression") // one line for each verb
        private void apply(Change change, Knot knot, Knot other) {
            int side = change.side;
            boolean held = side == HELD;
            int number = change.number;
            Knot link = change.verb == Verb.LINK ? other : null;
            String key = side + "/" + number % 2;
            Object _ = switch (change.verb) {
                case SET -> held ? (knot.heldValue = number) : (knot.freeValue = number);
                case NUMBER -> knot.numbers[side] = number;
                case MARK -> number % 3 == 2 ? (knot.marked = true) : (knot.marks[number % 3] = true);
                case LINK, UNLINK -> held ? (knot.heldLink = link) : (knot.freeLink = link);
                case SLOT -> knot.slots[side] = other;
                case ADD -> knot.list(side).add(other);
                case REMOVE -> knot.list(side).remove(other);
                case SHARE_LIST -> held ? (knot.heldList = other.heldList) : (knot.freeList = other.freeList);
                case LOG -> knot.log.add(number);
                case PUT -> knot.named.put(key, other);
                case DROP -> knot.named.remove(key);
                case ROOT -> held ? (heldRoot = other) : (freeRoot = other);
            };
        }

        /** Objects are numbered as they are met, which shows what is shared. */
        String show() {
            IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
            StringBuilder text = new StringBuilder();
            for (int root = 0; root < ROOTS; root++) {
                for (Knot knot : from(root).values()) {
                    text.append("\n%d: %d %d %d %s %s %s"
                            .formatted(
                                    root,
                                    knot.id,
                                    knot.heldValue,
                                    knot.freeValue,
                                    Arrays.deepToString(new Object[] {knot.numbers, knot.marked, knot.marks}),
                                    knot.log,
                                    knot.named.keySet()));
                    Stream.concat(Stream.of(knot, knot.heldList, knot.freeList), knot.neighbours())
                            .forEach(part -> text.append(" #" + numbers.computeIfAbsent(part, _ -> numbers.size())));
                }
            }
            return text.toString();
        }
    }

    @Shared
    static class SharedGraph extends Graph {
        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        /** Takes its changes from the feed, until that has an end for it. */
        synchronized void hold(Feed feed) throws InterruptedException {
            for (Object next = feed.take(); next != Feed.End.RELEASE; next = feed.take()) {
                if (next == Feed.End.SPOIL) {
                    spoiler = new ThreadLocal<>();
                    return;
                }
                apply(List.of((Change[]) next));
            }
        }

        synchronized String showLocked() {
            return show();
        }
    }

    @Shared
    static class Feed {
        enum End {
            RELEASE,
            SPOIL
        }

        private Object next;
        private boolean wanted;

        synchronized Object take() throws InterruptedException {
            wanted = true;
            notifyAll();
            while (wanted) {
                wait();
            }
            return next;
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized void awaitTaker() throws InterruptedException {
            while (!wanted) {
                wait();
            }
        }

        synchronized void give(Object value) throws InterruptedException {
            awaitTaker();
            next = value;
            wanted = false;
            notifyAll();
        }
    }

    /** One seed's object, and what it must hold if the holder releases and if not. */
    private static final class Case {
        final int seed;
        final Random random;
        final SharedGraph graph;
        final Feed feed;
        final List<Change> all = new ArrayList<>();

        /** Each is what stays if the holder is undone: for no call, and for each, as the last to have saved all. */
        final List<List<Change>> mayStay = new ArrayList<>();

        int numbers = ROOTS;
        LogicalThread<?> holder;

        Case(int seed, String feedsTag) {
            this.seed = seed;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            graph = Weft.get(SharedGraph.class, "" + seed);
            feed = Weft.get(Feed.class, feedsTag + seed);
        }

        /** Ends with a holder in the object. */
        Case play() throws Exception {
            for (int i = 0; i < 2; i++) {
                graph.apply(draw(i, 12));
                keepAll();
            }
            for (int holds = random.nextInt(4); holds > 0; holds--) {
                overlap();
                if (random.nextBoolean()) {
                    feed.give(Feed.End.RELEASE);
                    holder.join(EVENTUALLY);
                    keepAll();
                } else {
                    spoil();
                }
                if (random.nextBoolean()) {
                    check();
                }
            }
            overlap();
            return this;
        }

        void spoil() throws Exception {
            feed.give(Feed.End.SPOIL);
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            check();
        }

        private void keepAll() {
            mayStay.clear();
            mayStay.add(new ArrayList<>(all));
        }

        private void overlap() throws InterruptedException {
            holder = Weft.start(() -> {
                graph.hold(feed);
                return null;
            });
            feed.awaitTaker();
            for (int steps = 2 + random.nextInt(5); steps > 0; steps--) {
                if (random.nextBoolean()) {
                    feed.give(draw(HELD, 1 + random.nextInt(4)).toArray(new Change[0]));
                    feed.awaitTaker();
                } else {
                    List<Change> changes = draw(FREE, 1 + random.nextInt(4));
                    graph.apply(changes);
                    mayStay.forEach(kept -> kept.addAll(changes));
                    mayStay.add(new ArrayList<>(all));
                }
            }
        }

        private List<Change> draw(int side, int count) {
            List<Change> changes = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                Verb verb = Verb.values()[random.nextInt(Verb.values().length)];
                Path object = random.nextInt(3) == 0 ? new Path(-1, numbers++) : path();
                Change change = new Change(side, verb, path(), object, numbers++);
                changes.add(change);
                all.add(change);
            }
            return changes;
        }

        private Path path() {
            int root = random.nextInt(ROOTS);
            List<Integer> ids = new ArrayList<>(replay(all).from(root).keySet());
            return new Path(root, ids.get(random.nextInt(ids.size())));
        }

        private static Graph replay(List<Change> changes) {
            Graph plain = new Graph();
            plain.apply(changes);
            return plain;
        }

        /** With no holder there. From then on, only what was found may stay. */
        void check() throws Exception {
            String found = retrying(graph::showLocked);
            List<Change> stayed = mayStay.stream()
                    .filter(kept -> gives(kept, found))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError("seed " + seed + " left" + found));
            all.retainAll(stayed);
            keepAll();
        }

        private static boolean gives(List<Change> changes, String state) {
            try {
                return replay(changes).show().equals(state);
            } catch (NoSuchElementException e) {
                return false; // a call has used a knot that only the holder had put there
            }
        }
    }

    @Test
    void theCallsChangesStayAndAHoldIsCutOnlyAtOne() throws Exception {
        for (int batch = Integer.parseInt(BATCHES[0]); batch <= Integer.parseInt(BATCHES[1]); batch++) {
            String tag = "{" + batch + "}";
            List<Case> cases = new ArrayList<>();
            for (int first = batch * CASES; first < (batch + 1) * CASES; first += 10) {
                cases.addAll(Promises.joinAll(IntStream.range(first, first + 10)
                        .mapToObj(seed -> Weft.start(new Case(seed, tag)::play))
                        .toList()));
            }
            // Feeds with a waiter stay behind if their shard moves, as it may after a restart.
            String feeds = cases.getLast().feed.node();
            List<Case> doomed = new ArrayList<>();
            for (Case each : cases) {
                if (each.feed.node().equals(feeds)) {
                    doomed.add(each);
                } else {
                    each.spoil();
                }
            }
            Faults.kill(feeds);
            for (Case each : doomed) {
                assertThatThrownBy(() -> each.holder.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
                if (each.seed % 2 == 0) {
                    each.check();
                }
            }
            restart(feeds);
            String other = Box.apart(2).stream()
                    .map(Box::node)
                    .filter(node -> !node.equals(feeds))
                    .findFirst()
                    .orElseThrow();
            Faults.kill(other);
            for (Case each : cases) {
                each.check();
            }
            restart(other);
        }
    }

    private static void restart(String node) {
        Faults.start(node);
        Faults.awaitReady();
    }
}
