package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.model.Stamp;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Tells other nodes how far this node's logs have saved, and knows what they have told. Without that, a record would be carried and
 * logged until each node had saved it for itself, and the sets of hot objects would feed each other.
 *
 * <p>The news is a {@linkplain Records#NOTE note} before a head's records, so it costs no message. Any of it may be missed.
 */
final class HomeSaves {
    /** The most saves in one note. */
    private static final int RECENT = 32;

    /** By then a record has mostly stopped travelling. */
    private static final long NEWS_NANOS = 10_000_000;

    // This node's latest saves, in a ring.
    private final int[] shards = new int[RECENT];
    private final long[] stamps = new long[RECENT];
    private final long[] savedAtNanos = new long[RECENT];
    private long saves;

    /** For each peer, the count of saves when it was last told. */
    private final Long2LongOpenHashMap told = new Long2LongOpenHashMap();

    /** For each shard, the highest stamp that its primary has called saved. */
    private long[] heard = new long[0];

    private final Out note = new Out();

    /** A log of this node has saved its own records up to that stamp. */
    void saved(int shard, long stamp, long now) {
        int slot = slot(saves++);
        shards[slot] = shard;
        stamps[slot] = stamp;
        savedAtNanos[slot] = now;
    }

    boolean hasNews(long now) {
        return saves > 0 && isNews(saves - 1, now);
    }

    /** Writes a note of the news that the peer has not been told, if there is any. */
    void tell(long peer, long now, Out set) {
        long first = Math.max(told.put(peer, saves), saves - RECENT);
        note.truncate(0);
        for (long save = saves - 1; save >= first && isNews(save, now); save--) {
            note.varint(shards[slot(save)]).i64(stamps[slot(save)]);
        }
        if (note.size() > 0) {
            set.u8(Records.NOTE).varint(note.size()).raw(note.array(), 0, note.size());
        }
    }

    /** Reads the note that the set begins with, if it does. */
    void hear(byte[] set) {
        if (set[0] != Records.NOTE) {
            return;
        }
        In in = new In(set, 1, set.length - 1);
        int length = in.count();
        for (in.reset(set, in.skip(length), length); in.remaining() > 0; ) {
            int shard = in.count();
            if (shard >= heard.length) {
                heard = Arrays.copyOf(heard, shard + 1);
            }
            heard[shard] = Math.max(heard[shard], in.i64());
        }
    }

    /** A later term may have lost the record, so only news of its own term counts. */
    boolean covers(int shard, long stamp) {
        return shard < heard.length && stamp <= heard[shard] && Stamp.term(stamp) == Stamp.term(heard[shard]);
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
