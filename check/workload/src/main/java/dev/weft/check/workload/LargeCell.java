package dev.weft.check.workload;

import dev.weft.Shared;
import dev.weft.check.record.Ids;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A plain cell of over 16 KB, which is so saved by patches. Each write changes a little of each of its collections, and notes
 * their hash. A patch or an undoing that misses a change leaves a state that does not fit its hash.
 */
@Shared
public class LargeCell extends Cell {
    private static final int SLOTS = 2_048;
    private static final int ELEMENTS = 100;

    private final long[] slots = new long[SLOTS];
    private final Map<Integer, Long> table = new HashMap<>();
    private final NavigableMap<Integer, Long> sorted = new TreeMap<>();
    private final Deque<Long> latest = new ArrayDeque<>();
    private final List<Crate> crates = new ArrayList<>();
    private long hash;

    /** Stays set, since the next write notes a hash that fits. */
    private boolean wasTorn;

    private static final class Crate {
        long mark;
    }

    public LargeCell() {
        for (int i = 0; i < SLOTS; i++) {
            slots[i] = i * Ids.DIGEST_FACTOR;
        }
        for (int i = 0; i < ELEMENTS; i++) {
            table.put(2 * i, slots[i]);
            sorted.put(2 * i, slots[i]);
            latest.add(slots[i]);
            crates.add(new Crate());
        }
        hash = hashOfParts();
    }

    @Override
    long takeIn(int cell, long digest, long write) {
        wasTorn = !isWhole();
        int pick = (int) ((write * Ids.DIGEST_FACTOR) >>> 40);
        int key = pick % (2 * ELEMENTS);
        slots[pick % SLOTS] += write;
        if (table.remove(key) == null) {
            table.put(key, write);
        }
        if (sorted.remove(key) == null) {
            sorted.put(key, write);
        }
        latest.removeFirst();
        latest.addLast(write);
        crates.get(pick % ELEMENTS).mark = write;
        if (pick % 7 == 0) {
            crates.remove(pick / 7 % ELEMENTS);
            crates.add(new Crate());
        }
        hash = hashOfParts();
        return super.takeIn(cell, digest, write);
    }

    @Override
    boolean isWhole() {
        return !wasTorn && hash == hashOfParts();
    }

    private long hashOfParts() {
        long sum = table.hashCode() * 31L + sorted.hashCode();
        for (long slot : slots) {
            sum = sum * 31 + slot;
        }
        for (long write : latest) {
            sum = sum * 31 + write;
        }
        for (Crate crate : crates) {
            sum = sum * 31 + crate.mark;
        }
        return sum;
    }
}
