package dev.weft.kestrel;

/**
 * What is to be planned. A copy travels with each call, so it names objects by number.
 *
 * @param route the facilities, one from each tier in turn, so that all plans take their locks in one order
 * @param reserves whether each facility stays locked until the rest of the route is planned
 * @param confirms whether the last facility calls back into the shipment
 * @param quote the quote to wait for at the end, or {@link #NO_QUOTE}
 */
public record Plan(long id, int shipment, int[] route, boolean reserves, boolean confirms, int quote) {
    public static final int NO_QUOTE = -1;

    /** Plans the shipment on the calling thread, and returns the price: 1 for each facility, plus the quote. */
    public int run() throws InterruptedException {
        return Shipment.numbered(shipment).plan(this);
    }
}
