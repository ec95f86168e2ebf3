package dev.weft.kestrel;

import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.Optional;

/** Asks the carriers to haul one shipment. The first offer wins. */
@Shared
public class Tender {
    private Optional<Offer> winner = Optional.empty();

    public static Tender numbered(int shipment) {
        return Weft.get(Tender.class, "T-" + shipment);
    }

    /** Returns whether this offer has won. */
    @Exposed
    public synchronized boolean offer(Offer offer) {
        if (winner.isEmpty()) {
            winner = Optional.of(offer);
            notifyAll();
        }
        return winner.get().equals(offer);
    }

    @Exposed
    public synchronized Offer awaitOffer() throws InterruptedException {
        while (winner.isEmpty()) {
            wait();
        }
        return winner.get();
    }
}
