package dev.weft.replication;

import dev.weft.wire.Bytes;
import dev.weft.wire.Out;

/**
 * The kinds of item in a message between copies. Every item has a shard, a session, a number and a body, so that one
 * from an ended session can be passed over. A session is one attempt of one leader to feed one copy. The order here is
 * part of the wire format.
 */
enum Item {
    /** The receiver is to sync its log now, and then send its acknowledgements. It belongs to no shard or session. */
    SYNC,
    /** Number: by how many bytes the states on the sender may still grow, or -1 if not even by a load. It belongs to no shard or session either. */
    ROOM,
    /** Asks a shard's primary where a past term ended, for {@link OldVersions}. Number: the term. It has no session. */
    ASK_CUT,
    /** Answers that. Number: the term's last stamp that counts as saved. */
    CUT,
    /** Number: 1 while the sender is {@linkplain Crowding crowded}, and then 0. It belongs to no shard or session. */
    CROWDED,
    /** Asks any copy for a value, for {@link Mending}. Body: the key. It has no session. */
    ASK_VALUE,
    /** Answers that. Number: the version. Body: the copy's mark if that is from after an upgrade, the key, and the value. */
    VALUE,
    /** Opens a session. Number: the term. Body: the leader's stamp, and its last write. */
    PROBE,
    /** Body: records in a row. The start of a term comes alone. */
    RECORDS,
    /** The records before this brought the copy up to all that the leader had. */
    CAUGHT_UP,
    /** A full copy follows. */
    COPY_START,
    /** Body: a part of the full copy. Number: 1 if the next one's answer is to stand for this one too. */
    CHUNK,
    /** As {@link #CAUGHT_UP}, for a full copy. Body: the cuts. */
    COPY_END,
    /** Ends a hand-over's old term. Number: its last stamp. Body: see {@link Service#handOver}. */
    NOTE,
    /** The voters have changed. Number: the new replica-set version. */
    REPLICA_SET,

    /** As {@link #RECORDS}, for one that the probe showed the leader to lack. These come just before the position. */
    MISSED,
    /** Answers a probe. Number: the copy's stamp. Body: whether it is intact, whether it has room, its last write, and whether it needs every value. */
    POSITION,
    /** Number: the stamp up to which the copy is on disk. */
    ACK,
    /** A chunk is on disk. Number: 1 if the node is short of cores. */
    CHUNK_TAKEN,
    /** The node has that replica-set version on disk. */
    REPLICA_SET_STORED,
    /** The copy has ended the session, as too much awaits its disk, or it cannot take the full copy. */
    NO_ROOM;

    static final byte[] NO_BODY = {};

    static final int HEAD_BYTES = 24;

    private static final int LENGTH = 4;
    private static final int SESSION = 8;
    private static final int NUMBER = 16;
    private static final Item[] ALL = values();

    // An item is kind:u8 shard:u24 length:i32 session:i64 number:i64 body. These methods take where it starts.

    static Item kind(byte[] items, int at) {
        return ALL[items[at]];
    }

    static int shard(byte[] items, int at) {
        return Bytes.i32(items, at) >>> Byte.SIZE;
    }

    static int bodyLength(byte[] items, int at) {
        return Bytes.i32(items, at + LENGTH);
    }

    static long session(byte[] items, int at) {
        return Bytes.i64(items, at + SESSION);
    }

    static long number(byte[] items, int at) {
        return Bytes.i64(items, at + NUMBER);
    }

    /** The body must follow. */
    @SuppressWarnings("EnumOrdinal")
    Out writeHead(Out out, int shard, long session, long number, int bodyLength) {
        out.reserve(HEAD_BYTES);
        byte[] items = out.array();
        int at = out.size();
        Bytes.setI64(items, at, ordinal() | (long) shard << Byte.SIZE | (long) bodyLength << Integer.SIZE);
        Bytes.setI64(items, at + SESSION, session);
        Bytes.setI64(items, at + NUMBER, number);
        out.truncate(at + HEAD_BYTES);
        return out;
    }

    boolean isLazy() {
        return this == RECORDS || this == ACK;
    }

    boolean isForLeader() {
        return this == ACK || (this != RECORDS && compareTo(MISSED) >= 0);
    }
}
