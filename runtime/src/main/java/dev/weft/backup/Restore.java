package dev.weft.backup;

import dev.weft.ThreadFailedError;
import dev.weft.model.SavedState;
import dev.weft.thread.SavedStates;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Sorts a backup's objects into pages for the shards that the cluster has, and sends several pages at once. */
public final class Restore {
    private static final int BUFFERED_BYTES = 16 << 20;
    private static final int MOST_PAGE_BYTES = 128 << 10;
    private static final int PAGES_AT_ONCE = 16;
    private static final int TRIES = 5;

    private final SavedStates cluster;
    private final Out[] pages;
    private final int pageBytes;
    private final Semaphore room = new Semaphore(PAGES_AT_ONCE);
    private volatile @Nullable Throwable failure;
    private long objects;

    private Restore(SavedStates cluster) {
        this.cluster = cluster;
        pages = new Out[cluster.shards()];
        Arrays.setAll(pages, _ -> new Out());
        pageBytes = Math.min(MOST_PAGE_BYTES, BUFFERED_BYTES / pages.length);
    }

    /** Returns how many objects there were, once all are saved. A failure is an IllegalStateException. */
    public static long run(BackupFile backup, SavedStates cluster) throws IOException {
        Restore restore = new Restore(cluster);
        backup.forEach(restore::add);
        for (int shard = 0; shard < restore.pages.length; shard++) {
            restore.flush(shard);
        }
        restore.await(PAGES_AT_ONCE);
        return restore.objects;
    }

    private void add(SavedState object) {
        int shard = object.ref().shard(pages.length);
        object.write(pages[shard]);
        objects++;
        if (pages[shard].size() >= pageBytes) {
            flush(shard);
        }
    }

    private void flush(int shard) {
        byte[] page = pages[shard].toBytes();
        pages[shard] = new Out();
        await(1);
        Thread.startVirtualThread(() -> {
            try {
                send(shard, page);
            } catch (RuntimeException | Error e) {
                failure = e;
            } finally {
                room.release();
            }
        });
    }

    private void send(int shard, byte[] page) {
        for (int tries = 1; ; tries++) {
            try {
                cluster.add(shard, page);
                return;
            } catch (ThreadFailedError e) {
                if (tries == TRIES) {
                    throw e;
                }
            }
        }
    }

    private void await(int permits) {
        room.acquireUninterruptibly(permits);
        Throwable cause = failure;
        if (cause != null) {
            throw new IllegalStateException(cause.getMessage(), cause);
        }
    }
}
