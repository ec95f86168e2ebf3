package dev.weft.thread.message;

/** What a thread asks of an object's owner. The order is part of the wire format. */
public enum Op {
    INVOKE,
    ENTER,
    EXIT,
    WAIT,
    NOTIFY,
    NOTIFY_ALL,
    TOKEN,
    EXISTS,
    DELETE,
    /** See {@code RemoteHold}. */
    INVOKE_IN_HOLD,
    /** As {@link #INVOKE}, but the reply is empty if the object does not exist. */
    INVOKE_EXISTING,
    /** Lists one shard's objects of a class. From here on, the ref's key is a shard's number. */
    LIST,
    IS_EMPTY,
    /** See {@code BackupExports} for these three. */
    CUT,
    RESUME,
    EXPORT,
    IMPORT,
    /** These two write and delete the keys of {@link dev.weft.timers.WakeUpKey}. */
    KEEP_WAKE_UPS,
    DROP_WAKE_UPS,
    /** Whether the shard's primary has a shared class for the objects that are stored under the name in the payload. */
    HAS_CLASS;

    private static final Op[] ALL = values();

    public boolean isForShard() {
        return ordinal() >= LIST.ordinal();
    }

    /** Whether a cluster performs it while a backup is being restored. */
    public boolean isForRestore() {
        return this == IS_EMPTY || this == HAS_CLASS || this == IMPORT;
    }

    static Op of(int ordinal) {
        return ALL[ordinal];
    }
}
