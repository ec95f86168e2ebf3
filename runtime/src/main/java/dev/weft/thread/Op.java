package dev.weft.thread;

/** What a thread asks of an object's owner. The order is part of the wire format. */
enum Op {
    INVOKE,
    ENTER,
    EXIT,
    WAIT,
    NOTIFY,
    NOTIFY_ALL,
    TOKEN,
    EXISTS,
    DELETE,
    /** Lists one shard's objects of a class. The ref's key is the shard's number. */
    LIST;

    private static final Op[] ALL = values();

    static Op of(int ordinal) {
        return ALL[ordinal];
    }
}
