package dev.weft.thread.call;

import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Op;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import dev.weft.wire.In;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds the large objects that incoming calls have in the heap at once. Past the bound, calls that would open another go in order.
 * Everything runs under the loop lock.
 *
 * <p>A call counts for a limited time, since it may be waiting for one that is kept out. A thread that holds a monitor is never kept out.
 */
public final class OpeningRoom {
    private static final int LARGE_BYTES = 16 << 10;

    /** The state, the body, and a result or the next state. */
    private static final int COPIES = 3;

    /** They get one such part of what the budget leaves. Buffers, idle objects and garbage need the rest. */
    private static final int PART_OF_THE_ROOM = 4;

    /** A call counts for this long, and for longer while others end, since it may then only be slow. */
    private static final long QUIET_NANOS = 1_000 * Limits.MILLI;

    private static final long LONGEST_NANOS = 10 * QUIET_NANOS;

    private record Use(long bytes, long sinceNanos) {}

    private final LocalMember local;
    private final ResidentObjects residents;
    private final SequencedMap<Route, Use> uses = new LinkedHashMap<>();
    private final SequencedSet<Route> waiting = new LinkedHashSet<>();
    private long bytes;
    private long lastEndNanos;
    private boolean ticking;

    public OpeningRoom(LocalMember local, ResidentObjects residents) {
        this.local = local;
        this.residents = residents;
        lastEndNanos = local.loop.nanoTime();
    }

    /** A step: done once the call may look for its object. */
    boolean admits(Route call) {
        if (bytes == 0 && waiting.isEmpty()) {
            return true;
        }
        MemoryBudget budget = local.shards().room().budget();
        boolean isNext = waiting.isEmpty() || waiting.getFirst() == call;
        if ((isNext && bytes <= budget.allowance())
                || !wouldOpenALargeOne(call)
                || (isNext && bytes <= budget.roomBelow(100).heap() / PART_OF_THE_ROOM)) {
            stopWaiting(call);
            return true;
        }
        waiting.add(call);
        return false;
    }

    private boolean wouldOpenALargeOne(Route call) {
        if (call.op != Op.INVOKE || call.segment.callChain().holdsAny()) {
            return false;
        }
        int shard = call.ref.shard(local.view().shards().count());
        In stored = local.serves(shard) && residents.get(shard, call.ref) == null
                ? local.shards().view(shard, call.ref)
                : null;
        return stored != null && stored.remaining() >= LARGE_BYTES;
    }

    /** The call has found its object's owner. Returns whether it counts, and then {@link #leave} must follow. */
    boolean enter(Route call) {
        ResidentObject resident = call.resident;
        byte[] state = resident == null || resident.users() > 1 ? null : resident.state();
        if (state == null || state.length < LARGE_BYTES) {
            return false;
        }
        Use use = new Use(COPIES * MemoryBudget.footprint(state.length), local.loop.heldNanos());
        uses.put(call, use);
        bytes += use.bytes;
        tickSoon();
        return true;
    }

    /** The call has ended, or has given up its wait. */
    void leave(Route call) {
        Use use = uses.remove(call);
        if (use != null) {
            bytes -= use.bytes;
            lastEndNanos = local.loop.heldNanos();
        }
        waiting.remove(call);
        wakeNext();
    }

    private void stopWaiting(Route call) {
        if (waiting.remove(call)) {
            wakeNext();
        }
    }

    private void wakeNext() {
        if (!waiting.isEmpty()) {
            waiting.getFirst().segment.wake();
        }
    }

    private void tickSoon() {
        if (!ticking) {
            ticking = true;
            local.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long now = local.loop.nanoTime();
        long countedNanos = now - lastEndNanos < QUIET_NANOS ? LONGEST_NANOS : QUIET_NANOS;
        while (!uses.isEmpty() && now - uses.firstEntry().getValue().sinceNanos >= countedNanos) {
            bytes -= uses.pollFirstEntry().getValue().bytes;
        }
        wakeNext();
        if (!uses.isEmpty()) {
            tickSoon();
        }
    }
}
