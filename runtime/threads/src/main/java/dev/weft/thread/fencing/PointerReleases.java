package dev.weft.thread.fencing;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.fencing.PointerMessages.Release;
import dev.weft.thread.message.Passed;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The {@link Pointers} that this member, as a base, needs no more. Nothing waits for their release, so it goes with other packets. */
public final class PointerReleases {
    /** Releases that are this old go along with the next head that leaves for their member. */
    private static final long RIDE_NANOS = 200 * Limits.MILLI;

    /** At this age they go alone, or up to a sweep later. */
    static final long ALONE_NANOS = 5_000 * Limits.MILLI;

    private static final long SWEEP_NANOS = 1_000 * Limits.MILLI;
    private static final int MOST_BYTES = 4_096;

    private record Batch(Out pointers, long sinceNanos) {}

    private final LocalMember local;

    /** By member, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Batch> batches = new Long2ObjectLinkedOpenHashMap<>();

    private boolean sweeps;

    public PointerReleases(LocalMember local) {
        this.local = local;
    }

    /** Lets go the pointers that the call of that depth has left before that hop. */
    public void add(ThreadId thread, int depth, long hop, Passed passed) {
        for (int i = 0; i < passed.size(); i++) {
            if (passed.depth(i) == depth && passed.hop(i) < hop) {
                add(passed.member(i), thread, depth, passed.hop(i));
            }
        }
    }

    private void add(long member, ThreadId thread, int depth, long hop) {
        Batch batch = batches.get(member);
        if (batch == null) {
            batch = new Batch(new Out(), local.loop.heldNanos());
            batches.put(member, batch);
            sweepAfter(SWEEP_NANOS);
        }
        if (Release.add(batch.pointers, thread, depth, hop).size() > MOST_BYTES) {
            send(member);
        }
    }

    /** A packet is about to leave for that member anyway. */
    public void sending(long member) {
        Batch batch = batches.isEmpty() ? null : batches.get(member);
        if (batch != null && local.loop.heldNanos() - batch.sinceNanos > RIDE_NANOS) {
            send(member);
        }
    }

    private void send(long member) {
        local.send(member, new Release(batches.remove(member).pointers));
    }

    private void sweepAfter(long nanos) {
        if (!sweeps) {
            sweeps = true;
            local.loop.schedule(nanos, this::sweep);
        }
    }

    private void sweep() {
        sweeps = false;
        long now = local.loop.nanoTime();
        for (int sent = 0; !batches.isEmpty(); sent++) {
            long oldest = batches.firstLongKey();
            boolean isDue = now - batches.get(oldest).sinceNanos >= ALONE_NANOS;
            if (!isDue || sent == SlicedScan.SIZE) {
                sweepAfter(isDue ? Limits.MILLI : SWEEP_NANOS);
                return;
            }
            send(oldest);
        }
    }
}
