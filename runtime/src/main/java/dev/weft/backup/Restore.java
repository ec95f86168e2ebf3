package dev.weft.backup;

import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.thread.SavedStates;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a backup's objects into pages for the shards that the cluster has, and sends several pages at once. Timers'
 * wake-ups follow once every object is saved, so that no timer finds only some of the objects.
 */
public final class Restore {
    private static final int BUFFERED_BYTES = 16 << 20;
    private static final int MOST_PAGE_BYTES = 128 << 10;
    private static final int PAGES_AT_ONCE = 16;
    private static final int TRIES = 5;

    private final Out[] pages;
    private final int pageBytes;
    private final Semaphore room = new Semaphore(PAGES_AT_ONCE);
    private volatile @Nullable Throwable failure;
    private final ObjIntConsumer<byte[]> sender;
    private long entries;

    private Restore(int shards, ObjIntConsumer<byte[]> sender) {
        this.sender = sender;
        pages = new Out[shards];
        Arrays.setAll(pages, _ -> new Out());
        pageBytes = Math.min(MOST_PAGE_BYTES, BUFFERED_BYTES / pages.length);
    }

    /** Returns how many objects there were, once all are saved. A failure is an IllegalStateException. */
    public static long run(BackupFile backup, SavedStates cluster) throws IOException {
        Restore objects = new Restore(cluster.shards(), (page, shard) -> cluster.add(shard, page));
        backup.forEach(saved -> {
            if (!WakeUpKey.isOne(saved.ref())) {
                objects.add(saved.ref(), saved);
            }
        });
        objects.finish();
        Restore wakeUps = new Restore(cluster.shards(), (page, shard) -> cluster.addWakeUps(shard, page));
        backup.forEach(saved -> {
            if (WakeUpKey.isOne(saved.ref()) && !saved.ref().equals(WakeUpKey.FLAG)) {
                wakeUps.add(WakeUpKey.of(saved.ref()).object(), saved.ref());
            }
        });
        wakeUps.finish();
        return objects.entries;
    }

    private void finish() {
        for (int shard = 0; shard < pages.length; shard++) {
            if (pages[shard].size() > 0) {
                flush(shard);
            }
        }
        await(PAGES_AT_ONCE);
    }

    private void add(Ref object, Writable entry) {
        int shard = object.shard(pages.length);
        entry.write(pages[shard]);
        entries++;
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
                sender.accept(page, shard);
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
