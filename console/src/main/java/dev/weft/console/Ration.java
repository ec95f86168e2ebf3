package dev.weft.console;

import java.util.LinkedHashMap;
import java.util.function.Consumer;

/**
 * An amount that several share. When it is overdrawn, the oldest share of at least the mean size is taken away. Taking a
 * smaller one would harm its holder and free next to nothing.
 */
final class Ration<T> {
    private final long most;
    private final Consumer<T> onLoss;
    private final LinkedHashMap<T, Long> shares = new LinkedHashMap<>();
    private long taken;

    Ration(long most, Consumer<T> onLoss) {
        this.most = most;
        this.onLoss = onLoss;
    }

    /** One that is alone keeps its share, however large. */
    void take(T holder, long amount) {
        shares.merge(holder, amount, Long::sum);
        taken += amount;
        while (taken > most && shares.size() > 1) {
            long mean = taken / shares.size();
            takeFrom(shares.entrySet().stream()
                    .filter(share -> share.getValue() >= mean)
                    .findFirst()
                    .orElseThrow()
                    .getKey());
        }
    }

    int holders() {
        return shares.size();
    }

    /** False if nobody has a share. */
    boolean takeFromOldest() {
        if (shares.isEmpty()) {
            return false;
        }
        takeFrom(shares.firstEntry().getKey());
        return true;
    }

    private void takeFrom(T holder) {
        giveBack(holder);
        onLoss.accept(holder);
    }

    void giveBack(T holder) {
        Long share = shares.remove(holder);
        taken -= share == null ? 0 : share;
    }
}
