package dev.weft.kestrel;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.Weft;

/** Takes a vehicle and a dock for a shipment, and charges the customer: all three or none, and once, whatever fails. */
public record Booking(int shipment, String vehicle, String dock, String customer, int price) {
    /** Gives the credit that the customer has left. The thread ends with {@link IllegalStateException} if something is not to be had. */
    public LogicalThread<Integer> place() {
        return Weft.start(Retry.DEFAULT, () -> Weft.atomically("booking-" + shipment, this::book));
    }

    private int book() {
        Resource.named(vehicle).take(shipment);
        Resource.named(dock).take(shipment);
        return Customer.named(customer).charge(price);
    }
}
