package dev.weft.values.graph;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Tag;
import dev.weft.values.reflect.IdentityIndex;
import java.util.Collection;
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

    public int numberOfType(TypeCodec codec) {
        return types.numberOrAdd(codec);
    }

    public int numberOfObject(Object value) {
        return objects.numberOrAdd(value);
    }

    /** The numbers of those that it has numbered, in rising order. */
    int[] numbersOf(Collection<Object> values) {
        return values.stream()
                .mapToInt(objects::find)
                .filter(number -> number >= 0)
                .sorted()
                .distinct()
                .toArray();
    }

    /** The object's number, or -1. */
    public int find(Object value) {
        return objects.find(value);
    }

    public int typeCount() {
        return types.size();
    }

    /** Keeps only the first so many objects and types, and no long string. */
    public void forgetSince(int objectCount, int typeCount) {
        objects.truncate(objectCount);
        types.truncate(typeCount);
        strings = null;
    }

    public int objectCount() {
        return objects.size();
    }

    public Object object(int number) {
        return objects.items().get(number);
    }

    /** Writes the string in full the first time. After that it writes its number, and returns true. */
    public boolean writeLongString(String text, WriteContext writer) {
        int number = numberOfString(text);
        if (number < 0) {
            writer.out().u8(Tag.STRING);
            writer.text(text);
        } else {
            writer.out().u8(Tag.SAME_STRING).varint(number);
        }
        return number >= 0;
    }

    private int numberOfString(String text) {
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

    public void clear() {
        types.clear();
        objects.clear();
        strings = null;
    }
}
