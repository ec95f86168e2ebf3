package dev.weft.kestrel;

import dev.weft.Shared;
import dev.weft.Weft;

/** Pays for bookings from a credit. */
@Shared
public class Customer {
    private int credit;

    public static Customer named(String name) {
        return Weft.get(Customer.class, name);
    }

    /** Returns the new credit. */
    public synchronized int deposit(int amount) {
        credit += amount;
        return credit;
    }

    synchronized int charge(int price) {
        if (price > credit) {
            throw new IllegalStateException(Weft.keyOf(this) + " has a credit of only " + credit);
        }
        return deposit(-price);
    }
}
