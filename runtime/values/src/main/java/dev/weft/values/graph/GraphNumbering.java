package dev.weft.values.graph;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.reflect.IdentityIndex;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the types, objects and long strings of a graph in the order in which a writer meets them, and keeps them alive.
 * Each method gives the number, or -1 for a first occurrence, which is written in full.
 */
public final class GraphNumbering {
    private final IdentityIndex types = new IdentityIndex();
    private final IdentityIndex objects = new IdentityIndex();
    private @Nullable Map<String, Integer> strings;

    GraphNumbering() {}

    int numberOfType(TypeCodec codec) {
        return types.numberOrAdd(codec);
    }

    int numberOfObject(Object value) {
        return objects.numberOrAdd(value);
    }

    int numberOfString(String text) {
        if (strings == null) {
            strings = new HashMap<>();
        }
        return Objects.requireNonNullElse(strings.putIfAbsent(text, strings.size()), -1);
    }

    /** How many objects and long strings it has numbered. */
    public int size() {
        return objects.size() + (strings == null ? 0 : strings.size());
    }

    /** The objects that it has numbered so far. */
    public ObjectTable table() {
        return ObjectTable.of(objects.toArray());
    }

    void clear() {
        types.clear();
        objects.clear();
        strings = null;
    }
}
