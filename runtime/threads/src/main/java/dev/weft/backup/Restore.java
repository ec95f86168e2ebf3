package dev.weft.backup;

import dev.weft.ThreadFailedError;
import dev.weft.membership.Restoration;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.thread.SavedStates;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Semaphore;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Sorts a backup's objects, wake-ups and submissions into pages for the cluster's shards, and sends several at once. */
public final class Restore {
    private static final int BUFFERED_BYTES = 16 << 20;
    private static final int MOST_PAGE_BYTES = 128 << 10;
    private static final int PAGES_AT_ONCE = 16;
    private static final int TRIES = 5;

    /** A page has whole states, and is copied several times on its way. So a larger one counts as several. */
    private static final int BYTES_PER_PERMIT = 2 * MOST_PAGE_BYTES;

    private final Out[] pages;
    private final int pageBytes;
    private final Semaphore room = new Semaphore(PAGES_AT_ONCE);
    private volatile @Nullable Throwable failure;
    private final ObjIntConsumer<byte[]> sender;
    private long objects;

    /** The shards that have been sent the flag of submissions. */
    private final BitSet flagged = new BitSet();

    private Restore(int shards, ObjIntConsumer<byte[]> sender) {
        this.sender = sender;
        pages = new Out[shards];
        Arrays.setAll(pages, _ -> new Out());
        pageBytes = Math.min(MOST_PAGE_BYTES, BUFFERED_BYTES / pages.length);
    }

    /** Returns how many objects there were, once all are saved. A failure is an IllegalStateException. */
    public static long run(BackupFile backup, SavedStates cluster, Restoration filling, long firstToken)
            throws IOException {
        Restore restore = new Restore(cluster.shards(), (page, shard) -> cluster.add(filling, shard, page));
        for (Out page : restore.pages) {
            FencingTokens.markAt(firstToken).write(page);
        }
        backup.forEach(saved -> {
            if (SubmissionKeys.isOne(saved.ref())) {
                restore.addOfSubmission(saved);
            } else if (!WakeUpKey.isOne(saved.ref())) {
                restore.add(saved.ref(), saved);
                restore.objects += StoredKeys.isObject(saved.ref()) ? 1 : 0;
            } else if (!saved.ref().equals(WakeUpKey.FLAG)) {
                restore.add(WakeUpKey.of(saved.ref()).object(), saved);
            }
        });
        restore.finish();
        return restore.objects;
    }

    private void finish() {
        for (int shard = 0; shard < pages.length; shard++) {
            if (pages[shard].size() > 0) {
                flush(shard);
            }
        }
        await(PAGES_AT_ONCE);
    }

    private void addOfSubmission(SavedState entry) {
        Ref head = SubmissionKeys.head(SubmissionKeys.idOf(entry.ref()));
        int shard = head.shard(pages.length);
        if (!flagged.get(shard)) {
            flagged.set(shard);
            add(head, new SavedState(SubmissionKeys.FLAG, Bytes.NONE));
        }
        add(head, entry);
    }

    private void add(Ref object, SavedState entry) {
        int shard = object.shard(pages.length);
        entry.write(pages[shard]);
        if (pages[shard].size() >= pageBytes) {
            flush(shard);
        }
    }

    private void flush(int shard) {
        byte[] page = pages[shard].toBytes();
        pages[shard] = new Out();
        int permits = Math.min(PAGES_AT_ONCE, Math.ceilDiv(page.length, BYTES_PER_PERMIT));
        await(permits);
        Thread.startVirtualThread(() -> {
            try {
                send(shard, page);
            } catch (RuntimeException | Error e) {
                failure = e;
            } finally {
                room.release(permits);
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
