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

    static final class SetUpByAnother {
        transient List<String> stops;

        SetUpByAnother() {
            setUp(this);
        }
    }

    private static void setUp(SetUpByAnother made) {
        made.stops = new ArrayList<>();
    }

    @Test
    void aTransientFieldThatNoCopyWouldGetBackIsRefusedBeforeItIsSaved() {
        for (Object value : List.of(new Derived("Hull"), new SetUp(), new ReadsMore(), new SetUpByAnother())) {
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
