package dev.weft.check.record;

import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The work of one client process.
 *
 * @param seed seeds its choices, and names the objects, which all clients with that seed share
 * @param lane names the objects that only this client and its restarts use
 * @param client its number in {@link Ids}
 * @param rate plans a second; the other operations are in proportion
 * @param waiters long-lived waiting threads
 * @param hot the share of visits that go to a few hot cells
 * @param hasPlain whether it has plain cells, lounges and bookings
 */
public record Load(
        Path folder,
        Clock clock,
        long seed,
        int lane,
        int client,
        double rate,
        int waiters,
        double hot,
        boolean hasPlain) {
    /** Ends the name of a file in which the reader of a feed keeps its states and its cursor. */
    public static final String REPLICA_SUFFIX = ".replica";

    public static boolean isReplica(Path file) {
        return file.toString().endsWith(REPLICA_SUFFIX);
    }

    /** The first client of each part reads the feeds. */
    public boolean readsFeeds() {
        return lane % 100 == 1;
    }

    /** A part's clients are first started in the order of their lanes, before any fault. */
    public boolean isFirstStart() {
        return client % 1_000 == lane % 100;
    }

    public static Load parse(String[] args) {
        return new Load(
                Path.of(args[0]),
                new Clock(Long.parseLong(args[1])),
                Long.parseLong(args[2]),
                Integer.parseInt(args[3]),
                Integer.parseInt(args[4]),
                Double.parseDouble(args[5]),
                Integer.parseInt(args[6]),
                Double.parseDouble(args[7]),
                Boolean.parseBoolean(args[8]));
    }

    public String[] toArgs() {
        return Stream.of(folder, clock.offsetMicros(), seed, lane, client, rate, waiters, hot, hasPlain)
                .map(String::valueOf)
                .toArray(String[]::new);
    }

    public Path record() {
        return folder.resolve("client-" + client + RecordFile.SUFFIX);
    }

    /** The client finishes once this file exists. */
    public Path stopFile() {
        return folder.resolve("stop-" + lane);
    }
}
