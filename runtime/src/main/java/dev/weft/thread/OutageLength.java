package dev.weft.thread;

/** How long a shard has been out of service. In rising order, which is part of the wire format. */
enum OutageLength {
    NONE,
    SHORT,
    /** Errors for the fault are due. */
    LONG
}
