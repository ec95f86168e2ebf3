package dev.weft.bench.operations.app;

import dev.weft.Weft;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** Small changes to, and reads of, one object. Each answer begins with how many calls it made. */
final class Changes {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Long> expected = new HashMap<>();
    private String key = "";
    private int slots;
    private int swaps;

    private Ledger ledger() {
        return Weft.get(Ledger.class, key);
    }

    /** Makes a new object, in place of the last. */
    int grow(boolean asMap, int bytes) {
        Weft.delete(Ledger.class, key);
        key = asMap + "-" + bytes;
        expected.clear();
        slots = ledger().fill(asMap, bytes);
        return slots;
    }

    String change() throws Exception {
        Ledger ledger = ledger();
        Times times = Times.of(() -> {
            int slot = random.nextInt(slots);
            long amount = random.nextLong();
            ledger.put(slot, amount);
            expected.put(slot, amount);
        });
        return times.count() + " " + times;
    }

    String swap() throws Exception {
        Ledger ledger = ledger();
        Times times = Times.of(() -> Orders.check(ledger.swap(swaps++) == slots + 1, "the map's size"));
        return times.count() + " " + times;
    }

    /** Reads back what was changed. */
    String read() throws Exception {
        Ledger ledger = ledger();
        List<Integer> changed = List.copyOf(expected.keySet());
        Times times = Times.of(() -> {
            int slot = changed.get(random.nextInt(changed.size()));
            Orders.check(Objects.equals(expected.get(slot), ledger.get(slot)), "an amount");
        });
        return times.count() + " " + times;
    }
}
