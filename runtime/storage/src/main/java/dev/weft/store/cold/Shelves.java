package dev.weft.store.cold;

import dev.weft.store.memory.MemoryBudget;
import java.util.List;

/** What this package needs of the store around it. */
public interface Shelves {
    /** In a new list, and the same order each time. */
    List<Shelf> all();

    /** The part of their tables' bytes that is of warm entries. */
    long warmBytes();

    /** What the staged copies take, which the budget leaves out. */
    MemoryBudget.Amount stagedMemory();

    /** Runs the action once the log has every change so far on disk, and not inside this call. */
    void whenDurable(Runnable action);

    /** Whether the log's disk takes writes, and keeps up. */
    boolean isLogSound();

    /** About how much more of the disk the log may come to need. */
    long logReserve();
}
