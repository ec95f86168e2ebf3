package dev.weft.values.format;

/** How large a graph may be. */
public final class SizeLimits {
    /** The most bytes that one call's arguments, or its result, may take. */
    public static final int MAX_CALL_BYTES = 32 << 20;

    /** The most bytes that one object's state may take. */
    public static final int MAX_STATE_BYTES = 128 << 20;

    /** The most places that a graph's ArrayBlockingQueues may have: empty ones take memory, but no bytes. */
    public static final int MAX_QUEUE_PLACES = 1 << 22;

    private SizeLimits() {}
}
