package dev.weft.check.judge;

import dev.weft.check.record.Ids;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A set of {@link Ids}, at a bit each. */
final class IdSet {
    private final Map<Integer, BitSet> byClient = new HashMap<>();

    /** Returns whether the ID is new. */
    boolean add(long id) {
        boolean isNew = !contains(id);
        bits(id).set(Ids.index(id));
        return isNew;
    }

    boolean contains(long id) {
        return bits(id).get(Ids.index(id));
    }

    private BitSet bits(long id) {
        return byClient.computeIfAbsent(Ids.client(id), _ -> new BitSet());
    }
}
