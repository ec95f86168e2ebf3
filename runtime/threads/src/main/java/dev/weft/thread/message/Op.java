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

    private enum Target {
        OBJECT,
        SHARD,
        MEMBER
    }

    private final int tag;
    private final Target target;
    private final boolean isForRestore;

    private Op(int tag, Target target, boolean isForRestore) {
        this.tag = tag;
        this.target = target;
        this.isForRestore = isForRestore;
    }

    public static Op onObject(int tag) {
        return new Op(tag, Target.OBJECT, false);
    }

    /** The key of its ref is a shard's number. */
    public static Op onShard(int tag) {
        return new Op(tag, Target.SHARD, false);
    }

    /** As {@link #onShard}, but a cluster performs it even while a backup is being restored. */
    public static Op forRestore(int tag) {
        return new Op(tag, Target.SHARD, true);
    }

    /** The key of its ref is the incarnation of a member in the thread's call chain. */
    public static Op onMember(int tag) {
        return new Op(tag, Target.MEMBER, false);
    }

    /** Its byte on the wire. */
    public int tag() {
        return tag;
    }

    public boolean isForShard() {
        return target == Target.SHARD;
    }

    public boolean isForMember() {
        return target == Target.MEMBER;
    }

    public boolean isForRestore() {
        return isForRestore;
    }
}
