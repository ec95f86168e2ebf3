package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.deadline.DeadlineMessages.Covered;
import dev.weft.thread.state.ActiveSegments;
import dev.weft.thread.state.Blanket;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * On an origin: the calls that are <em>at rest</em>, and so cost nothing from one period to the next. The report of such a call
 * stands until its head's member retracts it. One {@link Blanket} vouches for all of them, on every member of their chains.
 *
 * <p>A call is <em>woken</em> when its report is retracted, a member of its chain falls silent, or its thread dies. It is then
 * among the {@link ActiveSegments} again. Each member hears of that no later than of the next blanket, so the thread has been
 * promised only the blankets up to then.
 */
final class Rests {
    /** A member that has been silent for longer wakes its calls. So a blanket can be this much shorter than a whole voucher. */
    private static final long DOUBT_NANOS = 1_500 * Limits.MILLI;

    /** Fewer changes than this wait for the member's next question, if it asks any. */
    private static final int WORTH_A_MESSAGE = 32;

    /** A member that calls at rest need, or that has yet to hear of some being woken. */
    private static final class Holder {
        private final long member;
        private int calls;

        /** Whether it has had a blanket, and so asks for the next. */
        private boolean asks;

        /** See {@link Covered#changes}. */
        private final LongArrayList changes = new LongArrayList();

        private Holder(long member) {
            this.member = member;
        }
    }

    private final LocalMember local;
    private final ThreadSegments segments;
    private final Peers peers;
    private final Consumer<Watch> onWake;

    /** By their threads' numbers. A call that has ended stays until it is retracted. */
    private final Long2ObjectOpenHashMap<Watch> calls = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectLinkedOpenHashMap<Holder> holders = new Long2ObjectLinkedOpenHashMap<>();
    private final SlicedScan<Watch> doubts;

    /** The latest that any member has been given. */
    private final Blanket promised;

    /** Every member that a call at rest needs has been heard since this time. */
    private long allHeardAt;

    /** @param onWake gets each woken call whose thread lives */
    Rests(LocalMember local, ThreadSegments segments, Peers peers, Consumer<Watch> onWake) {
        this.local = local;
        this.segments = segments;
        this.peers = peers;
        this.onWake = onWake;
        doubts = new SlicedScan<>(local.loop, this::wakeIfInDoubt, () -> {});
        promised = new Blanket(local.loop.nanoTime());
        allHeardAt = peers.clock();
    }

    @Nullable
    Watch get(long thread) {
        return calls.get(thread);
    }

    /** The head's member has just reported the call, and will retract that. */
    void add(Watch watch, long now) {
        long silence = peers.longestSilence(watch.chain, now);
        // A link may have held the report back. A call that is woken at once would still have its error wait for the
        // newest blanket.
        if (silence + (peers.clock() - now) > DOUBT_NANOS) {
            return;
        }
        allHeardAt = now - Math.max(now - allHeardAt, silence);
        long thread = watch.segment.id.number();
        watch.atRest = true;
        calls.put(thread, watch);
        segments.active.leaveOut(watch.segment);
        peers.name(watch.head, 0, now);
        tellAll(watch, 1, DeadlineMessages.change(thread, true));
    }

    /** Comes before anything else changes in the watch, and before a heartbeat that ends the rest counts as heard. */
    void wake(Watch watch, long now) {
        if (!watch.atRest) {
            return;
        }
        ThreadSegment segment = watch.segment;
        watch.atRest = false;
        watch.progressAt = now - Math.min(now - watch.progressAt, peers.silentNanos(watch.head, now));
        calls.remove(segment.id.number());
        promised.passTo(segment);
        boolean lives = segment.death() == null;
        if (lives && segments.get(segment.id) != segment) {
            tellAll(watch, -1, 0); // it has ended well, so it has no frame anywhere and will have no error
            return;
        }
        tellAll(watch, -1, DeadlineMessages.change(segment.id.number(), false));
        if (lives) {
            segments.active.add(segment);
            onWake.accept(watch);
        }
    }

    /** @param change 0 if there is nothing to tell */
    private void tellAll(Watch watch, int moreCalls, long change) {
        tell(watch.head, moreCalls, change);
        for (long member : watch.chain) {
            tell(member, moreCalls, change);
        }
    }

    private void tell(long member, int moreCalls, long change) {
        Holder holder = holders.computeIfAbsent(member, Holder::new);
        holder.calls += moreCalls;
        if (change != 0 && member != local.self) {
            holder.changes.add(change);
            if (holder.changes.size() > Heartbeats.MOST_NUMBERS) {
                send(holder, false, 0);
            }
        }
    }

    /** The member has asked for the voucher of a call at rest. So its blanket has lapsed, or it had none yet. */
    void coverAgain(Watch watch, long member) {
        if (member == watch.head || LongArrayList.wrap(watch.chain).contains(member)) {
            tell(member, 0, DeadlineMessages.change(watch.segment.id.number(), true));
        }
    }

    /** Each question for vouchers renews the asker's blanket. */
    void asked(long by, long askedNanos) {
        Holder holder = holders.get(by);
        if (holder != null) {
            send(holder, true, askedNanos);
        }
    }

    /** Promises no more than {@code Deadlines.vouchFor} would for any call that is at rest, or may come to be. */
    private void send(Holder holder, boolean isAnswer, long askedNanos) {
        long now = local.loop.nanoTime();
        long silence = Math.max(DOUBT_NANOS, peers.clockAt(now) - allHeardAt);
        long nanos = Deadlines.voucherNanos(Math.max(silence, Deadlines.cutOffNanos(local, now)));
        long until = local.membership.toClusterTime(now + nanos);
        promised.extend(now + nanos, until);
        long millis = isAnswer ? nanos / Limits.MILLI : 0;
        local.send(
                holder.member, Links.Lane.URGENT, new Covered(askedNanos, millis, until, holder.changes.toLongArray()));
        holder.changes.clear();
        holder.asks = true;
    }

    boolean isEmpty() {
        return holders.isEmpty();
    }

    void tick(long now) {
        long longest = 0;
        for (var all = holders.values().iterator(); all.hasNext(); ) {
            Holder holder = all.next();
            if (holder.calls > 0) {
                peers.name(holder.member, 0, now);
                longest = Math.max(longest, peers.silentNanos(holder.member, now));
            } else if (holder.changes.isEmpty()) {
                all.remove();
            }
        }
        allHeardAt = now - longest;
        for (Holder holder : holders.values()) {
            if (holder.changes.size() >= (holder.asks && holder.calls > 0 ? WORTH_A_MESSAGE : 1)) {
                send(holder, false, 0);
            }
        }
        if (longest > DOUBT_NANOS && !doubts.isUnderWay()) {
            doubts.run(calls.values());
        }
    }

    private void wakeIfInDoubt(Watch watch) {
        long now = peers.clock();
        if (Math.max(peers.silentNanos(watch.head, now), peers.longestSilence(watch.chain, now)) > DOUBT_NANOS) {
            wake(watch, now);
        }
    }
}
