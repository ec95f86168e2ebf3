package dev.weft.store.cold;

import dev.weft.model.Ref;
import dev.weft.store.table.Table;

/** A table whose values may go cold, with its way to the log. It is a copy's or a staged copy's. */
public interface Shelf {
    int shard();

    /** With every change so far. */
    Table table();

    /** Whether it has been dropped, replaced or committed. */
    boolean isGone();

    /** Logs a local record that the table has just taken, behind every change so far. The rest completes the record, and never changes. */
    void logLocally(byte[] record, byte[] rest);

    /** The key's value cannot be read here. */
    void lacks(Ref key);
}
