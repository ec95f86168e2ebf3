package dev.weft.console;

import java.util.LinkedHashMap;
import java.util.function.Consumer;

/** An amount that several share. When it is overdrawn, those who have had a share for longest lose theirs. */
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
            takeFromOldest();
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
        T oldest = shares.firstEntry().getKey();
        giveBack(oldest);
        onLoss.accept(oldest);
        return true;
    }

    void giveBack(T holder) {
        Long share = shares.remove(holder);
        taken -= share == null ? 0 : share;
    }
}
