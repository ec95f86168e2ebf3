package dev.weft.thread.state;

/** What the outcome of a transaction's operation says of the whole transaction. The order is part of the wire format. */
public enum CallKind {
    /** Nothing. */
    ORDINARY,
    /** If it returns, so does the body. */
    LAST,
    /** The same, and if it throws, so does the body. */
    DECISIVE
}
