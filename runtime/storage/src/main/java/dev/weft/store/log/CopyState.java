package dev.weft.store.log;

import dev.weft.store.Store.ChangeReader;
import dev.weft.store.Store.Scan;
import dev.weft.store.table.Change;
import dev.weft.store.table.Lookahead;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableBuilder;
import dev.weft.store.table.TableScan;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;

/**
 * What the log says of one shard copy.
 *
 * <p>Applying one change alone is a chain of cache misses, and nobody reads a backup. So the commonest changes are <em>put off</em>:
 * they wait at the end of the {@link Tail} until there are many, or until the table is needed. Their misses then overlap.
 */
final class CopyState {
    /** About 150 writes with their guests, which hold the loop for under 0.1 ms. */
    private static final int PUT_OFF_BYTES = 32 << 10;

    long stamp;
    byte[] meta;

    /** The log position from which the copy can be rebuilt. Only {@link Contents} changes it. */
    long base;

    private final Table table;
    private Tail tail = new Tail(0);

    /** How many of the tail's last bytes are of changes that the table lacks. */
    private int putOffBytes;

    CopyState(Pages pages, long base) {
        this.table = new Table(pages);
        this.meta = Bytes.NONE;
        this.base = base;
    }

    CopyState(TableBuilder image, byte[] meta) {
        if (!image.complete()) {
            throw new IllegalStateException("the copy's last chunk has not come");
        }
        this.table = image.table;
        this.stamp = image.stamp();
        this.meta = meta;
        this.base = image.base;
    }

    /** With every change so far. */
    Table table() {
        if (putOffBytes > 0) {
            catchUp();
        }
        return table;
    }

    boolean isCaughtUp() {
        return putOffBytes == 0;
    }

    long guestBytes() {
        return table.guests.bytes();
    }

    /** About what a snapshot takes in the log. */
    long imageBytes() {
        return table.imageBytes() + putOffBytes + meta.length;
    }

    /** Gives back the table's memory. */
    void clear() {
        putOffBytes = 0;
        table.clear();
    }

    /** The tail starts here, with no change in it. */
    void startTail() {
        tail = new Tail(stamp);
    }

    /** For a restart, which keeps no tail. */
    void apply(long changeStamp, byte[] change, int offset, int length, boolean keep) {
        Change.apply(table(), changeStamp, change, offset, length, keep);
        stamp = changeStamp;
    }

    /** Takes another copy's change. The tail keeps between one and two times the limit. */
    void follow(long changeStamp, byte[] change, int offset, int length, int tailLimit) {
        if (length > tailLimit || !Change.isRoutine(table, change, offset, length)) {
            apply(changeStamp, change, offset, length, length > Bytes.HUGE);
            addToTail(change, offset, length, tailLimit);
            return;
        }
        stamp = changeStamp;
        int before = tail.size();
        tail.add(stamp, change, offset, length, tailLimit);
        putOffBytes += tail.size() - before;
        if (putOffBytes >= PUT_OFF_BYTES) {
            catchUp();
        }
        limitTail(tailLimit);
    }

    /** The change has just been made to the {@link #table}. */
    void wrote(long changeStamp, Change change, int tailLimit) {
        stamp = changeStamp;
        if (change.rest().length == 0) {
            addToTail(change.head().array(), 0, change.length(), tailLimit);
        } else {
            startTail();
        }
    }

    private void addToTail(byte[] change, int offset, int length, int limit) {
        if (Tail.isTooLong(length, limit)) {
            startTail();
        } else {
            tail.add(stamp, change, offset, length, limit);
            limitTail(limit);
        }
    }

    private void limitTail(int limit) {
        if (tail.size() > limit) {
            var _ = table();
            tail.rotate(stamp, limit);
        }
    }

    private void catchUp() {
        int from = tail.size() - putOffBytes;
        Lookahead lookahead = new Lookahead();
        In in = new In(Bytes.NONE);
        tail.readFrom(from, (_, change, offset, length) -> {
            if (Change.hasKey(change, offset, length)) {
                lookahead.add(table, Change.hashOfKey(in.reset(change, offset, length)));
            }
        });
        lookahead.fetch();
        tail.readFrom(from, (its, change, offset, length) -> Change.apply(table, its, change, offset, length, false));
        putOffBytes = 0;
    }

    boolean replay(long after, ChangeReader reader) {
        return tail.replay(after, reader);
    }

    Scan scan() {
        TableScan scan = new TableScan(table, () -> stamp);
        return (chunk, maxBytes) -> {
            var _ = table();
            return scan.next(chunk, maxBytes);
        };
    }
}
