package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seeded graphs with sharing and cycles through every sort of container. A walk of its own compares the copies. */
class RandomGraphTest {
    private final Codecs codecs = new Codecs();

    static final class Vertex implements Comparable<Vertex> {
        final List<Object> edges = new ArrayList<>();
        final int id;

        Vertex(int id) {
            this.id = id;
        }

        @Override
        public int compareTo(Vertex other) {
            return Integer.compare(id, other.id);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Vertex vertex && id == vertex.id;
        }

        @Override
        public int hashCode() {
            return id * 31;
        }
    }

    record Wrapper(Object content) {}

    private static Vertex graph(long seed) {
        Random random = new Random(seed);
        List<Vertex> vertices =
                IntStream.range(0, 1 + random.nextInt(30)).mapToObj(Vertex::new).toList();
        List<Object> pool = new ArrayList<>(vertices);
        for (int step = random.nextInt(120); step > 0; step--) {
            List<Object> any = random.ints(random.nextInt(5), 0, pool.size())
                    .mapToObj(pool::get)
                    .toList();
            Map<Vertex, Object> keyed = new HashMap<>();
            any.forEach(value -> keyed.put(vertices.get(random.nextInt(vertices.size())), value));
            Object next = switch (random.nextInt(16)) {
                case 0 -> any;
                case 1 -> any.toArray();
                case 2 -> new ArrayDeque<>(any);
                case 3 -> Collections.unmodifiableList(new ArrayList<>(any));
                case 4 -> keyed;
                case 5 -> new TreeMap<>(keyed);
                case 6 -> Map.copyOf(keyed);
                case 7 -> new ConcurrentHashMap<>(keyed);
                case 8 -> new HashSet<>(keyed.keySet());
                case 9 -> Set.copyOf(keyed.keySet());
                case 10 -> new PriorityQueue<>(keyed.keySet());
                case 11 -> new Wrapper(any);
                case 12 -> new AtomicReference<>(any);
                case 13 -> random.longs(random.nextInt(40)).toArray();
                case 14 -> String.valueOf((char) random.nextInt(0x10000)).repeat(random.nextInt(100));
                default -> random.nextDouble();
            };
            pool.add(next);
            vertices.get(random.nextInt(vertices.size())).edges.add(next);
        }
        vertices.getFirst().edges.add(vertices);
        return vertices.getFirst();
    }

    @Test
    void aCopyHasTheSameShapeAndTheSameBytes() {
        for (long seed = 0; seed < 1000; seed++) {
            Vertex original = graph(seed);
            byte[] bytes = codecs.saveHolding(original);
            Object copy = codecs.load(Codecs.Holder.class, bytes).held;
            assertThat(shape(copy)).as("seed %d", seed).isEqualTo(shape(original));
            assertThat(Arrays.equals(codecs.saveHolding(copy), bytes))
                    .as("seed %d", seed)
                    .isTrue();
        }
    }

    private static List<String> shape(Object root) {
        List<String> lines = new ArrayList<>();
        IdentityHashMap<Object, Integer> seen = new IdentityHashMap<>();
        for (Deque<Object> due = new ArrayDeque<>(List.of(root)); !due.isEmpty(); ) {
            Object value = due.poll();
            if (value instanceof String || value instanceof Number) {
                lines.add(value.toString());
            } else if (seen.putIfAbsent(value, seen.size()) != null) {
                lines.add("#" + seen.get(value));
            } else {
                List<?> parts = parts(value);
                lines.add(value.getClass().getName() + parts.size());
                due.addAll(parts);
            }
        }
        return lines;
    }

    private static List<?> parts(Object value) {
        return switch (value) {
            case Vertex vertex -> List.of(vertex.id, vertex.edges);
            case Wrapper wrapper -> List.of(wrapper.content);
            case AtomicReference<?> reference -> List.of(reference.get());
            case long[] numbers -> Arrays.stream(numbers).boxed().toList();
            case Object[] array -> Arrays.asList(array);
            case Map<?, ?> map ->
                map.keySet().stream()
                        .flatMap(key -> Stream.of(key, map.get(key)))
                        .toList();
            case Set<?> set -> set.stream().filter(set::contains).toList();
            default -> new ArrayList<>((Collection<?>) value);
        };
    }

    /** Damage may give another value or an exception, but no error other than a refusal. */
    @Test
    void damagedBytesNeverExhaustMemoryOrStack() {
        int refused = 0;
        for (long seed = 0; seed < 200; seed++) {
            byte[] bytes = codecs.bytes(graph(seed));
            Random random = new Random(seed);
            for (int trial = 0; trial < 20; trial++) {
                byte[] damaged = bytes.clone();
                int at = random.nextInt(bytes.length);
                Arrays.fill(damaged, at, Math.min(bytes.length, at + 1 + random.nextInt(4)), (byte) 0xFF);
                try {
                    codecs.read(damaged);
                } catch (RuntimeException | RefusedError e) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(1000);
    }
}
