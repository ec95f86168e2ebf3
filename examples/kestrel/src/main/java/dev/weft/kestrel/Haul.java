package dev.weft.kestrel;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.util.concurrent.Callable;

/** Waits for a carrier for as long as that takes, through any fault or deploy, and then books its vehicle once. Gives the carrier's name. */
public record Haul(int shipment, String customer) implements Callable<String> {
    public LogicalThread<String> place() {
        return Weft.submit("haul-" + shipment, this);
    }

    @Override
    public String call() throws InterruptedException {
        Tender tender = Tender.numbered(shipment);
        Offer offer = Weft.step("await a carrier", tender::awaitOffer);
        Weft.step("book", () -> Weft.atomically("haul-" + shipment, () -> book(offer)));
        return offer.carrier();
    }

    private int book(Offer offer) {
        Resource.named(offer.vehicle()).take(shipment);
        return Customer.named(customer).charge(offer.price());
    }
}
