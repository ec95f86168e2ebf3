package dev.weft.thread.move;

import dev.weft.thread.call.Calls;
import dev.weft.thread.call.Operations;
import dev.weft.thread.call.Resumptions;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.message.Inbox;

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
        Landings landings = new Landings(
                parts.local(), parts.app(), parts.residents(), parts.monitors(), parts.origin(), blocks, resumptions);
        adoptions = new Adoptions(parts, landings);
        parts.loans().moveObjectsBy(movers::borrowed, landings::land);
    }

    /** Comes after the view's evictions have killed the threads whose edits are open. */
    public void viewChanged() {
        offers.viewChanged();
        edits.viewChanged();
        splicer.viewChanged();
    }

    public void register(Operations operations, Inbox inbox) {
        destinations.register(operations);
        edits.register(inbox);
        offers.register(inbox);
        adoptions.register(inbox);
    }
}
