package dev.weft.store.log;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * What a log record does. Each is its type's ordinal, a shard, a length and a body, so the order here is part of the
 * stored format. Up to format 3 a stamp came before the length.
 */
enum RecordType {
    /** The body is the node's metadata. */
    NODE_META,
    /** An empty copy replaces the shard's. */
    CREATE,
    DROP,
    /** The body is the copy's metadata. */
    META,
    /** The body is a run of the copy's {@linkplain dev.weft.model.Records records}. Up to format 3 it was one change. */
    CHANGE,
    /** A snapshot of the copy begins. Its chunks are mixed with the copy's changes. */
    SNAPSHOT,
    SNAPSHOT_CHUNK,
    /** The body is the copy's metadata. The copy no longer needs the log before its {@link #SNAPSHOT}. */
    SNAPSHOT_END,
    /** A copy from a peer begins. It has changes of its own. */
    STAGE,
    STAGED_CHUNK,
    STAGED_CHANGE,
    /** The staged copy replaces the shard's. The body is its metadata. */
    COMMIT,
    /** The body is a {@linkplain dev.weft.store.table.ColdPart local record} of the copy. */
    LOCAL,
    STAGED_LOCAL;

    private static final RecordType[] ALL = values();

    /** The body must follow. */
    void writeHead(Out out, int shard, int bodyLength) {
        out.u8(ordinal()).varint(shard).varint(bodyLength);
    }

    static RecordType read(In in) {
        return ALL[in.u8()];
    }
}
