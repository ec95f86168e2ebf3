package dev.weft.store.log;

import dev.weft.store.table.Change;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableBuilder;
import dev.weft.store.table.TableScan;
import dev.weft.wire.Bytes;

/** What the log says of one shard copy. */
final class CopyState {
    final Table table;
    long stamp;
    byte[] meta;

    /** The log position from which the copy can be rebuilt. Only {@link Contents} changes it. */
    long base;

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

    void apply(long changeStamp, byte[] change, int offset, int length, boolean keep) {
        Change.apply(table, changeStamp, change, offset, length, keep);
        stamp = changeStamp;
    }

    TableScan scan() {
        return new TableScan(table, () -> stamp);
    }
}
