package dev.weft.bench.load;

/**
 * One attempt at a plan.
 *
 * @param id random, so that no codec can shrink the ring of IDs
 * @param quote -1 unless the plan waits for one
 */
public record Trip(long id, int shipment, int[] facilities, boolean holdsFacilities, boolean callsBack, int quote) {
    /** What the dispatcher answers. */
    public static int quotedPrice(long id) {
        return (int) (id >>> 44);
    }

    /** The right answer. */
    public int price() {
        return facilities.length + (quote < 0 ? 0 : quotedPrice(id));
    }

    Trip withId(long newId) {
        return new Trip(newId, shipment, facilities, holdsFacilities, callsBack, quote);
    }
}
