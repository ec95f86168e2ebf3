package dev.weft.store.log;

import dev.weft.loop.Loop;
import dev.weft.store.cold.Shelf;
import dev.weft.store.cold.Shelves;
import dev.weft.store.memory.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A {@link LogStore} as its cold values see it. */
final class StoreShelves implements Shelves {
    /** A node with a large memory and a small disk needs its values to go cold more than any other, since each takes less of the disk then. */
    private static final long MOST_RESERVE_BYTES = 8L << 30;

    private record Waiter(long position, Runnable action) {}

    private final Loop loop;
    private final Copies copies;
    private final Log log;
    private final Contents contents;
    private final LogStore.Sizes sizes;
    private final List<Shelf> staged = new ArrayList<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    StoreShelves(Loop loop, Copies copies, Contents contents, LogStore.Sizes sizes) {
        this.loop = loop;
        this.copies = copies;
        this.log = copies.log;
        this.contents = contents;
        this.sizes = sizes;
    }

    void addStaged(Shelf shelf) {
        staged.removeIf(Shelf::isGone);
        staged.add(shelf);
    }

    @Override
    public List<Shelf> all() {
        staged.removeIf(Shelf::isGone);
        List<Shelf> all = new ArrayList<>(staged);
        all.addAll(copies.all());
        return all;
    }

    @Override
    public long warmBytes() {
        return contents.warmBytes();
    }

    @Override
    public MemoryBudget.Amount stagedMemory() {
        return contents.stagedMemory();
    }

    @Override
    public void whenDurable(Runnable action) {
        copies.passOn();
        if (log.durable() == log.appended()) {
            loop.execute(action);
        } else {
            waiters.add(new Waiter(log.appended(), action));
        }
    }

    void committed(long position) {
        while (!waiters.isEmpty() && waiters.element().position <= position) {
            waiters.remove().action.run();
        }
    }

    @Override
    public boolean isLogSound() {
        return log.failure() == null && !log.congested();
    }

    @Override
    public long logReserve() {
        return Math.min(3 * contents.imageBytes(), MOST_RESERVE_BYTES) + 4L * sizes.maxSegment();
    }
}
