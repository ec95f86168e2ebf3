package dev.weft.bench.load;

import java.util.List;

/**
 * What a driver is told when it starts.
 *
 * @param driver its number, from 0
 * @param dispatcherCommand starts its dispatcher, in {@code peak}
 * @param atomic whether each plan is one transaction
 * @param deadlines whether each plan has a deadline
 */
public record Setup(
        Profile profile,
        Region region,
        int driver,
        int drivers,
        List<String> dispatcherCommand,
        boolean atomic,
        boolean deadlines) {}
