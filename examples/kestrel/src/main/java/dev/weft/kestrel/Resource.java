package dev.weft.kestrel;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.OptionalInt;

/** A vehicle or a dock, which one shipment at a time can have. */
@Shared
public class Resource {
    private OptionalInt takenBy = OptionalInt.empty();

    public static Resource named(String name) {
        return Weft.get(Resource.class, name);
    }

    public synchronized boolean isFree() {
        return takenBy.isEmpty();
    }

    synchronized void take(int shipment) {
        if (takenBy.isPresent()) {
            throw new IllegalStateException(Weft.keyOf(this) + " is taken by shipment " + takenBy.getAsInt());
        }
        takenBy = OptionalInt.of(shipment);
    }
}
