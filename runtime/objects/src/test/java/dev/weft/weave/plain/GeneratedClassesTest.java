package dev.weft.weave.plain;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generates classes that pass a part of their state through random steps, and then change what they have or put it in a
 * static. Running each one unwoven shows whether that has touched the state.
 */
class GeneratedClassesTest {
    private static final int CLASSES = Integer.getInteger("weft.plain.classes", 400);
    private static final long SEED = Long.getLong("weft.plain.seed", 1);

    private static final String BOX = "Box";
    private static final String LIST = "List<Box>";

    /** Each is the type that it takes, the type that it gives, and the expression, in which {@code $} is the input. */
    private static final List<List<String>> STEPS = table("""
            Box | Box | new Box()
            Box | Box | $.copy()
            Box | Box | $.self()
            Box | Box | $.next == null ? $ : $.next
            Box | Box | Objects.requireNonNullElseGet(null, () -> $)
            Box | Box | caught($)
            Box | Box | last($, 3)
            Box | Box | new AtomicReference<>($).get()
            Box | Box | Map.entry(1, $).getValue()
            Box | Box | switch ((Object) new Pair($, 1L)) { case Pair(Box b, long n) -> b; default -> null; }
            Box | Object | $
            Box | List<Box> | new ArrayList<>(List.of($))
            Box | List<Box> | $.kids
            Box | List<Box> | filled(new LinkedList<>(), $)
            Box | Box[] | new Box[] {$}
            Box | Optional<Box> | Optional.of($)
            Box | Supplier<Box> | () -> $
            Box | Supplier<Box> | $::self
            Box | Supplier<Box> | new Supplier<Box>() { public Box get() { return $; } }
            Box | Pair | new Pair($, 2L)
            Box | Stream<Box> | Stream.iterate($, b -> b).limit(2)
            Box | Map<String, Box> | new TreeMap<>(Map.of("a", $))
            Box | Iterable<Box> | () -> List.of($).iterator()
            Object | Box | (Box) $
            Pair | Box | $.box()
            Pair | Pair | new Pair($.box().copy(), $.n())
            Supplier<Box> | Box | $.get()
            Supplier<Box> | Stream<Box> | Stream.generate($).limit(1)
            Optional<Box> | Box | $.orElseThrow()
            Optional<Box> | Optional<Box> | $.flatMap(b -> Optional.of(b.self()))
            Optional<Box> | Optional<Box> | $.map(Box::copy)
            Optional<Box> | Stream<Box> | $.stream()
            List<Box> | Box | $.getFirst()
            List<Box> | Box | Collections.max($, Comparator.comparingInt(b -> b.n))
            List<Box> | Box | new PriorityQueue<>($).poll()
            List<Box> | List<Box> | new ArrayList<>($)
            List<Box> | List<Box> | $.subList(0, 1)
            List<Box> | List<Box> | $.reversed()
            List<Box> | List<Box> | Collections.synchronizedList($)
            List<Box> | List<Box> | Stream.of(new Box()).collect(Collectors.collectingAndThen(Collectors.toList(), l -> $))
            List<Box> | List<Box> | Map.of("k", $).get("k")
            List<Box> | Box[] | $.toArray(new Box[0])
            List<Box> | Box[] | $.toArray(Box[]::new)
            List<Box> | Stream<Box> | $.stream()
            List<Box> | Stream<Box> | Stream.of($).flatMap(List::stream)
            List<Box> | Iterator<Box> | $.listIterator()
            List<Box> | Iterable<Box> | $
            List<Box> | Iterable<Box> | new Chain($)
            Iterable<Box> | Iterator<Box> | $.iterator()
            Iterable<Box> | List<Box> | drained($)
            Iterator<Box> | Box | $.next()
            Box[] | Box | $[0]
            Box[] | Box[] | $.clone()
            Box[] | Box[] | Arrays.copyOf($, 1)
            Box[] | Box[] | copied($)
            Box[] | List<Box> | Arrays.asList($)
            Box[] | Stream<Box> | Arrays.stream($)
            Stream<Box> | Stream<Box> | $.map(Function.<Box>identity().andThen(Box::self))
            Stream<Box> | Stream<Box> | $.map(Box::copy)
            Stream<Box> | Stream<Box> | $.map(b -> b.kids).flatMap(kids -> kids.stream().map(Box::self))
            Stream<Box> | Stream<Box> | $.map(b -> { b.n++; return new Box(); })
            Stream<Box> | Stream<Box> | $.gather(Gatherers.windowFixed(1)).map(List::getFirst)
            Stream<Box> | Stream<Box> | $.gather(Gatherers.fold(() -> new Box(), (a, b) -> b))
            Stream<Box> | Stream<Box> | Stream.concat(Stream.empty(), $.sorted())
            Stream<Box> | Optional<Box> | $.reduce((a, b) -> a)
            Stream<Box> | Optional<Box> | $.collect(Collectors.minBy(Comparator.naturalOrder()))
            Stream<Box> | List<Box> | $.collect(Collectors.toList())
            Stream<Box> | List<Box> | $.collect(Collectors.groupingBy(b -> 1)).get(1)
            Stream<Box> | List<Box> | $.collect(ArrayList<Box>::new, List::add, List::addAll)
            Stream<Box> | Map<String, Box> | $.collect(Collectors.toMap(b -> "a", b -> b, (a, b) -> a))
            Stream<Box> | Iterator<Box> | $.iterator()
            Map<String, Box> | Box | $.get("a")
            Map<String, Box> | Box | $.entrySet().iterator().next().getValue()
            Map<String, Box> | Box | new TreeMap<>($).firstEntry().getValue()
            Map<String, Box> | Map<String, Box> | new HashMap<>($)
            Map<String, Box> | Iterator<Box> | $.values().iterator()
            Map<String, Box> | Stream<Box> | $.entrySet().stream().map(Map.Entry::getValue)""");

    private static final List<List<String>> CHANGES = table("""
            Box | $.n++
            Box | $.bump()
            Box | $.kids.clear()
            Box | $.next = new Box()
            Pair | $.box().bump()
            Optional<Box> | $.ifPresent(Box::bump)
            Supplier<Box> | $.get().n--
            List<Box> | $.set(0, new Box())
            List<Box> | $.replaceAll(b -> new Box())
            List<Box> | Collections.fill($, new Box())
            List<Box> | $.forEach(b -> b.n += 2)
            Box[] | $[0] = new Box()
            Box[] | Arrays.setAll($, i -> new Box())
            Stream<Box> | $.forEach(Box::bump)
            Iterable<Box> | $.forEach(Box::bump)
            Iterator<Box> | $.next(); $.remove()
            Map<String, Box> | $.entrySet().forEach(e -> e.setValue(new Box()))
            Map<String, Box> | $.keySet().clear()
            Map<String, Box> | $.forEach((k, b) -> b.bump())
            Object | ((Box) $).bump()""");

    private static final List<List<String>> STARTS = table("""
            Box | box
            List<Box> | list
            Box[] | array
            Map<String, Box> | map""");

    private static final String COMMON = """
            import dev.weft.*;
            import java.util.*;
            import java.util.concurrent.atomic.*;
            import java.util.function.*;
            import java.util.stream.*;

            public class Generated {
                public static class Box implements Comparable<Box> {
                    int n;
                    Box next;
                    List<Box> kids = new ArrayList<>();
                    Box self() { return this; }
                    Box copy() { Box copy = new Box(); copy.n = n; copy.kids.add(new Box()); return copy; }
                    void bump() { n++; }
                    public int compareTo(Box other) { return n - other.n; }
                    public String toString() { return n + " " + next + kids; }
                }
                record Pair(Box box, long n) {}
                record Chain(List<Box> all) implements Iterable<Box> { public Iterator<Box> iterator() { return all.iterator(); } }
                static class Carrier extends RuntimeException { Box box; }
                public static class Leaks { public static Object leak; }
                static Box full() { Box box = new Box().copy(); box.n = 5; box.kids.getFirst().n = 6; return box; }
                static Box last(Box box, int depth) { return depth == 0 ? box : last(box, depth - 1); }
                static void fail(Box box) { Carrier carrier = new Carrier(); carrier.box = box; throw carrier; }
                static Box caught(Box box) { try { fail(box); return null; } catch (Carrier e) { return e.box; } }
                static <T> List<T> filled(List<T> list, T value) { list.listIterator().add(value); return list; }
                static List<Box> drained(Iterable<Box> all) { List<Box> list = new ArrayList<>(); all.forEach(list::add); return list; }
                static Box[] copied(Box[] from) { Box[] to = new Box[1]; System.arraycopy(from, 0, to, 0, 1); return to; }
            """;

    private enum Shape {
        /** The whole method holds the monitor. */
        LOCKED,
        /** It never does. */
        UNLOCKED,
        /** It does for the first steps. */
        PARTLY_LOCKED,
        /** It makes an object, stores that under the monitor, and goes on with it. */
        ATTACHING,
        /** It puts what it has into a static under the monitor. The test changes that afterwards. */
        LEAKING
    }

    @TempDir
    Path dir;

    private static List<List<String>> table(String text) {
        return text.lines().map(line -> List.of(line.split(" \\| "))).toList();
    }

    private static List<String> pick(Random random, List<List<String>> rows, String type) {
        List<List<String>> fitting =
                rows.stream().filter(row -> row.getFirst().equals(type)).toList();
        return fitting.get(random.nextInt(fitting.size()));
    }

    private static String generate(Random random, String name, Shape shape) {
        List<String> start =
                shape == Shape.ATTACHING ? List.of(BOX, "full()") : STARTS.get(random.nextInt(STARTS.size()));
        String type = start.getFirst();
        List<String> declarations = new ArrayList<>(List.of(type + " v0;"));
        List<String> statements = new ArrayList<>(List.of("v0 = " + start.getLast() + ";"));
        int steps = random.nextInt(6);
        for (int i = 1; i <= steps; i++) {
            List<String> step = pick(random, STEPS, type);
            type = step.get(1);
            declarations.add(type + " v" + i + ";");
            statements.add("v" + i + " = " + step.get(2).replace("$", "v" + (i - 1)) + ";");
        }
        String change = pick(random, CHANGES, type).get(1) + ";";
        int cut = 1 + random.nextInt(statements.size());
        if (shape == Shape.PARTLY_LOCKED) {
            statements.add(cut, "}");
            statements.addFirst("synchronized (this) {");
        } else if (shape == Shape.ATTACHING) {
            statements.add(cut, "synchronized (this) { box = v0; }");
        }
        boolean leaks = shape == Shape.LEAKING;
        statements.add(leaks ? "Leaks.leak = v" + steps + ";" : change.replace("$", "v" + steps));
        return """
                @Shared public static class %1$s {
                    private Box box = full();
                    private final %2$s list = new ArrayList<>(List.of(full(), full()));
                    private final Box[] array = {full()};
                    private final Map<String, Box> map = new HashMap<>(Map.of("a", full()));
                    public %3$s void run() { %4$s %5$s }
                    public String toString() { return "" + box + list + Arrays.toString(array) + map; }
                }
                public static class After%1$s {
                    @SuppressWarnings("unchecked") public static void run() { %6$s }
                }
                """.formatted(
                        name,
                        LIST,
                        leaks || shape == Shape.LOCKED ? "synchronized" : "",
                        String.join(" ", declarations),
                        String.join(" ", statements),
                        leaks ? type + " v = (" + type + ") Leaks.leak; " + change.replace("$", "v") : "");
    }

    @Test
    void noClassThatTouchesItsStateUnseenIsPlainAndEveryLockedOneIs() throws Exception {
        Random random = new Random(SEED);
        List<String> sources = new ArrayList<>();
        for (int i = 0; i < CLASSES; i++) {
            sources.add(generate(random, "C" + i, shapeOf(i)));
        }
        Path classes = Sources.compile(dir, "Generated", COMMON + String.join("", sources) + "}");

        int harmful = 0;
        int harmlessAndPlain = 0;
        try (var unwoven = new URLClassLoader(
                new URL[] {classes.toUri().toURL()}, getClass().getClassLoader())) {
            for (Verdict verdict : Sources.load(classes).verdicts()) {
                int number = Integer.parseInt(verdict.name().replace("Generated$C", ""));
                if (shapeOf(number) == Shape.LOCKED) {
                    assertThat(verdict.reasons()).as(sources.get(number)).isEmpty();
                } else if (changesState(unwoven, number)) {
                    harmful++;
                    assertThat(verdict.isPlain()).as(sources.get(number)).isFalse();
                } else if (verdict.isPlain()) {
                    harmlessAndPlain++;
                }
            }
        }
        assertThat(harmful).isGreaterThan(CLASSES / 3);
        assertThat(harmlessAndPlain).isGreaterThan(CLASSES / 20);
    }

    private static Shape shapeOf(int number) {
        return Shape.values()[number % Shape.values().length];
    }

    /** A new object of such a class prints the same as one whose box has been replaced by a new one. */
    private static boolean changesState(ClassLoader loader, int number) throws ReflectiveOperationException {
        Class<?> type = loader.loadClass("Generated$C" + number);
        Object object = type.getConstructor().newInstance();
        String before = object.toString();
        try {
            type.getMethod("run").invoke(object);
            loader.loadClass("Generated$AfterC" + number).getMethod("run").invoke(null);
        } catch (InvocationTargetException _) {
            // Some steps find nothing, or a view that cannot be changed. What was done until then counts.
        }
        return !object.toString().equals(before);
    }
}
