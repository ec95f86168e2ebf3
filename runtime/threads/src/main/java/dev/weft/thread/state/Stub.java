package dev.weft.thread.state;

/**
 * A frame whose object has gone home without it; see {@code docs/internals/moving.md}.
 *
 * @param frame all that the application needs to resume it
 * @param blocks how many {@code synchronized} blocks on its own object it is in
 * @param ticket its place among the object's waiters, or {@link #NO_TICKET}
 * @param tailsAcceptedBy a member that has said that it can finish the tails which wait for the frame's result, or 0
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Stub(byte[] frame, int blocks, int ticket, long tailsAcceptedBy) {
    public static final int NO_TICKET = -1;
}
