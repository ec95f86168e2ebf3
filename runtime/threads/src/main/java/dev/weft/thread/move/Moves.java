package dev.weft.thread.move;

import dev.weft.thread.call.Calls;
import dev.weft.thread.call.Operations;
import dev.weft.thread.call.Resumptions;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.ThreadSegment;
import java.util.LinkedHashMap;
import java.util.Map;

/** Puts this package's parts together. */
public final class Moves {
    public final Movers movers;

    private final Destinations destinations;
    private final ChainEdits edits;
    private final Splicer splicer;
    private final Offers offers;
    private final Adoptions adoptions;

    public Moves(MoveParts parts, Calls calls, SynchronizedBlocks blocks, Resumptions resumptions) {
        edits = parts.edits();
        destinations = new Destinations(parts.local(), parts.app(), parts.origin(), calls::perform);
        EditQueue pins = new EditQueue(parts.local().loop, edits);
        splicer = new Splicer(parts, pins, destinations);
        offers = new Offers(parts, splicer);
        movers = new Movers(parts, destinations, pins, offers);
        Landings landings = new Landings(parts, blocks, resumptions);
        adoptions = new Adoptions(parts, landings);
        parts.loans().moveObjectsBy(movers::borrowed, landings::land);
    }

    /** The threads that keep borrowed objects here, each with the reason. */
    public Map<ThreadSegment, String> threadsInTheWay() {
        Map<ThreadSegment, String> reasons = new LinkedHashMap<>();
        for (Obstacle obstacle : movers.obstacles()) {
            ThreadSegment thread = obstacle.thread();
            if (thread != null) {
                reasons.put(thread, obstacle.why());
            }
        }
        return reasons;
    }

    /** Comes after the view's evictions have killed the threads whose edits are open. */
    public void viewChanged() {
        offers.viewChanged();
        edits.viewChanged();
        splicer.viewChanged();
    }

    /** Comes after the expulsion has killed this member's threads. */
    public void expelled(String reason) {
        offers.expelled(reason);
    }

    public void register(Operations operations, Inbox inbox) {
        destinations.register(operations);
        edits.register(inbox);
        offers.register(inbox);
        adoptions.register(inbox);
    }
}
