package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import dev.weft.store.table.ColdEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Writes and deletes the files of cold values, one job at a time.
 *
 * <p>No table points at a value until that and its file's name are durable. A file is only appended to, and never again after a failure or a restart.
 * It is deleted only once the log durably says that nothing points into it. So whatever prefix of the log a crash leaves, its files are whole.
 */
final class ColdFiles {
    private static final Logger LOG = LoopLog.of(ColdFiles.class);

    private static final int NONE = 0;

    /** As for the log's files, since a burst of deletions can hold up every sync. */
    private static final long NANOS_PER_DELETED_BYTE = 8;

    private final Loop loop;
    private final Disk disk;
    private final Background worker;
    private final Shelves shelves;
    private final int fileBytes;

    /** Of the files that have not been retired. */
    private final TreeMap<Integer, Long> sizes;

    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private boolean isWorking;
    private int nextNumber;
    private int current = NONE;

    /** The file of a batch that is not yet committed in full. */
    private int inUse = NONE;

    private long bytes;
    private long nextDeletionNanos;
    private boolean hasFailed;
    private long mostBytes = Long.MAX_VALUE;

    /** The last batch that had to leave the log's reserve was not written. */
    private boolean isShortOfDisk;

    /** @param highestNumber of any file that is there, or that a table points into */
    ColdFiles(
            Loop loop,
            Disk disk,
            Background worker,
            Shelves shelves,
            int fileBytes,
            SortedMap<Integer, Long> found,
            int highestNumber) {
        this.loop = loop;
        this.disk = disk;
        this.worker = worker;
        this.shelves = shelves;
        this.fileBytes = fileBytes;
        this.sizes = new TreeMap<>(found);
        this.nextNumber = highestNumber + 1;
        this.bytes = found.values().stream().mapToLong(Long::longValue).sum();
        this.nextDeletionNanos = loop.nanoTime();
    }

    SortedMap<Integer, Long> sizes() {
        return Collections.unmodifiableSortedMap(sizes);
    }

    long bytes() {
        return bytes;
    }

    void limit(long most) {
        mostBytes = most;
    }

    boolean isAtLimit() {
        return bytes >= mostBytes;
    }

    /** Whether there are files, and they can take no more values. */
    boolean areFull() {
        return bytes > 0 && (isShortOfDisk || isAtLimit());
    }

    /** As the next, and it leaves the log its whole reserve. */
    void append(Batch batch, Consumer<Boolean> outcome) {
        append(batch, shelves.logReserve(), worked -> {
            isShortOfDisk = !worked;
            outcome.accept(worked);
        });
    }

    /**
     * Writes and commits the batch, and then says whether that worked.
     *
     * @param reserve it fails if it would leave less of the disk than this
     */
    void append(Batch batch, long reserve, Consumer<Boolean> outcome) {
        enqueue(() -> {
            if (current == NONE || sizes.getOrDefault(current, 0L) >= fileBytes) {
                current = nextNumber++;
            }
            int file = current;
            long offset = sizes.getOrDefault(file, 0L);
            inUse = file;
            worker.start(() -> write(batch, file, offset, reserve), failure -> {
                if (failure == null) {
                    hasFailed = false;
                    sizes.put(file, offset + batch.bytes());
                    bytes += batch.bytes();
                    commit(batch, ColdEntry.location(file, offset), outcome);
                } else {
                    failed(failure);
                    end(outcome, false);
                }
            });
            worker.await();
        });
    }

    private void write(Batch batch, int file, long offset, long reserve) throws IOException {
        long free = disk.freeBytes();
        if (free - batch.bytes() < reserve) {
            throw new IOException("it has " + (free >> 20) + " MB left, and the log may need " + (reserve >> 20));
        }
        try {
            try (Disk.File open = disk.open(ColdFile.name(file))) {
                batch.write(open, offset);
                open.sync();
            }
            if (offset == 0) {
                disk.syncFolder();
            }
        } catch (IOException e) {
            if (offset == 0) {
                disk.delete(ColdFile.name(file));
            }
            throw e;
        }
    }

    private void failed(Throwable failure) {
        current = NONE;
        if (!hasFailed) {
            LOG.error(
                    "Cannot move unused states to {}: {}. They stay in memory, and once that is full, no state may grow",
                    disk,
                    "" + failure);
        }
        hasFailed = true;
    }

    private void commit(Batch batch, long location, Consumer<Boolean> outcome) {
        if (batch.commitSome(location)) {
            loop.schedule(0, () -> commit(batch, location, outcome));
        } else {
            end(outcome, true);
        }
    }

    private void end(Consumer<Boolean> outcome, boolean worked) {
        inUse = NONE;
        next();
        outcome.accept(worked);
    }

    /** No later batch goes to that file. */
    void close(int file) {
        current = current == file ? NONE : current;
    }

    /** Deletes a file into which no table points, unless one is about to. */
    void retire(int file) {
        Long size = file == inUse ? null : sizes.remove(file);
        if (size != null) {
            close(file);
            bytes -= size;
            shelves.whenDurable(() -> deleteInTurn(file, size));
        }
    }

    private void deleteInTurn(int file, long size) {
        long wait = Math.max(0, nextDeletionNanos - loop.nanoTime());
        nextDeletionNanos = loop.nanoTime() + wait + size * NANOS_PER_DELETED_BYTE;
        loop.schedule(wait, () -> enqueue(() -> delete(file, size)));
    }

    private void delete(int file, long size) {
        worker.start(() -> disk.delete(ColdFile.name(file)), (@Nullable Throwable failure) -> {
            if (failure != null) {
                // It is retired again.
                sizes.put(file, size);
                bytes += size;
            }
            next();
        });
        worker.await();
    }

    private void enqueue(Runnable job) {
        jobs.add(job);
        if (!isWorking) {
            next();
        }
    }

    private void next() {
        Runnable job = jobs.poll();
        isWorking = job != null;
        if (job != null) {
            job.run();
        }
    }
}
