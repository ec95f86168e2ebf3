package dev.weft.bench.operations.app;

import dev.weft.Shared;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** An object of any size, of which a call changes a few bytes. */
@Shared
public class Ledger {
    /** About what an entry takes when it is saved. */
    private static final int ENTRY_BYTES = 32;

    private long[] numbers = {};
    private final Map<String, Entry> entries = new HashMap<>();

    private static final class Entry {
        @SuppressWarnings("unused") // only saved
        private final String note;

        private long amount;

        Entry(String note) {
            this.note = note;
        }
    }

    /** Grows to so many bytes, as one array or as a map of small objects. Returns the number of slots. */
    public synchronized int fill(boolean asMap, int bytes) {
        SplittableRandom random = new SplittableRandom(bytes);
        if (!asMap) {
            numbers = random.longs(bytes / Long.BYTES).toArray();
            return numbers.length;
        }
        for (int slot = 0; slot < bytes / ENTRY_BYTES; slot++) {
            entries.put("key-" + slot, new Entry(Long.toHexString(random.nextLong())));
        }
        return entries.size();
    }

    public synchronized void put(int slot, long amount) {
        if (numbers.length > 0) {
            numbers[slot] = amount;
        } else {
            Objects.requireNonNull(entries.get("key-" + slot)).amount = amount;
        }
    }

    /** Adds an entry to the map, and removes the one that was added before it. */
    public synchronized int swap(int number) {
        entries.put("new-" + number, new Entry("note"));
        entries.remove("new-" + (number - 1));
        return entries.size();
    }

    public synchronized long get(int slot) {
        return numbers.length > 0 ? numbers[slot] : Objects.requireNonNull(entries.get("key-" + slot)).amount;
    }
}
