package dev.weft.bench;

/**
 * One of several runs, usually on different machines, that share a region's load. Part 0 makes the objects and checks
 * the counters. The others wait for it, and send it their tallies, through the cluster.
 */
public record Part(int index, int count) {
    public static final Part WHOLE = new Part(0, 1);

    /** A tally must fit in one object's state. */
    static final int MAX_OBJECTS = 10_000_000;

    static final int MAX_COUNT = 100;
}
