package dev.weft.survey;

import java.util.List;

/**
 * How much of the cluster a report speaks for.
 *
 * @param missing members that may have threads or locks which the report lacks
 * @param down nodes that were evicted, and have neither come back nor been retired; their threads are fenced, so nothing is missing
 */
public record Coverage(boolean complete, List<Gap> missing, List<Gap> down) {
    /** A member, and why it is not in the report. */
    public record Gap(String member, String why) {}
}
