package dev.weft.check.workload;

import dev.weft.Shared;
import java.util.List;

/** Has no state and takes no lock: it only puts a frame on its node. */
@Shared
public class Relay {
    <T> T pass(Errand<T> errand, List<Relay> rest, List<String> trail) throws InterruptedException {
        return errand.via(rest, Errand.extend(trail));
    }
}
