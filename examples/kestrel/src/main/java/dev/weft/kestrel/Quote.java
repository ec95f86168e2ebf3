package dev.weft.kestrel;

import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.HashMap;
import java.util.Map;

/** Where plans wait for a carrier's price. Several plans may wait at one quote. */
@Shared
public class Quote {
    private static final int ASKED = -1;

    /** For each plan, its price, or {@link #ASKED} while it waits for one. */
    private final Map<Long, Integer> prices = new HashMap<>();

    public static Quote numbered(int number) {
        return Weft.get(Quote.class, "Q-" + number);
    }

    /** Waits until a carrier has answered for this plan. */
    public synchronized int ask(long planId) throws InterruptedException {
        prices.putIfAbsent(planId, ASKED);
        notifyAll();
        try {
            int price = prices.getOrDefault(planId, ASKED);
            while (price == ASKED) {
                wait();
                price = prices.getOrDefault(planId, ASKED);
            }
            return price;
        } finally {
            prices.remove(planId);
        }
    }

    /** Waits until the plan has asked for its price. */
    public synchronized void awaitRequest(long planId) throws InterruptedException {
        while (!prices.containsKey(planId)) {
            wait();
        }
    }

    /** Gives a plan its price, whether or not it has asked yet. */
    @Exposed
    public synchronized void answer(long planId, int price) {
        prices.put(planId, price);
        notifyAll();
    }

    public synchronized int openRequests() {
        return prices.size();
    }
}
