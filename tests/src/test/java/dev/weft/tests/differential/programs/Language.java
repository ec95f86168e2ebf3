package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The language's features, used in and across shared classes. */
public final class Language {
    private Language() {}

    interface Named {
        String name();

        default String greeting() {
            return "I am " + name();
        }
    }

    abstract static class Store<T extends Comparable<T>> implements Named, Iterable<T> {
        protected final List<T> items = new ArrayList<>();

        synchronized T add(T item) {
            items.add(item);
            return Collections.max(items);
        }

        @SafeVarargs
        final void addAll(T... more) {
            for (T item : more) {
                add(item);
            }
        }

        @Override
        public synchronized Iterator<T> iterator() {
            return List.copyOf(items).iterator();
        }
    }

    @Shared
    static class Words extends Store<String> implements Supplier<String> {
        @Override
        synchronized String add(String item) {
            return super.add(item.toUpperCase());
        }

        String add(int times) {
            return add("x".repeat(times));
        }

        @Override
        public String name() {
            return "words" + items.size();
        }

        @Override
        public synchronized String get() {
            return items.stream()
                    .filter(this::isShort)
                    .collect(Collectors.groupingBy(String::length, TreeMap::new, Collectors.joining("+")))
                    .toString();
        }

        private boolean isShort(String word) {
            return word.length() <= items.size();
        }
    }

    public static Object inheritanceGenericsAndOverloads(Run run) {
        Words words = run.get(Words.class);
        Store<String> store = words;
        store.addAll("a", "bb");
        Function<String, String> adder = store::add;
        return List.of(
                adder.apply("c"),
                words.add(3),
                ((Named) words).greeting(),
                Optional.<String>empty().orElseGet(words));
    }

    public static Object aSharedObjectIsIterable(Run run) {
        Words words = run.get(Words.class);
        words.add("r" + run.round());
        List<String> seen = new ArrayList<>();
        for (String word : words) {
            seen.add(word);
        }
        return seen;
    }

    /** {@code forEach} is the JDK's default method, so it runs where the list is. */
    public static Object aDefaultMethodOfTheJdkFillsTheCallersList(Run run) {
        Words words = run.get(Words.class);
        words.add("r" + run.round());
        List<String> seen = new ArrayList<>();
        words.forEach(seen::add);
        return seen;
    }

    sealed interface Event {
        record Moved(int by, Tally in) implements Event {}

        record Renamed(String to) implements Event {}
    }

    @Shared
    static class Tally {
        private int total;
        private final int[] counts = new int[3];
        private final List<Line> lines = new ArrayList<>();

        class Line {
            int amount;

            void grow() {
                amount++;
                total++;
            }
        }

        static class Auditor {
            static void bump(Tally tally) {
                tally.counts[0]++;
                tally.total += 100;
            }
        }

        synchronized String apply(Event event) {
            lines.add(new Line());
            lines.forEach(Line::grow);
            Auditor.bump(this);
            new Runnable() {
                @Override
                public void run() {
                    counts[1]++;
                }
            }.run();
            return switch (event) {
                case Event.Moved(int by, Tally in) when in == this -> "own " + (counts[2] += by);
                case Event.Moved moved -> "other " + moved.in().total;
                case Event.Renamed(String to) -> to;
            };
        }

        @Override
        public synchronized String toString() {
            return total
                    + Arrays.toString(counts)
                    + lines.stream().map(line -> line.amount).toList();
        }
    }

    public static Object nestedClassesRecordsAndPatterns(Run run) {
        Tally one = run.get(Tally.class, 0);
        Tally other = run.get(Tally.class, 1);
        return List.of(
                one.apply(new Event.Moved(2, one)),
                other.apply(new Event.Moved(2, one)),
                one.apply(new Event.Renamed("n")),
                one + " " + other);
    }

    @Shared
    static class Registry {
        private final List<Member> members = new ArrayList<>();

        synchronized int join(Member member) {
            members.add(member);
            return members.size() * member.weight();
        }

        synchronized List<Integer> numbers() {
            return members.stream().map(member -> member.number).toList();
        }
    }

    @Shared
    static class Member {
        private int weight = 10;
        private final int number = Weft.get(Registry.class, "all").join(this);

        synchronized int weight() {
            return weight++;
        }
    }

    public static Object aConstructorIsCalledBackAndRunsOnce(Run run) throws Exception {
        Run.together(8, () -> run.fresh(Member.class, 0).weight());
        return Weft.get(Registry.class, "all").numbers() + " "
                + run.fresh(Member.class, 0).weight();
    }

    @Shared
    static class Fragile {
        Fragile() {
            if (Weft.get(Box.class, "fragile").add(1) % 2 == 1) {
                throw new IllegalStateException("not yet");
            }
        }

        int answer() {
            return 42;
        }
    }

    public static Object aConstructorThatThrowsMakesNothing(Run run) {
        return Run.thrownBy(() -> run.fresh(Fragile.class, 0).answer())
                + Weft.keys(Fragile.class).size()
                + run.fresh(Fragile.class, 0).answer();
    }

    static class Shortfall extends Exception {
        final long missing;
        final Box where;

        Shortfall(long missing, Box where, Throwable cause) {
            super("short by " + missing, cause);
            this.missing = missing;
            this.where = where;
        }
    }

    public static Object exceptionsKeepTheirParts(Run run) throws Exception {
        Box box = run.box(0);
        try {
            return Box.through(List.of(run.box(1), box), () -> {
                try (AutoCloseable _ = () -> List.of().getFirst()) {
                    throw new Shortfall(5, box, new java.nio.file.NoSuchFileException("f", "g", "why"));
                }
            });
        } catch (Shortfall e) {
            return List.of(e, e.missing, e.where == box, e.getCause(), List.of(e.getSuppressed()));
        }
    }

    public static Object theJvmsOwnExceptionsKeepTheirMessages(Run run) {
        List<Box.Code<?>> failures = List.of(
                () -> new int[0][run.round()],
                () -> 1 / (run.round() - run.round()),
                () -> new HashMap<String, String>().get("").length(),
                () -> LocalDate.parse("never"),
                () -> String.format("%d", "x"),
                () -> java.util.regex.Pattern.compile("("),
                () -> new java.net.URI("a b"),
                () -> TimeUnit.valueOf("x"));
        List<String> messages = new ArrayList<>();
        for (Box.Code<?> failure : failures) {
            try {
                run.box(0).call(failure);
            } catch (Exception e) {
                messages.add(e.toString());
            }
        }
        return messages;
    }

    public static Object identityAgreesEverywhere(Run run) throws Exception {
        Box box = run.box(0);
        Object back = run.box(1).call(() -> run.box(0));
        int hash = box.hashCode();
        return List.of(
                back == box,
                back.equals(box),
                back.getClass() == Box.class,
                box.call(() -> box.hashCode() == hash && System.identityHashCode(box) == hash),
                new HashSet<>(List.of(box, back, run.box(1))).size(),
                List.of(run.box(1), box).indexOf(back),
                box.toString().equals(run.box(2).call(back::toString)));
    }
}
