package dev.weft.tests.differential.programs;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.common.net.MediaType;
import com.google.common.primitives.ImmutableIntArray;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import io.vavr.collection.Vector;
import java.io.File;
import java.net.InetSocketAddress;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.collections.api.factory.Lists;
import org.eclipse.collections.api.factory.Maps;
import org.eclipse.collections.api.map.ImmutableMapIterable;

/** What statics may hold, and what their initialisers may do. */
public final class StaticValues {
    private StaticValues() {}

    record Zone(String name, ImmutableList<Integer> codes) {}

    @Shared
    static class Tariff {
        static final ImmutableMap<String, Integer> RATES = ImmutableMap.of("a", 1, "b", 2);
        static final Map<String, List<Integer>> NESTED = Map.of("a", ImmutableList.of(1, 2));
        static final Set<String> PORTS = ImmutableSet.of("Hull", "Kiel", "Oslo");
        static final Set<DayOfWeek> WEEKEND = Sets.immutableEnumSet(DayOfWeek.SATURDAY, DayOfWeek.SUNDAY);
        static final ImmutableBiMap<String, Integer> CODES = ImmutableBiMap.of("a", 1, "b", 2);
        static final ImmutableSortedMap<Integer, String> BANDS = ImmutableSortedMap.of(1, "low", 9, "high");
        static final ImmutableListMultimap<String, Integer> LANES = ImmutableListMultimap.of("a", 1, "a", 2);
        static final ImmutableMultiset<String> COUNTS = ImmutableMultiset.of("a", "a", "b");
        static final ImmutableTable<String, String, Integer> KM = ImmutableTable.<String, String, Integer>builder()
                .put("a", "b", 5)
                .put("b", "a", 6)
                .build();
        static final ImmutableRangeMap<Integer, String> WEIGHTS = ImmutableRangeMap.of(Range.closed(1, 5), "light");
        static final ImmutableIntArray STEPS = ImmutableIntArray.of(1, 2);
        static final Splitter WORDS = Splitter.on(' ').trimResults();
        static final Joiner COMMAS = Joiner.on(',');
        static final Optional<Zone> HOME = Optional.of(new Zone("north", ImmutableList.of(1, 2)));
        static final io.vavr.collection.Map<String, Integer> FEES = io.vavr.collection.HashMap.of("a", 1, "b", 2);
        static final Vector<Integer> DAYS = Vector.range(0, 40);
        static final ImmutableMapIterable<Integer, Integer> SQUARES =
                Maps.immutable.ofAll(Map.of(1, 1, 2, 4, 3, 9, 4, 16, 5, 25));
        static final Iterable<Integer> SIZES = Lists.immutable.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12);

        private Map<String, Integer> rates = Map.of();

        /** Asks for the views that these values make and keep when first asked. */
        synchronized String quote() {
            rates = RATES;
            return Arrays.toString(new Object[] {
                rates.entrySet(),
                RATES.keySet().asList(),
                RATES.values(),
                RATES.hashCode(),
                NESTED,
                PORTS,
                WEEKEND,
                CODES.inverse(),
                BANDS.descendingMap(),
                LANES.inverse(),
                LANES.entries(),
                LANES.asMap(),
                COUNTS.elementSet(),
                COUNTS.entrySet(),
                KM.cellSet(),
                KM.row("a"),
                WEIGHTS.get(2),
                STEPS.get(1),
                COMMAS.join(WORDS.split("a b")),
                HOME,
                FEES.put("c", 3).get("c"),
                FEES.hashCode(),
                DAYS.append(1).update(3, 0).sum(),
                SQUARES.get(5),
                new TreeSet<>(SQUARES.keysView().toList()),
                SQUARES.size(),
                SIZES
            });
        }
    }

    public static Object immutableValuesOfLibrariesAreConstants(Run run) {
        return run.get(Tariff.class, 0).quote() + run.get(Tariff.class, 3).quote();
    }

    /** Keeps its hash code in a field that is saved. */
    static final class Code {
        private final String text;
        private int hash;

        Code(String text) {
            this.text = text;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Code code && text.equals(code.text);
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = text.hashCode();
            }
            return hash;
        }
    }

    @Shared
    static class Formats {
        static final MediaType REPORT = MediaType.parse("text/x-report; charset=utf-8");
        static final Code HOME = new Code("home");
        static final File FOLDER = new File("reports");
        static final InetSocketAddress PRINTER = InetSocketAddress.createUnresolved("printer.invalid", 631);
        static final String[] NONE = {};

        private MediaType kept;
        private InetSocketAddress address;

        synchronized void keep() {
            kept = Catalogue.SHEET;
            address = PRINTER;
        }

        String describe() {
            return REPORT + " " + REPORT.charset() + REPORT.hashCode() + HOME.hashCode() + FOLDER + NONE.length + kept
                    + address;
        }
    }

    static final class Catalogue {
        static final MediaType SHEET = MediaType.parse("text/x-sheet");

        private Catalogue() {}
    }

    /** Of four objects on three nodes, two keep the same value, and so may not change it. */
    public static Object constantsMayFillTheirCaches(Run run) {
        List<Formats> all =
                IntStream.range(0, 4).mapToObj(i -> run.get(Formats.class, i)).toList();
        all.forEach(Formats::keep);
        return all.stream().map(Formats::describe).toList();
    }

    /** Nothing shows that its field is only a cache. */
    static final class Grade {
        private int last;

        @Override
        public boolean equals(Object other) {
            return other instanceof Grade;
        }

        @Override
        public int hashCode() {
            last = 7;
            return last;
        }
    }

    @Shared
    static class Grades {
        static final Grade BEST = new Grade();

        private Set<Grade> given = Set.of();

        synchronized int give() {
            given = Set.of(BEST);
            return given.size();
        }
    }

    public static Object aSaveMayHashAConstantThatKeepsItsHash(Run run) {
        return run.get(Grades.class).give();
    }

    static final class Watched {
        static final Watched READ = new Watched(false);
        static final Watched FILLED = new Watched(true);

        final transient List<String> cache = new ArrayList<>();

        Watched(boolean fills) {
            if (cache.isEmpty() && fills) {
                cache.add("warm");
            }
        }
    }

    enum WatchedKind {
        ONLY;

        final transient int[] cache = {0};

        WatchedKind() {
            cache[0]++;
        }
    }

    public static Object aConstantWhoseConstructorUsesATransientHashesAlikeEverywhere(Run run) throws Exception {
        return List.of(
                run.box(1).call(() -> Watched.READ.hashCode()) == Watched.READ.hashCode(),
                run.box(1).call(() -> Watched.FILLED.hashCode()) == Watched.FILLED.hashCode(),
                run.box(1).call(() -> WatchedKind.ONLY.hashCode()) == WatchedKind.ONLY.hashCode());
    }

    /** It has more constants than a short list would hold, and the last is assigned long after it was made. */
    static final class Dock {
        static final List<Dock> ALL = Stream.generate(Dock::new).limit(200).toList();
        static final Dock NEXT = new Dock();
        static final Dock MIDDLE = ALL.get(100);

        final transient List<String> cache = new ArrayList<>();

        Dock() {
            cache.add("warm");
        }
    }

    public static Object soDoesAnyNumberOfThem(Run run) throws Exception {
        return List.of(
                run.box(1).call(() -> Dock.NEXT.hashCode()) == Dock.NEXT.hashCode(),
                run.box(1).call(() -> Dock.MIDDLE.hashCode()) == Dock.MIDDLE.hashCode());
    }

    interface Discount {
        Discount NONE = price -> price;
        Object UNSET = new Object();

        int apply(int price);
    }

    public static Object constantsOfAnInterface(Run run) throws Exception {
        Object[] copies = run.box(1).call(() -> new Object[] {Discount.NONE, Discount.UNSET});
        return List.of(copies[0] == Discount.NONE, copies[1] == Discount.UNSET);
    }

    static final class Handles {
        static final Box HOME = Weft.get(Box.class, "static home");

        private Handles() {}
    }

    public static Object aStaticMayNameASharedObject(Run run) throws Exception {
        return run.box(0).call(() -> Handles.HOME.count()) + " " + Handles.HOME.count();
    }

    static final class Locking {
        static {
            synchronized (Handles.HOME) {
                Handles.HOME.notifyAll();
            }
        }

        private Locking() {}

        static String use() {
            return "used";
        }
    }

    @Differs({"RefusedError", "static initialiser", "StaticValues$Locking", "first needed"})
    public static Object aStaticInitialiserLocksASharedObject(Run run) throws Exception {
        return run.box(1).call(() -> Locking.use());
    }

    @Shared
    static class Lanes {
        static final Multimap<String, Integer> SEEN = HashMultimap.create();

        boolean see() {
            return SEEN.put("a", SEEN.size());
        }
    }

    @Differs({"RefusedError", "Lanes", "static field SEEN", "@PerProcess"})
    public static Object aLibrarysCollectionThatChanges(Run run) {
        return run.get(Lanes.class).see();
    }

    @Shared
    static class Notes {
        static final ImmutableList<StringBuilder> PAGES = ImmutableList.of(new StringBuilder());

        int write() {
            return PAGES.getFirst().append('x').length();
        }
    }

    @Differs({"RefusedError", "Notes", "static field PAGES", "@PerProcess"})
    public static Object anImmutableCollectionOfValuesThatChange(Run run) {
        return run.get(Notes.class).write();
    }

    @Shared
    static class Quotes {
        static final Cache<String, Integer> RECENT = CacheBuilder.newBuilder().build();

        int ping() {
            return 1;
        }
    }

    @Differs({"RefusedError", "Quotes", "static field RECENT", "@PerProcess"})
    public static Object aCacheIsRefusedBeforeItIsUsed(Run run) {
        return run.get(Quotes.class).ping();
    }
}
