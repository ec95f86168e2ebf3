package dev.weft.store.log;

import dev.weft.model.Records;
import dev.weft.store.Store.RecordReader;
import dev.weft.store.Store.Scan;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.Change;
import dev.weft.store.table.Lookahead;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableBuilder;
import dev.weft.store.table.TableScan;
import dev.weft.wire.Bytes;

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
            catchUp(new Lookahead());
        }
        return table;
    }

    boolean isCaughtUp() {
        return putOffBytes == 0;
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

    /** Applies a run of records at a restart, which keeps no tail. */
    void apply(Slice run, boolean keep) {
        for (Records records = new Records().over(run.array(), run.offset(), run.length()); records.next(); ) {
            Change.apply(table, run.array(), records.offset(), keep);
            stamp = records.stamp();
        }
    }

    /** Takes one or more of another copy's records from that range, and returns where they end. */
    int follow(byte[] run, int from, int limit, int tailLimit, Lookahead lookahead) {
        int at = from;
        long last = stamp;
        while (at < limit) {
            int end = Records.end(run, at, limit);
            if (end - at > tailLimit || Records.stamp(run, at) != last + 1 || !Change.isRoutine(table, run, at, end)) {
                break;
            }
            last++;
            at = end;
        }
        if (at == from) {
            return applyNow(run, from, Records.end(run, from, limit), tailLimit);
        }
        stamp = last;
        int size = tail.add(run, from, at - from, tailLimit);
        putOffBytes += at - from;
        if (putOffBytes >= PUT_OFF_BYTES || size > tailLimit) {
            catchUp(lookahead);
            limitTail(size, tailLimit);
        }
        return at;
    }

    private int applyNow(byte[] run, int at, int end, int tailLimit) {
        long next = Records.stamp(run, at);
        if (next != stamp + 1 && !(next > stamp && Records.kind(run, at) == Change.START)) {
            throw new IllegalArgumentException("a copy at stamp " + stamp + " was given " + next);
        }
        Change.apply(table(), run, at, end - at > Bytes.HUGE);
        stamp = next;
        addToTail(run, at, end - at, tailLimit);
        return end;
    }

    /** The table has these records, and they end at the stamp. The tail keeps between one and two times the limit. */
    void addToTail(byte[] run, int offset, int length, int limit) {
        if (Tail.isTooLong(length, limit)) {
            startTail();
        } else {
            limitTail(tail.add(run, offset, length, limit), limit);
        }
    }

    private void limitTail(int size, int limit) {
        if (size > limit) {
            tail.rotate(stamp, limit);
        }
    }

    private void catchUp(Lookahead lookahead) {
        byte[] run = tail.array();
        int end = tail.size();
        for (int at = end - putOffBytes; at < end; at += Records.length(run, at)) {
            if (Change.hasKey(run, at)) {
                lookahead.add(table, Change.hashOfKey(run, at));
            }
        }
        lookahead.fetch();
        for (; putOffBytes > 0; putOffBytes -= Records.length(run, end - putOffBytes)) {
            Change.apply(table, run, end - putOffBytes, false);
        }
    }

    boolean replay(long after, RecordReader reader) {
        return tail.replay(after, reader);
    }

    /** For this node's own log, so it reads no cold value. */
    Scan scan() {
        TableScan scan = new TableScan(table, () -> stamp);
        return (chunk, maxBytes) -> {
            var _ = table();
            return scan.next(chunk, maxBytes);
        };
    }

    /** It may leave out the changes that are put off. */
    long warmBytes() {
        return table.cold.warmBytes();
    }

    long coldCount() {
        return table.cold.count();
    }
}
