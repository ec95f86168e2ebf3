package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.lang.annotation.ElementType;
import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RefusalTest {
    private final Codecs codecs = new Codecs();

    record Connection(String name, Object channel) {}

    static final class Worker extends Thread {}

    @Test
    void aRefusalNamesThePathTheClassAndTheFix() throws IOException {
        try (var socket = new java.net.Socket()) {
            Object state = new HashMap<>(Map.of("north", List.of(1, new Connection("a", socket))));
            assertThatThrownBy(() -> codecs.saveHolding(state))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("Holder.held[north][1].channel: java.net.Socket", "transient");
        }
    }

    static Stream<Object> views() {
        TreeMap<Integer, Integer> map = new TreeMap<>(Map.of(1, 2));
        List<Integer> list = new ArrayList<>(List.of(1));
        return Stream.of(
                list.subList(0, 1),
                list.reversed(),
                list.iterator(),
                map.keySet(),
                map.values(),
                map.headMap(3),
                map.entrySet().iterator().next(),
                new TreeSet<>(list).headSet(3),
                new HashMap<>(map).keySet(),
                new ConcurrentHashMap<>(map).keySet(),
                Collections.unmodifiableSet(map.keySet()),
                list.stream());
    }

    @ParameterizedTest
    @MethodSource("views")
    void liveViewsAreRefused(Object view) {
        assertThatThrownBy(() -> codecs.copy(view))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("live view");
    }

    @SuppressWarnings("IdentityHashMapUsage")
    static Stream<Object> local() {
        return Stream.of(
                Thread.currentThread(),
                new Worker(),
                InputStream.nullInputStream(),
                new ThreadLocal<>(),
                new CompletableFuture<>(),
                new java.util.WeakHashMap<>(),
                new java.security.SecureRandom(),
                new Out(),
                (Runnable) () -> {},
                new IdentityHashMap<>(Map.of("a", 1)));
    }

    @ParameterizedTest
    @MethodSource("local")
    void whatBelongsToOneProcessIsRefused(Object value) {
        assertThatThrownBy(() -> codecs.bytes(1, value))
                .isInstanceOf(RefusedError.class)
                .hasMessageStartingWith("cannot copy the arguments[1]");
    }

    @Test
    void aLibrarysHashTableIsCopiedOnlyIfItsKeysHashAlikeEverywhere() {
        assertThat(codecs.copy(new ObjectOpenHashSet<>(List.of("a", 2L))).contains("a"))
                .isTrue();
        assertThat(codecs.copy(new ObjectOpenHashSet<>(List.of(Thread.State.NEW)))
                        .contains(Thread.State.NEW))
                .isTrue();
        for (Object key : List.of(Thread.class, new byte[1], new Connection("a", new byte[1]), ElementType.TYPE)) {
            assertThatThrownBy(() -> codecs.copy(new ObjectOpenHashSet<>(List.of(key))))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("may hash differently");
        }
    }

    /** Has no array, like the persistent maps of PCollections. */
    static final class ByHash extends AbstractMap<Object, Object> {
        private final Map<Integer, Object> tree = new TreeMap<>();

        ByHash(Object key) {
            tree.put(key.hashCode(), key);
        }

        @Override
        public Object get(Object key) {
            return tree.get(key.hashCode());
        }

        @Override
        public Set<Entry<Object, Object>> entrySet() {
            return tree.values().stream().map(key -> Map.entry(key, key)).collect(Collectors.toSet());
        }
    }

    @Test
    void soIsATreeOfHashes() {
        assertThat(codecs.copy(new ByHash("a")).get("a")).isEqualTo("a");
        assertThatThrownBy(() -> codecs.copy(new ByHash(Thread.class))).hasMessageContaining("may hash differently");
    }

    static final class Indexed {
        final transient Map<String, Integer> index = new HashMap<>();

        Indexed(String stop) {
            index.put(stop, 0);
        }
    }

    static final class Derived {
        final transient int length;

        Derived(String name) {
            length = name.length();
        }
    }

    static final class SetUp {
        transient int limit = 1;

        SetUp() {
            setUp();
        }

        private void setUp() {
            limit = 5;
        }
    }

    @SuppressWarnings("serial")
    static final class ReadsMore implements Serializable {
        transient int extra;

        private void readObject(java.io.ObjectInputStream in) throws IOException {
            extra = in.readInt();
        }
    }

    static final class StoresAnElement {
        final transient int[] table = new int[2];

        StoresAnElement(int size) {
            table[size - 1] = Math.abs(size) * 2;
        }
    }

    static final class Settings {
        int limit;

        void setLimit(int limit) {
            this.limit = limit;
        }
    }

    static final class AssignsBelow {
        final transient Settings settings = new Settings();

        AssignsBelow() {
            settings.limit = 4;
        }
    }

    static final class CallsASetter {
        final transient Settings settings = new Settings();

        CallsASetter() {
            settings.setLimit(4);
        }
    }

    static final class HandsItOver {
        final transient List<String> stops = new ArrayList<>();

        HandsItOver() {
            load(stops);
        }

        private static void load(List<String> stops) {
            stops.add("Hull");
        }
    }

    static final class FillsInALambda {
        final transient Map<String, Integer> index = new HashMap<>();

        FillsInALambda(List<String> stops) {
            stops.forEach(stop -> index.put(stop, 0));
        }
    }

    static final class FillsByReference {
        final transient Set<String> index = new HashSet<>();

        FillsByReference(Stream<String> stops) {
            stops.forEach(index::add);
        }
    }

    static final class SetUpByAnother {
        transient List<String> stops;

        SetUpByAnother() {
            setUp(this);
        }
    }

    private static void setUp(SetUpByAnother made) {
        made.stops = new ArrayList<>();
    }

    static final class FillsIfAbsent {
        final transient Map<String, List<String>> rules = new HashMap<>();

        FillsIfAbsent() {
            rules.computeIfAbsent("night", _ -> new ArrayList<>()).add("no cranes");
        }
    }

    static final class ChecksAndFills {
        final transient Map<String, Integer> fees = new HashMap<>();

        ChecksAndFills() {
            register("Hull");
        }

        private void register(String port) {
            if (fees.containsKey(port)) {
                throw new IllegalArgumentException(port);
            }
            fees.put(port, 2);
        }
    }

    /** Scala reads a field by a getter, and Kotlin casts it and may keep it in a variable. */
    static final class FillsByDetours {
        final transient List<String> stops = new ArrayList<>();

        FillsByDetours() {
            Collection<String> same = stops();
            same.add("Hull");
        }

        List<String> stops() {
            return stops;
        }
    }

    static final class Appends {
        final transient StringBuilder heading = new StringBuilder();

        Appends() {
            heading.append("Hull");
        }
    }

    static final class WarmsUp {
        final transient Map<String, Integer> lengths = new HashMap<>();
        final transient StringBuilder scratch = new StringBuilder();
        final String label;

        WarmsUp() {
            lengths.computeIfAbsent("Hull", String::length);
            label = label("Leeds");
        }

        String label(String stop) {
            scratch.delete(0, scratch.length());
            return scratch.append(lengths.computeIfAbsent(stop, String::length)).toString();
        }
    }

    static final class SetsWithAWarning {
        final transient StringBuilder warnings = new StringBuilder();
        int limit;

        SetsWithAWarning() {
            setLimit(1);
        }

        void setLimit(int limit) {
            this.limit = limit;
            if (limit > 100) {
                warn();
            }
        }

        private void warn() {
            warnings.append("high");
        }
    }

    /** recheck6/02 */
    @Test
    void aConstructorMayCallAMethodThatFillsSomethingLater() {
        SetsWithAWarning original = new SetsWithAWarning();
        original.setLimit(101);
        assertThat(codecs.copy(original).limit).isEqualTo(101);
    }

    @Test
    void aConstructorMayWarmUpACacheAndUseScratch() {
        WarmsUp copy = codecs.copy(new WarmsUp());
        assertThat(copy.label + copy.label("Hull")).isEqualTo("54");
    }

    /** Its constructor only reads and wraps its transient fields. */
    static final class OnlyLooks {
        final transient List<String> cache = new ArrayList<>();
        final transient List<String> view = Collections.unmodifiableList(cache);
        final transient int[] scratch = new int[2];
        final List<String> saved = new ArrayList<>();
        final int[] sizes = new int[1];

        OnlyLooks() {
            saved.addAll(cache);
            sizes[0] = scratch.length;
        }
    }

    @Test
    void aConstructorMayReadItsTransientFields() {
        OnlyLooks value = new OnlyLooks();
        value.cache.add("Hull");
        assertThat(codecs.copy(value).view).isEmpty();
    }

    @Test
    void aTransientFieldThatNoCopyWouldGetBackIsRefusedBeforeItIsSaved() {
        for (Object value : List.of(
                new Indexed("Hull"),
                new Derived("Hull"),
                new SetUp(),
                new ReadsMore(),
                new StoresAnElement(2),
                new AssignsBelow(),
                new CallsASetter(),
                new HandsItOver(),
                new FillsInALambda(List.of("Hull")),
                new FillsByReference(Stream.of("Hull")),
                new FillsIfAbsent(),
                new ChecksAndFills(),
                new FillsByDetours(),
                new Appends(),
                new SetUpByAnother())) {
            String name = value.getClass().getName();
            assertThatThrownBy(() -> codecs.saveHolding(value))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("Holder.held", name, "transient");
            assertThatThrownBy(() -> codecs.bytes(value)).hasMessageContainingAll(name, "transient");
        }
    }

    @Test
    void theLimitsAreAsStated() {
        assertThat(codecs.copy(new byte[SizeLimits.MAX_CALL_BYTES - 100])).hasSize(SizeLimits.MAX_CALL_BYTES - 100);
        Out out = new Out();
        assertThatThrownBy(() -> codecs.codec.write(out, new Object[] {new byte[SizeLimits.MAX_CALL_BYTES]}, "it"))
                .hasMessageContaining("limit of 32 MB");
        assertThat(out.array().length).isLessThan(1000);
        assertThatThrownBy(() -> codecs.saveHolding(new long[SizeLimits.MAX_STATE_BYTES / 8]))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Holder.held", "limit of 128 MB");
    }

    private static byte[] graphOf(TypeLayout layout, Out head, int parts) {
        Out out = new Out().u8(Tag.VERSION).u8(1).u8(Tag.NEW_TYPE).bytes(layout.toBytes());
        return out.bytes(head.toBytes()).varint(parts).toBytes();
    }

    @Test
    void onlyWhatCanBeWrittenIsInstantiated() {
        for (Class<?> type : List.of(
                ProcessBuilder.class, Thread.class, String.class, Out.class, Codecs.Depot.class, HashMap.class)) {
            byte[] bytes = graphOf(new TypeLayout(TypeLayout.Form.OBJECT, type.getName()), new Out(), 0);
            assertThatThrownBy(() -> codecs.read(bytes))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining(type.getName());
        }
    }

    @Test
    void aLambdaCannotNameAJdkMethodThatTheApplicationDoesNot() {
        String bytes = new String(
                codecs.bytes((Supplier<Object> & Serializable) System::nanoTime), StandardCharsets.ISO_8859_1);
        byte[] altered = bytes.replace("nanoTime", "getenv  ").getBytes(StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> codecs.read(altered))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("no longer has");
    }

    @Test
    void lengthsThatTheBytesCannotBackAreNotAllocated() {
        byte[] array =
                graphOf(new TypeLayout(TypeLayout.Form.ARRAY, Object[].class.getName()), new Out(), Integer.MAX_VALUE);
        assertThatThrownBy(() -> codecs.read(array)).hasMessageContaining("malformed");
        TypeLayout queues = new TypeLayout(TypeLayout.Form.JDK, ArrayBlockingQueue.class.getName());
        byte[] queue = graphOf(queues, new Out().varint(Integer.MAX_VALUE).bool(false), 0);
        assertThatThrownBy(() -> codecs.read(queue)).hasMessageContaining("malformed");
        TypeLayout tables = new TypeLayout(TypeLayout.Form.JDK, "java.util.Hashtable");
        assertThat(codecs.read(
                        graphOf(tables, new Out().varint(Integer.MAX_VALUE).i32(0), 0)))
                .containsExactly(Map.of());
    }

    @Test
    void keysThatHaveBecomeEqualAreNotSilentlyMerged() {
        List<Integer> changed = new ArrayList<>(List.of(1));
        Set<List<Integer>> set = new HashSet<>(List.of(changed, List.of(2)));
        changed.set(0, 2);
        assertThatThrownBy(() -> codecs.copy(set))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("equal now");
    }
}
