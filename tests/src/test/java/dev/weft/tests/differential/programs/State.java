package dev.weft.tests.differential.programs;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Promises;
import java.io.File;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a shared object may hold. */
public final class State {
    private State() {}

    enum Colour {
        RED,
        GREEN,
        BLUE {
            @Override
            public String toString() {
                return "blue";
            }
        }
    }

    static final class Link {
        Link next;
        Link previous;
        int value;
    }

    @Shared
    static class Ring {
        private Link head;

        synchronized long grow(int count) {
            if (head == null) {
                head = new Link();
                head.next = head.previous = head;
            }
            for (int i = 0; i < count; i++) {
                Link link = new Link();
                link.value = head.previous.value + 1;
                link.previous = head.previous;
                link.next = head;
                head.previous = head.previous.next = link;
            }
            long sum = 0;
            for (Link link = head.next; link != head; link = link.next) {
                sum += link.next.previous.value;
            }
            return sum;
        }
    }

    public static Object aLongRingOfLinks(Run run) {
        return run.get(Ring.class).grow(50_000);
    }

    @Shared
    static class Shelf {
        private final List<String> names = new ArrayList<>();
        private final List<String> sameNames = names;
        private final List<String> readOnly = Collections.unmodifiableList(names);
        private List<Integer> frozen = List.of();
        private final Map<Colour, Integer> byColour = new EnumMap<>(Colour.class);
        private final Map<Colour, Integer> hashedColours = new HashMap<>();
        private final Map<Box, Integer> byBox = new HashMap<>();
        private final TreeSet<String> byLength =
                new TreeSet<>(Comparator.comparing(String::length).reversed().thenComparing(Comparator.naturalOrder()));
        private final PriorityQueue<Integer> byLastDigit = new PriorityQueue<>((a, b) -> a % 10 - b % 10);
        private final Map<String, Integer> recent = new LinkedHashMap<>(4, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
                return size() > 2;
            }
        };
        private final Set<String> seen = ConcurrentHashMap.newKeySet();
        private final Random random = new Random(1);
        private final StringBuilder text = new StringBuilder();
        private final int[][] grid = new int[2][2];
        private BigDecimal price = new BigDecimal("1.10");
        private LocalDate day = LocalDate.of(2020, 2, 28);
        private Optional<Colour> last = Optional.empty();

        synchronized void put(String name, Colour colour, Box box) {
            sameNames.add(name);
            frozen = Stream.concat(frozen.stream(), Stream.of(random.nextInt(100)))
                    .toList();
            byColour.merge(colour, 1, Integer::sum);
            hashedColours.merge(colour, 1, Integer::sum);
            byBox.merge(box, 1, Integer::sum);
            byLength.add(name);
            byLastDigit.add(random.nextInt(100));
            recent.put(name, names.size());
            seen.add(name);
            text.append(name.charAt(0));
            grid[names.size() % 2][1]++;
            price = price.multiply(BigDecimal.TWO);
            day = day.plusDays(1);
            last = Optional.of(colour);
        }

        /** A read that changes the order. */
        synchronized Integer touch(String name) {
            return recent.get(name);
        }

        synchronized String show(Box box) {
            return Arrays.asList(
                            readOnly,
                            names == sameNames,
                            Run.thrownBy(readOnly::clear),
                            Run.thrownBy(frozen::clear),
                            frozen,
                            byColour,
                            new TreeMap<>(hashedColours),
                            byBox.get(box),
                            byLength,
                            byLastDigit,
                            recent,
                            seen,
                            text,
                            Arrays.deepToString(grid),
                            price,
                            day,
                            last)
                    .toString();
        }
    }

    public static Object collectionsAndValues(Run run) {
        Shelf shelf = run.get(Shelf.class);
        Box box = run.get(Box.class, 1);
        String before = shelf.show(box);
        shelf.put("a".repeat(run.round() + 1), Colour.values()[run.round()], box);
        shelf.put("b" + run.round(), Colour.BLUE, run.get(Box.class, 2));
        shelf.touch("a".repeat(run.round() + 1));
        return before + shelf.show(box);
    }

    @Shared
    static class Rules {
        private int bonus;
        private final List<IntUnaryOperator> steps = new ArrayList<>();
        private final List<Consumer<Integer>> listeners = new ArrayList<>();
        private final IntSupplier nextBonus = () -> ++bonus;
        private Map<String, List<LogicalThread<?>>> workers = Map.of();

        synchronized int apply(IntUnaryOperator step, Consumer<Integer> listener) {
            steps.add(step);
            listeners.add(listener);
            int result = steps.stream()
                    .reduce(IntUnaryOperator::andThen)
                    .orElseThrow()
                    .applyAsInt(nextBonus.getAsInt());
            listeners.forEach(each -> each.accept(result));
            return result;
        }

        synchronized void enlist() {
            workers = Map.of("all", List.of(Weft.currentThread()));
        }

        synchronized void cancelAll() {
            workers.get("all").forEach(LogicalThread::interrupt);
        }
    }

    public static Object lambdasAreArgumentsAndState(Run run) {
        Box heard = run.get(Box.class, 1);
        int factor = run.round() + 2;
        return run.get(Rules.class).apply(x -> x * factor, heard::add) + " " + heard.count();
    }

    public static Object threadHandlesInsideValues(Run run) throws Exception {
        Rules rules = run.get(Rules.class);
        var worker = Weft.start(() -> {
            rules.enlist();
            return Run.thrownBy(() -> run.box(1).awaitCount(run.box(1).add(1) + 1));
        });
        run.box(1).awaitCount(1);
        rules.cancelAll();
        return worker.join();
    }

    /** Equal, hashed and ordered by its name, as an IDE would generate it. */
    @Shared
    static class Town implements Comparable<Town> {
        private String name;
        private final Set<Town> roads = new HashSet<>();
        private final TreeMap<Town, Integer> distances = new TreeMap<>();

        synchronized void found(String newName) {
            name = newName;
        }

        synchronized void connect(Town other, int distance) {
            roads.add(other);
            distances.merge(other, distance, Integer::sum);
        }

        synchronized String describe() {
            return name + roads.stream().map(town -> town.name).toList() + distances.values();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Town town && Objects.equals(name, town.name);
        }

        @Override
        public int hashCode() {
            return Objects.hashCode(name);
        }

        @Override
        public int compareTo(Town other) {
            return name.compareTo(other.name);
        }
    }

    private static List<Town> towns(Run run) {
        List<Town> towns =
                IntStream.range(0, 4).mapToObj(i -> run.get(Town.class, i)).toList();
        for (int i = 0; i < towns.size(); i++) {
            towns.get(i).found("t" + i);
        }
        return towns;
    }

    public static Object keysAreSharedObjectsWithTheirOwnEquality(Run run) {
        List<Town> towns = towns(run);
        towns.subList(1, 4).forEach(town -> towns.getFirst().connect(town, 5));
        return towns.getFirst().describe();
    }

    public static Object suchKeysFormCycles(Run run) throws Exception {
        List<Town> towns = towns(run);
        towns.forEach(from -> towns.forEach(to -> from.connect(to, 1)));
        return Promises.joinAll(
                towns.stream().map(town -> Weft.start(town::describe)).toList());
    }

    @Shared
    static class Ranking {
        private final Map<String, Integer> scores = new HashMap<>();
        private final TreeSet<String> ranked = new TreeSet<>(
                Comparator.comparing((String name) -> scores.get(name)).thenComparing(name -> name));

        synchronized String score(String name, int points) {
            if (scores.containsKey(name)) {
                ranked.remove(name);
            }
            scores.merge(name, points, Integer::sum);
            ranked.add(name);
            return ranked.toString();
        }
    }

    public static Object aComparatorReadsTheObjectsOtherFields(Run run) {
        Ranking ranking = run.get(Ranking.class);
        return ranking.score("a", 3) + ranking.score("b", 1 + 2 * run.round()) + ranking.score("c", 2);
    }

    static final class Job {
        static final Job POISON = new Job("poison");
        final String name;

        Job(String name) {
            this.name = name;
        }
    }

    static final class Markers {
        static final Object ABSENT = new Object();
        static final Job IDLE = new Job("idle");
    }

    @Shared
    static class Slots {
        private final Deque<Object> items = new ArrayDeque<>();

        synchronized void put(Object item) {
            items.add(item);
        }

        synchronized Object take() {
            return items.remove();
        }
    }

    public static Object aPoisonPillStaysItself(Run run) {
        Slots slots = run.get(Slots.class);
        slots.put(Job.POISON);
        return slots.take() == Job.POISON;
    }

    public static Object soDoConstantsOfAThirdClass(Run run) {
        Slots slots = run.get(Slots.class);
        slots.put(Markers.ABSENT);
        slots.put(Markers.IDLE);
        return List.of(slots.take() == Markers.ABSENT, slots.take() == Markers.IDLE);
    }

    record Order(String item, List<Integer> sizes) {
        static final Order LAST = new Order("none", List.of(0));
    }

    private static final Order RUSH = new Order("rush", List.of());

    @Shared
    static class Desk {
        private Order order = Order.LAST;
        private final AtomicReference<Optional<String>> clerk = new AtomicReference<>(Optional.empty());

        synchronized List<Boolean> isIdle() {
            return List.of(order == Order.LAST, clerk.compareAndSet(Optional.empty(), Optional.empty()));
        }
    }

    public static Object soDoRecordsAndTheJdksConstants(Run run) {
        Slots slots = run.get(Slots.class);
        List.of(Order.LAST, RUSH, new Order("rush", List.of())).forEach(slots::put);
        return List.of(
                slots.take() == Order.LAST,
                slots.take() == RUSH,
                slots.take() == RUSH,
                run.get(Desk.class).isIdle());
    }

    @SuppressWarnings("FieldCanBeFinal")
    static final class Parcel {
        static final Parcel LAST = new Parcel(-1);
        private int number;

        Parcel(int number) {
            this.number = number;
        }
    }

    public static Object soDoesAPillThatOnlyItsConstructorSets(Run run) {
        Slots slots = run.get(Slots.class);
        List.of(Parcel.LAST, new Parcel(-1)).forEach(slots::put);
        return List.of(slots.take() == Parcel.LAST, ((Parcel) slots.take()).number);
    }

    private static final File LAST_FILE = new File("");
    private static final String LAST_LINE = new String("end".toCharArray());
    private static final byte[] LAST_CHUNK = {};
    private static final List<String> LAST_ROW = List.of("end");

    /** Each round takes what the one before has put. */
    public static Object soDoPillsOfTheJdksClasses(Run run) {
        Slots slots = run.get(Slots.class);
        for (int i = run.round() == 0 ? 0 : 1; i < 2; i++) {
            List.of(LAST_FILE, LAST_LINE, LAST_CHUNK, LAST_ROW, "end", new File(""))
                    .forEach(slots::put);
        }
        return List.of(
                slots.take() == LAST_FILE,
                slots.take() == LAST_LINE,
                slots.take() == LAST_CHUNK,
                LAST_ROW == slots.take(),
                slots.take() == LAST_LINE,
                slots.take() == LAST_FILE);
    }

    public static Object functionsOfTwoArgumentsAreCombined(Run run) throws Exception {
        BinaryOperator<Integer> sum = Integer::sum;
        BiPredicate<Integer, Integer> less = (a, b) -> a < b;
        var twice = sum.andThen(total -> 2 * total);
        var either = less.negate().and(less).or(less);
        return run.box(0).call(() -> twice.apply(1, 2) + " " + either.test(1, 2));
    }

    @Shared
    static class Machine {
        private static final String IDLE = "idle";
        private String phase = IDLE;
        private final Set<Job> jobs = new HashSet<>();
        private Job newest;

        synchronized boolean isIdle() {
            return phase == IDLE;
        }

        synchronized boolean addAndFindPrevious() {
            boolean found = newest == null || jobs.contains(newest);
            jobs.add(newest = new Job("j"));
            return found;
        }
    }

    public static Object aStringConstantStaysItself(Run run) {
        return List.of(run.get(Machine.class).isIdle(), run.get(Machine.class).isIdle());
    }

    public static Object keysWithoutEqualsAreStillFound(Run run) {
        Machine machine = run.get(Machine.class);
        return List.of(machine.addAndFindPrevious(), machine.addAndFindPrevious());
    }

    static final class Tag {
        String text;

        Tag(String text) {
            this.text = text;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Tag tag && text.equals(tag.text);
        }

        @Override
        public int hashCode() {
            return text.hashCode();
        }
    }

    @Shared
    static class Tags {
        private final Set<Tag> tags = new HashSet<>();

        private final Set<Tag> sorted = new TreeSet<>(Comparator.comparing(tag -> tag.text));

        synchronized int sortAndBlur(String text) {
            sorted.add(new Tag(text));
            sorted.forEach(tag -> tag.text = "same");
            return sorted.size();
        }

        synchronized int addAndBlur(String text) {
            tags.add(new Tag(text));
            tags.forEach(tag -> tag.text = "same");
            return tags.size();
        }
    }

    /** A bug in the program, but one that must not make the object unusable for good. */
    @Differs({"Tags.tags", "equal now", "then 1"})
    public static Object hashedKeysThatBecameEqual(Run run) {
        Tags tags = run.get(Tags.class);
        try {
            return List.of(tags.addAndBlur("a"), tags.addAndBlur("b"));
        } catch (RefusedError e) {
            return e.getMessage() + " then " + tags.tags.size();
        }
    }

    public static Object sortedKeysThatBecameEqual(Run run) {
        Tags tags = run.get(Tags.class);
        return List.of(tags.sortAndBlur("a"), tags.sortAndBlur("b"), tags.sortAndBlur("z"));
    }

    static final class Code {
        final int region;
        final transient String name;
        private transient int hash;

        Code(int region, String name) {
            this.region = region;
            this.name = name;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Code code && region == code.region && Objects.equals(name, code.name);
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = Objects.hash(region, name);
            }
            return hash;
        }
    }

    record Lane(Code from) {}

    @Shared
    static class Codes {
        private final Map<Object, Integer> counts = new HashMap<>();
        private final Set<Code> sorted = new TreeSet<>(Comparator.comparing(code -> code.name));

        synchronized String count(int keys, boolean named, boolean nested) {
            for (int i = 0; i < keys; i++) {
                Code code = new Code(named ? 0 : i, named ? "n" + i : null);
                counts.merge(nested ? new Lane(code) : code, 1, Integer::sum);
            }
            return "counted " + counts.values();
        }

        synchronized void sort() {
            sorted.add(new Code(0, "a"));
            sorted.add(new Code(0, "b"));
        }
    }

    /** Each refusal leaves a state that opens in the next round. */
    @Differs({
        "[Codes.counts transient, Codes.counts transient, Codes.counts transient, Codes.sorted transient] counted []"
    })
    public static Object keysThatDependOnTransientFields(Run run) throws Exception {
        Codes codes = run.get(Codes.class);
        List<String> refusals = new ArrayList<>();
        for (Run.Action action : List.<Run.Action>of(
                () -> codes.count(2, true, false),
                () -> codes.count(1, true, false),
                () -> codes.count(2, true, true),
                codes::sort)) {
            try {
                action.run();
            } catch (RefusedError e) {
                refusals.add(e.getMessage().replaceAll("cannot save .*\\$(Codes.\\w+):.*(transient).*", "$1 $2"));
            }
        }
        return refusals + " " + codes.count(0, false, false);
    }

    public static Object keysThatCacheTheirHash(Run run) {
        return run.get(Codes.class).count(3, false, true);
    }

    @Shared
    static class Claimed {
        private static final VarHandle HOLDER;
        private static final VarHandle SEATS = MethodHandles.arrayElementVarHandle(Box[].class);

        static {
            try {
                HOLDER = MethodHandles.lookup().findVarHandle(Claimed.class, "holder", Box.class);
            } catch (ReflectiveOperationException e) {
                throw new ExceptionInInitializerError(e);
            }
        }

        volatile Box holder;
        private final Box[] seats = new Box[2];

        List<Boolean> pass(Box from, Box to) {
            return List.of(
                    HOLDER.compareAndSet(this, from, to),
                    (Box) SEATS.compareAndExchange(seats, 1, from, to) == from,
                    seats[1] == to);
        }
    }

    public static Object varHandlesCompareSharedObjects(Run run) {
        Claimed claimed = run.get(Claimed.class);
        return List.of(claimed.pass(null, run.box(1)), claimed.pass(run.box(2), null), claimed.pass(run.box(1), null));
    }

    public static Object aSharedObjectIsNeverOnlyWeaklyReachable(Run run) {
        run.box(1).add(1);
        WeakReference<Box> reference = new WeakReference<>(run.box(1));
        Map<Box, String> notes = new WeakHashMap<>();
        notes.computeIfAbsent(run.box(1), _ -> "kept");
        WeakReference<Object> plain = new WeakReference<>(new Object());
        System.gc();
        return List.of(
                plain.get() == null,
                reference.get() == run.box(1),
                reference.refersTo(run.box(1)),
                reference.refersTo(run.box(2)),
                "" + notes.get(run.box(1)));
    }

    @SuppressWarnings("serial")
    static final class Visits extends IdentityHashMap<Box, Integer> {
        int calls;

        @Override
        public Integer put(Box box, Integer count) {
            calls++;
            return super.put(box, count);
        }
    }

    @Shared
    static class Gatehouse {
        private final Visits visits = new Visits();

        synchronized String visit(Box box) {
            visits.put(box, visits.getOrDefault(box, 0) + 1);
            return visits.size() + " " + visits.get(box) + " " + visits.calls;
        }
    }

    public static Object aSubclassOfIdentityHashMap(Run run) {
        Gatehouse gatehouse = run.get(Gatehouse.class);
        return gatehouse.visit(run.get(Box.class, 1)) + gatehouse.visit(run.get(Box.class, 1));
    }
}
