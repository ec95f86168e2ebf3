package dev.weft.values.patch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The maps whose entries have been listed lately, in or out of the state. An entry's map is looked for among them. */
final class ListedMaps {
    private static final int MOST = 1024;

    /** The latest comes last. */
    private final List<Object> maps = new ArrayList<>();

    void add(Object map) {
        if (maps.size() == MOST) {
            maps.subList(MOST / 4, 3 * MOST / 4).clear(); // the first may be those of outer loops
        }
        maps.add(map);
    }

    @Nullable
    Object maybeWith(Object entry) {
        for (Object map : maps.reversed()) {
            if (map instanceof HashMap ? Buckets.PLAIN.has(map, entry) : Chain.Tree.has(map, entry)) {
                if (map != maps.getLast()) {
                    add(map);
                }
                return map;
            }
        }
        return null;
    }

    void clear() {
        maps.clear();
    }
}
