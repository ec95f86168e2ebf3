package dev.weft.thread.message;

/** How long a shard has been out of service. In rising order, which is part of the wire format. */
public enum OutageLength {
    NONE,
    SHORT,
    /** Errors for the fault are due. */
    LONG
}
