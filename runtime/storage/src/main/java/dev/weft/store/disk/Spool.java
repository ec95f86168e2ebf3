package dev.weft.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pages of bytes in a file for a while, to spare the heap. Every method runs under the loop lock, and none waits for the disk.
 *
 * <p>A page stays in the heap until it has been written, and for good if that fails. Nothing here need outlast the process, so nothing
 * is synced. The file is deleted whenever no page is left.
 */
public final class Spool {
    public static final String FILE = "spool";

    private final Disk disk;
    private final Background worker;
    private final LongSupplier reserve;
    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private boolean isWorking;
    private long end;
    private int pages;
    private long heapBytes;
    private @Nullable Throwable writeFailure;

    /** @param reserve gives how much of the disk it must leave free */
    public Spool(Disk disk, Background worker, LongSupplier reserve) {
        this.disk = disk;
        this.worker = worker;
        this.reserve = reserve;
    }

    /** The bytes must never change. */
    public Page add(byte[] bytes) {
        Page page = new Page(bytes);
        pages++;
        heapBytes += bytes.length;
        enqueue(page::write);
        return page;
    }

    /** What the pages take that are not in the file. */
    public long heapBytes() {
        return heapBytes;
    }

    /** Why pages stay in the heap. */
    public String trouble() {
        return writeFailure == null ? "its disk is too slow for them" : "" + writeFailure;
    }

    private void enqueue(Runnable job) {
        jobs.add(job);
        next();
    }

    private void next() {
        while (!isWorking && !jobs.isEmpty()) {
            jobs.remove().run();
        }
    }

    private void perform(Background.Work work, Consumer<@Nullable Throwable> outcome) {
        isWorking = true;
        worker.start(work, failure -> {
            isWorking = false;
            outcome.accept(failure);
            next();
        });
        worker.await();
    }

    private void deleteIfEmpty() {
        if (pages == 0) {
            end = 0;
            writeFailure = null;
            perform(() -> disk.delete(FILE), _ -> {}); // a file that stays is written over
        }
    }

    private static int checksumOf(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return (int) sum.getValue();
    }

    /** End each one with {@link #take} or {@link #drop}. */
    public final class Page {
        private final int length;
        private byte @Nullable [] inHeap;
        private long offset;
        private int checksum;
        private boolean isWanted;
        private boolean isDropped;
        private @Nullable Throwable readFailure;

        private Page(byte[] bytes) {
            inHeap = bytes;
            length = bytes.length;
        }

        /** Gives the bytes, and drops the page. Null if they must be read first. The action of the first such call runs once they have been. */
        public byte @Nullable [] take(Runnable then) {
            byte[] bytes = inHeap;
            if (readFailure != null) {
                throw new UncheckedIOException(
                        "cannot read " + FILE + " in " + disk + ": " + readFailure, new IOException(readFailure));
            } else if (bytes != null) {
                drop();
            } else if (!isWanted) {
                isWanted = true;
                enqueue(() -> read(then));
            }
            return bytes;
        }

        public void drop() {
            if (!isDropped) {
                isDropped = true;
                leaveHeap();
                if (--pages == 0) {
                    enqueue(Spool.this::deleteIfEmpty);
                }
            }
        }

        private void leaveHeap() {
            heapBytes -= inHeap == null ? 0 : length;
            inHeap = null;
        }

        private void write() {
            byte[] bytes = inHeap;
            if (bytes != null) {
                offset = end;
                long mustLeave = reserve.getAsLong();
                perform(() -> writeLeaving(bytes, mustLeave), failure -> {
                    writeFailure = failure;
                    if (failure == null) {
                        end += length;
                        leaveHeap();
                    }
                });
            }
        }

        /** Runs off the loop. */
        private void writeLeaving(byte[] bytes, long mustLeave) throws IOException {
            long free = disk.freeBytes();
            if (free - length < mustLeave) {
                throw new IOException(
                        disk + " has " + (free >> 20) + " MB left, and the log may need " + (mustLeave >> 20));
            }
            checksum = checksumOf(bytes);
            try (Disk.File file = disk.open(FILE)) {
                file.write(offset, bytes, 0, length);
            }
        }

        private void read(Runnable then) {
            byte[] bytes = new byte[length];
            perform(() -> readInto(bytes), failure -> {
                readFailure = failure;
                if (failure == null && !isDropped) {
                    inHeap = bytes;
                    heapBytes += length;
                }
                then.run();
            });
        }

        /** Runs off the loop. */
        private void readInto(byte[] bytes) throws IOException {
            try (Disk.Reader file = disk.reader(FILE)) {
                file.read(offset, bytes);
            }
            if (checksumOf(bytes) != checksum) {
                throw new IOException("the page at byte " + offset + " is damaged");
            }
        }
    }
}
