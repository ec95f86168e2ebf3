package dev.weft.thread.fencing;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.fencing.PointerMessages.Release;
import dev.weft.thread.message.Follow;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Passed;
import dev.weft.wire.In;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets a call's <em>base</em>, the member that awaits its answer, find the call after it has travelled on from this member; see {@code
 * docs/internals/travel.md}. Whatever follows the call goes along these pointers, and only the base releases them.
 *
 * <p>Invariant: from the base's target, unreleased pointers lead to the member that has the call, and the head counts all their members
 * among those that it has {@link Passed}. No time limit enters into that.
 */
public final class Pointers {
    /** A pointer of this age asks its base, since the head that named it may have died. */
    private static final long ASK_NANOS = 2 * PointerReleases.ALONE_NANOS;

    private static final long SWEEP_NANOS = 1_000 * Limits.MILLI;

    final Doubts doubts;

    private final LocalMember local;

    /** In the order of their {@link Pointer#sinceNanos}. */
    private final ObjectLinkedOpenHashSet<Pointer> pointers = new ObjectLinkedOpenHashSet<>();

    private final SlicedScan<Pointer> asking;
    private boolean sweeps;

    /** @param report brings the report to the barrier up to date */
    Pointers(LocalMember local, Runnable report) {
        this.local = local;
        doubts = new Doubts(local, pointers::contains, this::forget, report);
        asking = new SlicedScan<>(local.loop, this::ask, () -> {});
    }

    void register(Inbox inbox) {
        inbox.on(Follow.TAG, (from, in) -> follow(from, in, inbox));
        inbox.on(Release.TAG, (_, in) -> released(in));
    }

    /** The call of that depth, which came here with that hop, is leaving for the next member. */
    public void add(ThreadId thread, int depth, long hop, long base, long next, long nextHop) {
        Pointer pointer = new Pointer(thread, depth, hop, base, next, nextHop);
        pointer.sinceNanos = local.loop.heldNanos();
        pointers.add(pointer);
        sweepAfter(SWEEP_NANOS);
    }

    @Nullable
    Pointer get(ThreadId thread, int depth, long hop) {
        return pointers.isEmpty() ? null : pointers.get(Pointer.named(thread, depth, hop));
    }

    private void follow(long from, In in, Inbox inbox) {
        Follow follow = Follow.read(in);
        Pointer pointer = get(follow.thread(), follow.depth(), follow.hop());
        if (pointer == null) {
            inbox.receive(from, in);
        } else {
            local.send(pointer.next, new Follow(follow.thread(), follow.depth(), pointer.nextHop, follow.inner()));
        }
    }

    private void released(In in) {
        Pointer name = Pointer.named(new ThreadId(0, 0), 0, 0);
        while (in.remaining() > 0) {
            forget(name.readName(in));
        }
    }

    private void forget(Pointer pointer) {
        pointers.remove(pointer);
        doubts.end(pointer);
    }

    /** Comes before this member can report the view's fence. Its threads have been searched up to that epoch. */
    void viewChanged(View view, long searchedEpoch) {
        doubts.viewChanged(view, searchedEpoch, pointers);
    }

    /** Whether some thread might fail if this member left now. If so, the bases are asked at once. */
    public boolean holdUpADrain() {
        if (!asking.isUnderWay()) {
            asking.run(pointers);
        }
        return !pointers.isEmpty();
    }

    /** One whose next member is gone is left to the {@link Doubts}. */
    private void ask(Pointer pointer) {
        if (!pointers.contains(pointer) || local.isGone(pointer.next)) {
            return;
        }
        if (local.isGone(pointer.base)) {
            forget(pointer);
        } else {
            local.send(pointer.base, pointer.doubt());
        }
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
        for (int asked = 0; !pointers.isEmpty() && local.expelled() == null; asked++) {
            Pointer oldest = pointers.first();
            boolean isDue = now - oldest.sinceNanos >= ASK_NANOS;
            if (!isDue || asked == SlicedScan.SIZE) {
                sweepAfter(isDue ? Limits.MILLI : SWEEP_NANOS);
                return;
            }
            oldest.sinceNanos = now;
            pointers.addAndMoveToLast(oldest);
            ask(oldest);
        }
    }
}
