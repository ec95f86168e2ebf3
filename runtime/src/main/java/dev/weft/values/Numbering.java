package dev.weft.values;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers objects by identity, in order of arrival. A short list is searched, since a first identity hash is slow. */
final class Numbering {
    private static final int SEARCHED = 24;

    private Object[] items = new Object[4];
    private int size;
    private @Nullable IdentityHashMap<Object, Integer> index;

    /** The number that the item had, or -1 if it got the next one just now. */
    int numberOrAdd(Object item) {
        if (index != null) {
            Integer known = index.putIfAbsent(item, size);
            if (known != null) {
                return known;
            }
        } else {
            for (int i = 0; i < size; i++) {
                if (items[i] == item) {
                    return i;
                }
            }
        }
        if (size == items.length) {
            items = Arrays.copyOf(items, size * 4);
        }
        items[size++] = item;
        if (size == SEARCHED) {
            index = new IdentityHashMap<>(4 * SEARCHED);
            for (int i = 0; i < size; i++) {
                index.put(items[i], i);
            }
        }
        return -1;
    }

    List<Object> items() {
        return Arrays.asList(items).subList(0, size);
    }
}
