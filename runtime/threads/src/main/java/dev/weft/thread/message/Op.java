package dev.weft.thread.message;

/**
 * What a thread asks of an object's owner, or of a shard's primary. Each is one constant, so {@code ==} compares them.
 * The four here are those that the way to the owner treats specially. Every other is declared beside its handler, as in
 * {@code call.DirectoryOps}.
 */
public final class Op {
    public static final Op INVOKE = onObject(0);
    public static final Op ENTER = onObject(1);
    public static final Op EXIT = onObject(2);
    public static final Op WAIT = onObject(3);

    private final int tag;
    private final boolean isForShard;
    private final boolean isForRestore;

    private Op(int tag, boolean isForShard, boolean isForRestore) {
        this.tag = tag;
        this.isForShard = isForShard;
        this.isForRestore = isForRestore;
    }

    public static Op onObject(int tag) {
        return new Op(tag, false, false);
    }

    /** The key of its ref is a shard's number. */
    public static Op onShard(int tag) {
        return new Op(tag, true, false);
    }

    /** As {@link #onShard}, but a cluster performs it even while a backup is being restored. */
    public static Op forRestore(int tag) {
        return new Op(tag, true, true);
    }

    /** Its byte on the wire. */
    public int tag() {
        return tag;
    }

    public boolean isForShard() {
        return isForShard;
    }

    public boolean isForRestore() {
        return isForRestore;
    }
}
