package dev.weft.tests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.weft.RefusedError;
import dev.weft.tests.harness.NoSharedObjects;
import dev.weft.values.ValueCodec;
import dev.weft.values.Values;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.collections4.bidimap.TreeBidiMap;
import org.eclipse.collections.impl.map.mutable.UnifiedMap;
import org.eclipse.collections.impl.set.mutable.UnifiedSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Libraries' sets and maps are written, and read after their keys' hash and order have been edited. */
class LibraryTablesTest {
    private static int edition;

    private final Values values = new ValueCodec(getClass().getClassLoader(), NoSharedObjects.REFERENCES);

    record Lane(int from) implements Comparable<Lane> {
        @Override
        public int hashCode() {
            return edition * 7 * from + edition;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Lane lane && lane.from == from;
        }

        @Override
        public int compareTo(Lane other) {
            return edition * (from - other.from);
        }
    }

    static final class Holder {
        Object held = "";
    }

    @BeforeEach
    void beforeTheEdit() {
        edition = 1;
    }

    private static List<Lane> lanes(int count) {
        return IntStream.range(0, count).mapToObj(Lane::new).toList();
    }

    private static ImmutableMap<Lane, Integer> numbered() {
        return Maps.toMap(lanes(20), Lane::from);
    }

    /** Lane n is there n + 1 times. */
    private static List<Lane> repeated() {
        return IntStream.rangeClosed(1, 9)
                .boxed()
                .flatMap(n -> lanes(9).stream().skip(n - 1))
                .toList();
    }

    @SuppressWarnings("unchecked")
    private <T> List<T> afterTheEdit(Supplier<T> make) {
        edition = 1;
        Holder holder = new Holder();
        holder.held = make.get();
        byte[] state = values.save(holder);
        Out call = new Out();
        values.write(call, new Object[] {holder.held}, "it");
        edition = -1;
        Holder loaded = new Holder();
        values.load(loaded, state);
        return List.of((T) loaded.held, (T) values.read(new In(call.toBytes()))[0]);
    }

    @Test
    void eachIsEqualToOneThatIsMadeAfterTheEdit() {
        List<Supplier<Object>> tables = List.of(
                LibraryTablesTest::numbered,
                () -> ImmutableSet.copyOf(lanes(2)),
                () -> ImmutableSet.copyOf(lanes(20)),
                () -> ImmutableBiMap.copyOf(numbered()).inverse(),
                () -> ImmutableSortedMap.copyOf(numbered()),
                () -> ImmutableSortedMap.copyOf(numbered()).descendingMap(),
                () -> ImmutableSortedSet.copyOf(lanes(20)),
                () -> ImmutableMultiset.copyOf(repeated()),
                () -> ImmutableSortedMultiset.copyOf(repeated()),
                () -> ImmutableListMultimap.copyOf(Multimaps.forMap(numbered())),
                () -> ImmutableSetMultimap.builder().putAll("all", lanes(20)).build(),
                () -> lanes(9).stream()
                        .collect(ImmutableTable.toImmutableTable(l -> l, l -> new Lane(l.from % 3), Lane::from)),
                () -> HashBiMap.create(numbered()),
                () -> HashBiMap.create(ImmutableBiMap.copyOf(numbered()).inverse()),
                () -> TreeMultiset.create(repeated()),
                () -> new Object2IntLinkedOpenHashMap<>(numbered()),
                () -> new Object2ObjectAVLTreeMap<>(numbered()),
                () -> new ObjectOpenHashSet<>(lanes(20)),
                () -> new UnifiedMap<>(numbered()),
                () -> new UnifiedSet<>(lanes(20)).toImmutable(),
                () -> new HashSet<>(Set.of(ImmutableSet.copyOf(lanes(5)), ImmutableSet.copyOf(lanes(6)))),
                () -> ImmutableSet.of(ImmutableSet.copyOf(lanes(5)), ImmutableSet.copyOf(lanes(6))));
        List<String> wrong = new ArrayList<>();
        for (Supplier<Object> table : tables) {
            for (Object copy : afterTheEdit(table)) {
                Object fresh = table.get();
                if (!copy.equals(fresh) || !fresh.equals(copy) || copy.hashCode() != fresh.hashCode()) {
                    wrong.add(tables.indexOf(table) + " " + copy.getClass().getName());
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    enum Stage {
        BOOKED,
        LOADED
    }

    /** Swapping the saved names does what swapping the constants would. */
    @Test
    void aMultisetOfEnumsIsNotMisread() {
        for (Multiset<Stage> counts :
                List.<Multiset<Stage>>of(TreeMultiset.create(), EnumMultiset.create(Stage.class))) {
            counts.add(Stage.BOOKED, 1);
            counts.add(Stage.LOADED, 20);
            Holder holder = new Holder();
            holder.held = counts;
            byte[] state = new String(values.save(holder), ISO_8859_1)
                    .replace("BOOKED", "######")
                    .replace("LOADED", "BOOKED")
                    .replace("######", "LOADED")
                    .getBytes(ISO_8859_1);
            if (counts instanceof EnumMultiset) {
                assertThatThrownBy(() -> values.load(holder, state)).hasMessageContaining("does not find its key");
            } else {
                values.load(holder, state);
                assertThat(Stream.of(Stage.values()).map(((Multiset<?>) holder.held)::count))
                        .containsExactly(20, 1);
            }
        }
    }

    @Test
    void aSetThatWorksItsKeysOutIsNotListed() {
        assertThat(afterTheEdit(() -> ContiguousSet.closedOpen(0L, 2_000_000_000L)).stream()
                        .allMatch(copy -> copy.contains(17L)))
                .isTrue();
    }

    @Test
    void aBiMapFindsItsValuesToo() {
        for (var copy : afterTheEdit(() -> ImmutableBiMap.copyOf(
                new HashMap<>(ImmutableBiMap.copyOf(numbered()).inverse())))) {
            assertThat(lanes(20))
                    .allMatch(lane ->
                            Integer.valueOf(lane.from).equals(copy.inverse().get(lane)));
        }
        for (var copy : afterTheEdit(
                () -> HashBiMap.create(ImmutableBiMap.copyOf(numbered()).inverse()))) {
            assertThat(lanes(20))
                    .allMatch(lane ->
                            Integer.valueOf(lane.from).equals(copy.inverse().get(lane)));
        }
    }

    @Test
    void soDoesOneOfCommons() {
        for (var copy : afterTheEdit(
                () -> new TreeBidiMap<>(ImmutableBiMap.copyOf(numbered()).inverse()))) {
            assertThat(lanes(20)).allMatch(lane -> Integer.valueOf(lane.from).equals(copy.getKey(lane)));
            assertThat(copy.inverseBidiMap()).isEqualTo(numbered());
        }
    }

    record Views(Set<Lane> keys, Map<Lane, Integer> map, Object same) {
        static Views of(Map<Lane, Integer> map) {
            return new Views(map.keySet(), map, map);
        }
    }

    @Test
    void holdersAndViewsStayRight() {
        List<Supplier<Map<Lane, Integer>>> maps = List.of(
                LibraryTablesTest::numbered,
                () -> ImmutableSortedMap.copyOf(numbered()),
                () -> new Object2IntLinkedOpenHashMap<>(numbered()));
        for (var map : maps) {
            for (Views copy : afterTheEdit(() -> Views.of(map.get()))) {
                assertThat(copy.same).isSameAs(copy.map);
                assertThat(lanes(20)).allMatch(copy.keys::contains).allMatch(lane -> copy.map.get(lane) == lane.from);
                assertThat(List.copyOf(copy.map.values()))
                        .isEqualTo(List.copyOf(map.get().values()));
            }
        }
    }

    static final class Priced {
        final Map<Lane, Integer> prices = numbered();
        final transient long found =
                lanes(20).stream().filter(prices::containsKey).count();
    }

    @Test
    void anInitialiserFindsTheKeys() {
        assertThat(afterTheEdit(Priced::new))
                .allMatch(copy -> copy.found == 20 && copy.prices.containsKey(new Lane(3)));
    }

    @Test
    void aTableThatCannotBeMendedIsRefused() {
        assertThatThrownBy(() -> afterTheEdit(() -> io.vavr.collection.HashSet.ofAll(lanes(20))))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("io.vavr.collection.HashSet", "Holder.held", "does not find its key");
    }

    @Test
    void keysThatHaveBecomeEqualUnderTheSameCodeAllStay() {
        for (Set<List<String>> copy : afterTheEdit(() -> {
            List<String> changing = new ArrayList<>(List.of("a", "b"));
            Set<List<String>> keys = new ObjectOpenHashSet<>(List.of(changing, List.of("a"), List.of("c")));
            changing.removeLast();
            return keys;
        })) {
            assertThat(new ArrayList<>(copy)).hasSize(3);
        }
    }

    @Test
    void anEditOfOtherCodeLeavesAKeyThatHasChangedInPlaceWhereItWas() {
        for (Set<StringBuilder> copy : afterTheEdit(() -> {
            StringBuilder changing = new StringBuilder("a");
            Set<StringBuilder> keys = ImmutableSortedSet.of(changing, new StringBuilder("b"), new StringBuilder("c"));
            changing.setCharAt(0, 'd');
            return keys;
        })) {
            assertThat(copy.toString()).isEqualTo("[d, b, c]");
        }
    }
}
