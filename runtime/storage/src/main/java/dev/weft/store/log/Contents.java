package dev.weft.store.log;

import dev.weft.store.memory.MemoryBudget.Amount;
import dev.weft.store.table.Pages;
import dev.weft.store.table.TableBuilder;
import dev.weft.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All that the log stands for, and how far back in the log each part starts. What leaves it gives back its memory. */
final class Contents {
    private static final long UNKNOWN = -1;

    final Pages pages;

    private final TreeMap<Integer, CopyState> copies = new TreeMap<>();
    private final TreeMap<Integer, TableBuilder> staged = new TreeMap<>();
    private byte[] meta = Bytes.NONE;

    /** The position of the record that holds {@link #meta}, if there is one. */
    private long metaBase = Long.MAX_VALUE;

    /** Each commit needs it, and it seldom changes. */
    private long oldestBase = UNKNOWN;

    Contents(Pages pages) {
        this.pages = pages;
    }

    /** By shard, ascending. */
    Map<Integer, CopyState> copies() {
        return Collections.unmodifiableMap(copies);
    }

    /** What the tables take, those of staged copies too. */
    Amount memory() {
        long heap = pages.heapBytes();
        for (TableBuilder image : staged.values()) {
            heap += image.pendingBytes();
        }
        return new Amount(heap, pages.bytesSpokenFor());
    }

    /** About how much of that the staged copies take. */
    Amount stagedMemory() {
        Amount sum = Amount.NONE;
        for (TableBuilder image : staged.values()) {
            long heap = image.table.heapBytes();
            sum = sum.plus(new Amount(heap + image.pendingBytes(), Math.max(0, image.table.bytes() - heap)));
        }
        return sum;
    }

    /** With null, the shard has no copy. */
    void setCopy(int shard, @Nullable CopyState copy) {
        CopyState old = copy == null ? copies.remove(shard) : copies.put(shard, copy);
        if (old != null) {
            old.clear();
        }
        oldestBase = UNKNOWN;
    }

    /** The copy can be rebuilt from that position on. */
    void rebase(CopyState copy, long base) {
        copy.base = base;
        oldestBase = UNKNOWN;
    }

    @Nullable
    TableBuilder staged(int shard) {
        return staged.get(shard);
    }

    boolean isFirstStaged(int shard) {
        return staged.lowerKey(shard) == null;
    }

    /** With null, the shard has no staged copy. */
    void setStaged(int shard, @Nullable TableBuilder image) {
        TableBuilder old = image == null ? staged.remove(shard) : staged.put(shard, image);
        if (old != null) {
            old.table.clear();
        }
        oldestBase = UNKNOWN;
    }

    /** Makes the shard's staged image its copy. */
    CopyState commitStaged(int shard, TableBuilder image, byte[] itsMeta) {
        CopyState copy = new CopyState(image, itsMeta);
        staged.remove(shard);
        setCopy(shard, copy);
        return copy;
    }

    void clearStaged() {
        while (!staged.isEmpty()) {
            setStaged(staged.firstKey(), null);
        }
    }

    byte[] meta() {
        return meta;
    }

    long metaBase() {
        return metaBase;
    }

    void setMeta(byte[] bytes, long position) {
        meta = bytes;
        metaBase = position;
        oldestBase = UNKNOWN;
    }

    /** The oldest position that a restart would need, or {@code end} if it needs none. */
    long floor(long end) {
        if (oldestBase == UNKNOWN) {
            oldestBase = metaBase;
            for (CopyState copy : copies.values()) {
                oldestBase = Math.min(oldestBase, copy.base);
            }
            for (TableBuilder image : staged.values()) {
                oldestBase = Math.min(oldestBase, image.base);
            }
        }
        return Math.min(end, oldestBase);
    }

    /** What the tables' warm entries take. */
    long warmBytes() {
        long bytes = 0;
        for (CopyState copy : copies.values()) {
            bytes += copy.warmBytes();
        }
        for (TableBuilder image : staged.values()) {
            bytes += image.table.cold.warmBytes();
        }
        return bytes;
    }

    /** The numbers of the files that the copies' cold entries point into. */
    IntSet coldFiles() {
        IntSet files = new IntOpenHashSet();
        copies.values()
                .forEach(copy -> files.addAll(copy.table().cold.bytesByFile().keySet()));
        return files;
    }

    /** No less than a snapshot of everything takes in the log. */
    long imageBytes() {
        long bytes = meta.length;
        for (CopyState copy : copies.values()) {
            bytes += copy.imageBytes();
        }
        for (TableBuilder image : staged.values()) {
            bytes += image.table.imageBytes();
        }
        return bytes;
    }
}
