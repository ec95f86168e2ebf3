package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How far a scan of one shard has got. It travels with each page, so no node remembers a scan, and the next primary can go on with it. The shard's keys
 * are listed in shares. A key is always in the same share, and no share is listed twice, so no object comes twice.
 */
public final class ScanCursor {
    /** About how many keys are listed under one hold of the lock. */
    private static final int KEYS_OF_A_SHARE = 512;

    /** It is 0 until the first primary has chosen it. */
    private int shares;

    private int nextShare;

    /** Listed, and not yet looked at. */
    private final Deque<Ref> keys = new ArrayDeque<>();

    /** At the start of a shard. */
    public ScanCursor() {}

    /** One that has only this object ahead of it. */
    public static ScanCursor at(Ref object) {
        ScanCursor cursor = new ScanCursor();
        cursor.shares = 1;
        cursor.nextShare = 1;
        cursor.keys.add(object);
        return cursor;
    }

    public boolean isAtEnd() {
        return keys.isEmpty() && shares > 0 && nextShare == shares;
    }

    /** Lists the next share, unless keys of the last are left. Under the lock. */
    void fill(Shards shards, int shard, byte[] prefix) {
        if (shares == 0) {
            shares = Math.toIntExact(shards.count(shard, prefix) / KEYS_OF_A_SHARE + 1);
        }
        if (keys.isEmpty() && nextShare < shares) {
            keys.addAll(shards.refs(shard, prefix, nextShare++, shares));
        }
    }

    /** In the order in which they are taken. */
    Iterable<Ref> listed() {
        return keys;
    }

    boolean hasListed() {
        return !keys.isEmpty();
    }

    Ref next() {
        return keys.element();
    }

    Ref take() {
        return keys.remove();
    }

    void putBack(Ref key) {
        keys.addFirst(key);
    }

    public void write(Out out) {
        out.varint(shares).varint(nextShare).varint(keys.size());
        keys.forEach(key -> key.write(out));
    }

    public static ScanCursor read(In in) {
        ScanCursor cursor = new ScanCursor();
        cursor.shares = in.count();
        cursor.nextShare = in.count();
        for (int left = in.count(); left > 0; left--) {
            cursor.keys.add(Ref.read(in));
        }
        return cursor;
    }
}
