package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seeded states with awkward keys, orders, initialisers and hooks. Whatever is saved loads, and saves again as it was. */
@SuppressWarnings({"serial", "JdkObsolete", "UnusedVariable", "UnusedMethod"})
class SavedStatesTest {
    private static final int SEEDS = 1500;

    private final Codecs codecs = new Codecs();

    /** Its hash and its order come from things that can change. */
    static final class Stop implements Comparable<Stop> {
        final int id;
        final Set<String> names = new HashSet<>();
        final List<Object> links = new ArrayList<>();
        Integer rank;

        Stop(int id) {
            this.id = id;
            rank = id;
            names.add("stop " + id);
        }

        @Override
        public int compareTo(Stop other) {
            return rank.compareTo(other.rank);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Stop stop && rank.equals(stop.rank) && names.equals(stop.names);
        }

        @Override
        public int hashCode() {
            return names.hashCode() + rank;
        }
    }

    record Leg(Stop to) {}

    static final class Agenda extends TreeSet<Stop> {}

    static final class Yard implements Comparator<Stop> {
        final List<Object> kept = new ArrayList<>();
        final Map<Integer, Integer> urgency = new HashMap<>();
        final List<Integer> log = new ArrayList<>();
        int visits;

        @Override
        public int compare(Stop one, Stop other) {
            return urgency.getOrDefault(one.id, 0) - urgency.getOrDefault(other.id, 0);
        }

        /** Its initialisers and hooks change saved data, and throw on some. */
        final class Clerk implements Serializable {
            final List<String> seen = new ArrayList<>();
            String name = "clerk";
            transient int number = visits++;
            transient boolean logged = log.add(urgency.size());
            transient String label = name.trim();

            private void readObject(ObjectInputStream in) {
                seen.clear();
                urgency.clear();
            }

            private Object readResolve() {
                visits++;
                return this;
            }
        }
    }

    private static Yard yard(Random random, List<Stop> stops) {
        Yard yard = new Yard();
        stops.forEach(stop -> yard.urgency.put(stop.id, random.nextInt(6)));
        for (int step = random.nextInt(12); step >= 0; step--) {
            List<Stop> some = random.ints(random.nextInt(2 * stops.size()), 0, stops.size())
                    .distinct()
                    .mapToObj(stops::get)
                    .toList();
            Object value = value(random, yard, some);
            yard.kept.add(value);
            stops.get(random.nextInt(stops.size())).links.add(value);
        }
        return yard;
    }

    private static Object value(Random random, Yard yard, List<Stop> stops) {
        List<Supplier<Object>> kinds = List.of(
                () -> new HashSet<>(stops),
                () -> new LinkedHashSet<>(stops.stream().map(Leg::new).toList()),
                () -> Set.copyOf(stops.stream().map(Optional::of).toList()),
                () -> Map.copyOf(keyed(new HashMap<>(), stops)),
                () -> keyed(new Hashtable<>(), stops),
                () -> keyed(new ConcurrentHashMap<>(), stops),
                () -> keyed(new TreeMap<>(yard), stops),
                () -> filled(new Agenda(), stops),
                () -> filled(new TreeSet<>(yard.reversed()), stops),
                () -> filled(new ConcurrentSkipListSet<>(), stops),
                () -> filled(new PriorityQueue<>(yard), stops),
                () -> filled(new PriorityBlockingQueue<>(), stops),
                () -> URI.create("a:/b/").relativize(URI.create("a:/b/" + (random.nextBoolean() ? "1:2" : "c:d"))),
                () -> Pattern.compile("a+"),
                () -> {
                    Yard.Clerk clerk = yard.new Clerk();
                    clerk.seen.add("a");
                    clerk.name = random.nextInt(8) == 0 ? null : "ann";
                    return clerk;
                });
        return kinds.get(random.nextInt(kinds.size())).get();
    }

    private static Map<Stop, Integer> keyed(Map<Stop, Integer> map, List<Stop> stops) {
        stops.forEach(stop -> map.put(stop, stop.id));
        return map;
    }

    private static Collection<Stop> filled(Collection<Stop> collection, List<Stop> stops) {
        collection.addAll(stops);
        return collection;
    }

    private static List<Stop> stops(Random random) {
        return IntStream.range(0, 2 + random.nextInt(20)).mapToObj(Stop::new).toList();
    }

    private Object load(byte[] state) {
        return codecs.load(Codecs.Holder.class, state).held;
    }

    @Test
    void aStateWhoseKeysHaveNotChangedSavesAgainAsTheSameBytes() {
        for (long seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            byte[] state = codecs.saveHolding(yard(random, stops(random)));
            byte[] again = codecs.saveHolding(load(state));
            assertThat(Arrays.mismatch(again, state)).as("seed %d", seed).isNegative();
        }
    }

    /** Changed hash keys are put where they can be found, so the order may be another. */
    @Test
    void anyOtherThatIsSavedLoadsWithAllItsDataAndCanBeSavedAgain() {
        int saved = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<Stop> stops = stops(random);
            Yard yard = yard(random, stops);
            for (int change = random.nextInt(3); change >= 0; change--) {
                Stop stop = stops.get(random.nextInt(stops.size()));
                Stop other = stops.get(random.nextInt(stops.size()));
                stop.rank = random.nextInt(4) == 0 ? null : other.rank;
                if (random.nextBoolean()) {
                    List<String> names = List.copyOf(other.names);
                    stop.names.clear();
                    stop.names.addAll(names);
                }
                yard.urgency.put(stop.id, random.nextInt(6));
            }
            byte[] state;
            try {
                state = codecs.saveHolding(yard);
            } catch (RefusedError e) {
                assertThat(e).as("seed %d", seed).hasMessageContainingAll("cannot save", "equal now");
                continue;
            }
            saved++;
            Object loaded = load(state);
            assertThat(data(loaded)).as("seed %d", seed).isEqualTo(data(yard));
            assertThat(data(load(codecs.saveHolding(loaded))))
                    .as("seed %d", seed)
                    .isEqualTo(data(yard));
        }
        assertThat(saved).isBetween(SEEDS / 2, SEEDS - 1);
    }

    private static String data(Object value) {
        return switch (value) {
            case Yard yard ->
                yard.kept.stream().map(SavedStatesTest::data).toList() + " " + yard.urgency + yard.log + yard.visits;
            case Yard.Clerk clerk -> clerk.name + clerk.seen;
            case Stop stop -> stop.id + " " + stop.rank + stop.names + stop.links.size();
            case Leg leg -> data(leg.to);
            case Optional<?> optional -> data(optional.orElseThrow());
            case Map<?, ?> map -> sorted(map.entrySet().stream().map(entry -> data(entry.getKey()) + entry.getValue()));
            case Collection<?> elements -> sorted(elements.stream().map(SavedStatesTest::data));
            case URI uri -> uri.getPath();
            default -> Objects.toString(value);
        };
    }

    private static String sorted(Stream<String> texts) {
        return texts.sorted().toList().toString();
    }
}
