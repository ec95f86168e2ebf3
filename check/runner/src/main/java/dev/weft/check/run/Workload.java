package dev.weft.check.run;

import dev.weft.check.record.Clock;
import dev.weft.check.record.Ids;
import dev.weft.check.record.Load;
import dev.weft.local.Installation;
import java.nio.file.Path;

/**
 * The work that the clients started by one command share.
 *
 * @param part tells apart the commands that load one cluster together
 */
public record Workload(
        Path folder,
        Clock clock,
        long seed,
        int part,
        int clients,
        double rate,
        int waiters,
        double hot,
        boolean hasPlain) {
    public static final int MAX_CLIENTS = 100;
    /** Client numbers for each part: every start of a client takes one. */
    static final int NUMBERS_PER_PART = 1_000;

    public static final int MAX_PART = Ids.MAX_CLIENT / NUMBERS_PER_PART - 1;

    public static Path app() {
        return Installation.current().app("weft-check-workload");
    }

    Load load(int lane, int number) {
        return new Load(
                folder, clock, seed, lane, number, rate / clients, Math.ceilDiv(waiters, clients), hot, hasPlain);
    }
}
