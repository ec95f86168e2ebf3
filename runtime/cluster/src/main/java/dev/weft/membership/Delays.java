package dev.weft.membership;

/**
 * What a call that came to this member at a random moment of the last ten seconds would have met.
 *
 * @param unreadMicros the mean time until the loop had read it
 * @param queuedMicros the mean time that it then waited for its turn
 * @param longestMicros the most of the two together
 * @param stalledPercent how much of the time the loop has stood still, in gaps that its own work does not explain
 * @param commitMicros the mean time of its log's small commits
 * @param roundTripMicros the mean time in which the quickest controller has answered
 */
public record Delays(
        long unreadMicros,
        long queuedMicros,
        long longestMicros,
        long stalledPercent,
        long commitMicros,
        long roundTripMicros) {
    public static final Delays NONE = new Delays(0, 0, 0, 0, 0, 0);
}
