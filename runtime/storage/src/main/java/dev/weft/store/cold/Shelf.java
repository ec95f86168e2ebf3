package dev.weft.store.cold;

import dev.weft.model.Ref;
import dev.weft.store.table.ColdEntry;
import dev.weft.store.table.Table;
import org.jspecify.annotations.Nullable;

/** A table whose values may go cold, with its way to the log. It is a copy's or a staged copy's. */
public interface Shelf {
    int shard();

    /** With every change so far. */
    Table table();

    /** Whether it has been dropped, replaced or committed. */
    boolean isGone();

    /** The key's entry, if it is cold and has changes that are put off. */
    default @Nullable ColdEntry withPutOffChanges(Ref key) {
        ColdEntry entry = isGone() ? null : table().cold.find(key);
        return entry != null && table().cold.hasPutOffChanges(entry) ? entry : null;
    }

    /** Logs a local record that the table has just taken, behind every change so far. The rest completes the record, and never changes. */
    void logLocally(byte[] record, byte[] rest);

    /** The key's value cannot be read here. */
    void lacks(Ref key);
}
