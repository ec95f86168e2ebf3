package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.thread.base.LocalMember;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Tells other nodes how far this node's logs have saved, and passes on what they have told. Without that, a record would be carried and
 * logged until each node had saved it for itself, and the sets of hot objects would feed each other.
 *
 * <p>The news is a {@linkplain Records note} before a head's records, so it costs no message. Any of it may be missed.
 * Each save in it is a shard (4 bytes) and a stamp (8).
 */
final class HomeSaves {
    /** The most saves in one note. */
    private static final int RECENT = 32;

    /** By then a record has mostly stopped travelling. */
    private static final long NEWS_NANOS = 10_000_000;

    private static final int SAVE_BYTES = Integer.BYTES + Long.BYTES;

    // This node's latest saves, in a ring.
    private final int[] shards = new int[RECENT];
    private final long[] stamps = new long[RECENT];
    private final long[] savedAtNanos = new long[RECENT];
    private long saves;

    /** For each peer, the count of saves when it was last told. */
    private final Long2LongOpenHashMap told = new Long2LongOpenHashMap();

    private final KnownRecords known;

    HomeSaves(KnownRecords known) {
        this.known = known;
    }

    /** A log of this node has saved its own records up to that stamp. */
    void saved(int shard, long stamp, long now) {
        int slot = slot(saves++);
        shards[slot] = shard;
        stamps[slot] = stamp;
        savedAtNanos[slot] = now;
    }

    /** Writes a note of the news that the peer has not been told, if there is any and the peer is a node. */
    void tell(long peer, LocalMember local, Out set) {
        if (saves > 0 && told.get(peer) != saves) {
            long first = Math.max(told.put(peer, saves), saves - RECENT);
            if (local.isNode(peer)) {
                write(first, local.loop.heldNanos(), set);
            }
        }
    }

    /** The note has the saves from that one on. */
    void write(long first, long now, Out set) {
        set.reserve(Records.NOTE_HEADER_BYTES + RECENT * SAVE_BYTES);
        byte[] note = set.array();
        int start = set.size();
        int at = start + Records.NOTE_HEADER_BYTES;
        for (long save = saves - 1; save >= first && isNews(save, now); save--, at += SAVE_BYTES) {
            Bytes.setI32(note, at, shards[slot(save)]);
            Bytes.setI64(note, at + Integer.BYTES, stamps[slot(save)]);
        }
        if (at > start + Records.NOTE_HEADER_BYTES) {
            Records.setNoteHeader(note, start, at - start);
            set.truncate(at);
        }
    }

    /** Reads the note that the set begins with, if it does, and returns where the records start. */
    int hear(byte[] set) {
        int end = Records.skipNote(set, 0, set.length);
        for (int at = Records.NOTE_HEADER_BYTES; at <= end - SAVE_BYTES; at += SAVE_BYTES) {
            known.raiseMark(Bytes.i32(set, at), Bytes.i64(set, at + Integer.BYTES));
        }
        return end;
    }

    void forgetPeers() {
        told.clear();
    }

    private boolean isNews(long save, long now) {
        return now - savedAtNanos[slot(save)] < NEWS_NANOS;
    }

    private static int slot(long save) {
        return (int) save & (RECENT - 1);
    }
}
