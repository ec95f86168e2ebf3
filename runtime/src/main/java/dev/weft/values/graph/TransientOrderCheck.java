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
import java.util.List;
import java.util.Objects;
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
            if (codec instanceof ObjectCodec object && bare.get(i) != original) {
                object.copyTransients(original, bare.get(i));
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
                Integer number = numbers.get(parts[i]);
                copied[i] = number == null ? parts[i] : copies.get(number);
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
                .map(TransientOrderCheck::hashOrZero)
                .toList();
    }

    private static int hashOrZero(Object key) {
        try {
            return key.hashCode();
        } catch (RuntimeException _) {
            return 0;
        }
    }
}
