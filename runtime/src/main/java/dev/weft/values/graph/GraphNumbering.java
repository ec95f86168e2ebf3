package dev.weft.values.graph;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.reflect.IdentityIndex;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ordinary numbering: in the order in which a writer meets things. It keeps all of them alive. */
public final class GraphNumbering implements Numbering {
    private final IdentityIndex types = new IdentityIndex();
    private final IdentityIndex objects = new IdentityIndex();
    private @Nullable Map<String, Integer> strings;

    GraphNumbering() {}

    @Override
    public int numberOfType(TypeCodec codec) {
        return types.numberOrAdd(codec);
    }

    @Override
    public int numberOfObject(Object value, TypeCodec codec) {
        return objects.numberOrAdd(value);
    }

    @Override
    public int numberOfString(String text) {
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
