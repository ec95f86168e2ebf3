package dev.weft.values.direct;

import dev.weft.values.graph.ObjectTable;
import java.util.Arrays;
import java.util.List;

/** A graph's objects, which are the first so many of an array that no longer changes. */
@SuppressWarnings("ArrayRecordComponent") // never compared
record FirstObjects(Object[] places, int count) implements ObjectTable {
    @Override
    public List<Object> objects() {
        return Arrays.asList(places).subList(0, count);
    }
}
