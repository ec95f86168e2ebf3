package dev.weft.values.graph;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.jdk.OrderedCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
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
        giveTransients(bare);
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

    /**
     * The first of these collections with a key that would not equal itself after loading. One that compares some part by
     * identity does not either, but then no two copies of it are equal.
     */
    @Nullable
    WalkNode maybeUnequal(List<WalkNode> collections) {
        List<Object> live = copier.apply(Reading.BARE);
        giveTransients(live);
        List<Object> loaded = copier.apply(Reading.TRIAL);
        List<Object> loadedAgain = null;
        for (WalkNode node : collections) {
            List<@Nullable Object> keys = copiedKeys(node, loaded);
            int equal = countEqual(keys, copiedKeys(node, live));
            if (equal < keys.size()) {
                loadedAgain = loadedAgain == null ? copier.apply(Reading.TRIAL) : loadedAgain;
                if (equal < countEqual(keys, copiedKeys(node, loadedAgain))) {
                    return node;
                }
            }
        }
        return null;
    }

    private static int countEqual(List<@Nullable Object> some, List<@Nullable Object> others) {
        return (int) IntStream.range(0, some.size())
                .filter(i -> isEqual(some.get(i), others.get(i)))
                .count();
    }

    private static boolean isEqual(@Nullable Object one, @Nullable Object other) {
        try {
            return Objects.equals(one, other);
        } catch (RuntimeException _) {
            return false;
        }
    }

    private void giveTransients(List<Object> bare) {
        for (int i = 0; i < bare.size(); i++) {
            Object original = i == 0 && body != null ? body : originals.get(i);
            TypeCodec codec = original == body ? codecs.ofBody(original.getClass()) : codecs.of(original.getClass());
            if (codec instanceof ObjectCodec object && object.dropsFields() && bare.get(i) != original) {
                object.copyTransients(original, bare.get(i), value -> inTermsOf(bare, value));
            }
        }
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
            @Nullable Object[] copied = copiedParts(node, copies);
            answers.add(
                    switch (jdkCodec(node)) {
                        case OrderedCodec ordered -> ordered.comparisons(node.value(), copied);
                        case CollectionCodec hashed -> hashes(hashed.keys(node.value(), copied));
                        case null, default -> List.of();
                    });
        }
        return answers;
    }

    private static @Nullable TypeCodec jdkCodec(WalkNode node) {
        return node.codec() instanceof ObjectCodec subclass ? subclass.jdkCodec() : node.codec();
    }

    /** The copies of the parts that the JDK's class has. */
    private @Nullable Object[] copiedParts(WalkNode node, List<Object> copies) {
        int first = node.codec() instanceof ObjectCodec subclass ? subclass.references().length : 0;
        @Nullable Object[] copied = new Object[node.parts().length - first];
        for (int i = 0; i < copied.length; i++) {
            copied[i] = copyOf(node.parts()[first + i], copies);
        }
        return copied;
    }

    private List<@Nullable Object> copiedKeys(WalkNode node, List<Object> copies) {
        return jdkCodec(node) instanceof CollectionCodec hashed
                ? hashed.keys(node.value(), copiedParts(node, copies))
                : List.of();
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
