package dev.weft.thread.state;

/**
 * A job that {@linkplain Attempt attempts} the next stretch of a segment's innermost frame, which is unwound and has been woken. To the
 * protocols the segment only awaits its turn for a Java thread. The trial counts for as long as it is {@linkplain ThreadSegment#trial its segment's}.
 */
public interface Trial {
    /** Whether it has looked at the segment, and so would miss whatever wakes that now. Under the lock. */
    boolean hasBegun();
}
