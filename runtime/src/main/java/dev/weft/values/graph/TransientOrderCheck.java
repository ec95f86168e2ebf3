package dev.weft.values.graph;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.jdk.OrderedCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a graph in which a collection's order, or its keys' hashes, would be others after loading because they depend on
 * transient fields. It compares two copies: one that is given the originals' transient fields, and one that is not. So no
 * code runs on the originals, where it could wait for the monitor that is being released. Used once.
 */
final class TransientOrderCheck {
    private final CodecRegistry codecs;
    private final List<Object> originals;
    private final Function<Reading, List<Object>> copier;
    private final @Nullable Object body;
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    /** {@code copier} reads the graph, and gives its objects in the order of {@code originals}. */
    TransientOrderCheck(
            CodecRegistry codecs,
            List<Object> originals,
            @Nullable Object body,
            Function<Reading, List<Object>> copier) {
        this.codecs = codecs;
        this.originals = originals;
        this.body = body;
        this.copier = copier;
        for (int i = 0; i < originals.size(); i++) {
            numbers.put(originals.get(i), i);
        }
        if (body != null) {
            numbers.put(body, 0);
        }
    }

    /** The first of these collections that depends on a transient field, if any does. */
    @Nullable
    WalkNode maybeDependent(List<WalkNode> collections) {
        List<Object> bare = copier.apply(Reading.BARE);
        List<List<Integer>> without = answers(collections, bare);
        for (int i = 0; i < bare.size(); i++) {
            Object original = i == 0 && body != null ? body : originals.get(i);
            TypeCodec codec = original == body ? codecs.ofBody(original.getClass()) : codecs.of(original.getClass());
            if (codec instanceof ObjectCodec object && object.dropsFields() && bare.get(i) != original) {
                object.copyTransients(original, bare.get(i), value -> inTermsOf(bare, value));
            }
        }
        List<List<Integer>> with = answers(collections, bare);
        // Initialisers may have effects, so they run only if a transient field has been seen to matter.
        List<List<Integer>> loaded = with.equals(without) ? with : answers(collections, copier.apply(Reading.TRIAL));
        for (int i = 0; i < collections.size(); i++) {
            if (!with.get(i).equals(loaded.get(i))) {
                return collections.get(i);
            }
        }
        return null;
    }

    private @Nullable Object copyOf(@Nullable Object original, List<Object> copies) {
        Integer number = numbers.get(original);
        return number == null ? original : copies.get(number);
    }

    /** A transient hash collection is made anew, so that it finds the copies of its keys, and the real one gains no entry. */
    private @Nullable Object inTermsOf(List<Object> copies, @Nullable Object value) {
        Object empty = value == null || numbers.containsKey(value) ? null : maybeEmpty(value);
        if (value instanceof Map<?, ?> map && empty instanceof Map<?, ?> && mayHash(map.keySet())) {
            @SuppressWarnings("unchecked")
            var anew = (Map<@Nullable Object, @Nullable Object>) empty;
            map.forEach((key, mapped) -> anew.put(copyOf(key, copies), copyOf(mapped, copies)));
            return anew;
        }
        if (value instanceof Set<?> set && empty instanceof Set<?> && mayHash(set)) {
            @SuppressWarnings("unchecked")
            var anew = (Set<@Nullable Object>) empty;
            set.forEach(key -> anew.add(copyOf(key, copies)));
            return anew;
        }
        return copyOf(value, copies);
    }

    private static @Nullable Object maybeEmpty(Object value) {
        return switch (value.getClass().getName()) {
            case "java.util.HashMap", "java.util.LinkedHashMap" -> new LinkedHashMap<>();
            case "java.util.HashSet", "java.util.LinkedHashSet" -> new LinkedHashSet<>();
            case "java.util.concurrent.ConcurrentHashMap" -> new ConcurrentHashMap<>();
            default -> value instanceof IdentityHashMap ? new IdentityHashMap<>() : null;
        };
    }

    /** Whether hashing each is sure to make no call, and to succeed. */
    private static boolean mayHash(Set<?> keys) {
        return keys.stream()
                .filter(Objects::nonNull)
                .allMatch(key -> !key.getClass().isAnnotationPresent(Shared.class) && maybeHash(key) != null);
    }

    private List<List<Integer>> answers(List<WalkNode> collections, List<Object> copies) {
        List<List<Integer>> answers = new ArrayList<>();
        for (WalkNode node : collections) {
            TypeCodec codec = node.codec();
            @Nullable Object[] parts = node.parts();
            if (codec instanceof ObjectCodec subclass) {
                codec = subclass.jdkCodec();
                parts = Arrays.copyOfRange(parts, subclass.references().length, parts.length);
            }
            @Nullable Object[] copied = new Object[parts.length];
            for (int i = 0; i < parts.length; i++) {
                copied[i] = copyOf(parts[i], copies);
            }
            answers.add(
                    switch (codec) {
                        case OrderedCodec ordered -> ordered.comparisons(node.value(), copied);
                        case CollectionCodec hashed -> hashes(hashed.keys(node.value(), copied));
                        case null, default -> List.of();
                    });
        }
        return answers;
    }

    private static List<Integer> hashes(List<@Nullable Object> keys) {
        return keys.stream()
                .filter(Objects::nonNull)
                .filter(key -> !key.getClass().isAnnotationPresent(Shared.class)
                        && !HashUse.of(key.getClass()).byIdentity())
                .map(key -> Objects.requireNonNullElse(maybeHash(key), 0))
                .toList();
    }

    private static @Nullable Integer maybeHash(Object key) {
        try {
            return key.hashCode();
        } catch (RuntimeException _) {
            return null;
        }
    }
}
