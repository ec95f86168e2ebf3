package dev.weft.thread.move;

import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Calls;
import dev.weft.thread.call.Operations;
import dev.weft.thread.call.Resumptions;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;

/** Puts this package's parts together. */
public final class Moves {
    public final Movers movers;

    private final Destinations destinations;

    public Moves(
            LocalMember local,
            Application app,
            ResidentObjects residents,
            Loans loans,
            Monitors monitors,
            Origin origin,
            Calls calls,
            SynchronizedBlocks blocks,
            Resumptions resumptions) {
        destinations = new Destinations(local, app, origin, calls::perform);
        movers = new Movers(local, app, residents, loans, origin, destinations);
        Landings landings = new Landings(local, app, residents, monitors, origin, blocks, resumptions);
        loans.moveObjectsBy(movers::borrowed, landings::land);
    }

    public void register(Operations operations) {
        destinations.register(operations);
    }
}
