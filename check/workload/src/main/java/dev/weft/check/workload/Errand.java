package dev.weft.check.workload;

import dev.weft.Weft;
import java.util.ArrayList;
import java.util.List;

/** What the head of a chain does. {@code trail} has the node of each frame. */
interface Errand<T> {
    T run(List<String> trail) throws InterruptedException;

    /** Runs the errand on the last of the relays, or here if there is none. */
    default T via(List<Relay> relays, List<String> trail) throws InterruptedException {
        return relays.isEmpty()
                ? run(trail)
                : relays.getFirst().pass(this, new ArrayList<>(relays.subList(1, relays.size())), trail);
    }

    static List<String> extend(List<String> trail) {
        List<String> longer = new ArrayList<>(trail);
        longer.add(Weft.nodeName());
        return longer;
    }
}
